package maintenance

import (
	"cmp"
	"slices"

	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

const (
	// settledSizeRatio is the smallest ratio between the size of a settled pack
	// and the total size of the smaller ones.
	settledSizeRatio = 8
	// minSettledSize is the size below which a pack is always merged: rewriting
	// it costs less than the requests that read it separately.
	minSettledSize = 4 << 20
)

// planSettlement returns the merges that leave packs optimized, outside
// uploads/, and in a geometric progression of sizes. With mergeAll, they leave
// as few packs as maxSize allows. A pack that does not fit the spool stays as it is.
func planSettlement(packs []*repostate.Pack, mergeAll bool, maxSize jobSize) []mergeGroup {
	packs, _ = splitPacks(packs, func(pack *repostate.Pack) bool { return pack.Size <= maxSize.byteCount })
	inputs, settled := splitPacks(packs, isUnsettled)
	slices.SortStableFunc(settled, func(left, right *repostate.Pack) int { return cmp.Compare(left.Size, right.Size) })
	for _, pack := range settled {
		isLargeEnough := pack.Size >= max(minSettledSize, settledSizeRatio*sumSizes(inputs))
		if isLargeEnough && !mergeAll || !measureJob(inputs).addPack(pack).isWithin(maxSize) {
			break
		}
		inputs = append(inputs, pack)
	}
	slices.SortFunc(inputs, compareAges)
	return slices.DeleteFunc(splitBySize(inputs, maxSize), func(group mergeGroup) bool {
		pack := group.packs[0]
		return len(group.packs) == 1 && !isUpload(pack) && (odb.IsOptimized(pack) || !group.optimize)
	})
}

func isUnsettled(pack *repostate.Pack) bool { return isUpload(pack) || !odb.IsOptimized(pack) }

// splitBySize returns consecutive groups of at most maxSize. A larger pack forms
// a group by itself, which is only copied if it has too many objects.
func splitBySize(packs []*repostate.Pack, maxSize jobSize) []mergeGroup {
	var groups []mergeGroup
	var size jobSize
	for _, pack := range packs {
		size = size.addPack(pack)
		if len(groups) == 0 || !size.isWithin(maxSize) {
			size = jobSize{}.addPack(pack)
			groups = append(groups, mergeGroup{optimize: size.objectCount <= maxSize.objectCount})
		}
		last := &groups[len(groups)-1]
		last.packs = append(last.packs, pack)
	}
	return groups
}
