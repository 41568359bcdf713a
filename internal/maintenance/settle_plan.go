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
// as few packs as maxObjectCount allows.
func planSettlement(packs []*repostate.Pack, mergeAll bool, maxObjectCount int) []mergeGroup {
	inputs, settled := splitPacks(packs, isUnsettled)
	slices.SortStableFunc(settled, func(left, right *repostate.Pack) int { return cmp.Compare(left.Size, right.Size) })
	for _, pack := range settled {
		isLargeEnough := pack.Size >= max(minSettledSize, settledSizeRatio*sumSizes(inputs))
		if isLargeEnough && !mergeAll || sumObjectCounts(inputs)+int(pack.ObjectCount) > maxObjectCount {
			break
		}
		inputs = append(inputs, pack)
	}
	slices.SortFunc(inputs, compareAges)
	return slices.DeleteFunc(splitByObjectCount(inputs, maxObjectCount), func(group mergeGroup) bool {
		pack := group.packs[0]
		return len(group.packs) == 1 && !isUpload(pack) && (odb.IsOptimized(pack) || !group.optimize)
	})
}

func isUnsettled(pack *repostate.Pack) bool { return isUpload(pack) || !odb.IsOptimized(pack) }

// splitByObjectCount returns consecutive groups of at most maxObjectCount
// objects. A pack with more objects forms a group that is only copied.
func splitByObjectCount(packs []*repostate.Pack, maxObjectCount int) []mergeGroup {
	var groups []mergeGroup
	objectCount := 0
	for _, pack := range packs {
		objectCount += int(pack.ObjectCount)
		if len(groups) == 0 || objectCount > maxObjectCount {
			objectCount = int(pack.ObjectCount)
			groups = append(groups, mergeGroup{optimize: objectCount <= maxObjectCount})
		}
		last := &groups[len(groups)-1]
		last.packs = append(last.packs, pack)
	}
	return groups
}
