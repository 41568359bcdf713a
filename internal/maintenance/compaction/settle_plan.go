package compaction

import (
	"cmp"
	"slices"

	"github.com/veltrane/packlog/internal/maintenance/buildqueue"
	"github.com/veltrane/packlog/internal/maintenance/job"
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

// planSettlement returns the merges that leave packs optimized and outside uploads/, and those that are not full
// segments in a geometric progression of sizes. With mergeAll, packs that fit one segment together become one.
func planSettlement(packs []*repostate.Pack, mergeAll bool, maxSize buildqueue.Size) (groups []mergeGroup) {
	mergeAll = mergeAll && buildqueue.MeasurePacks(packs).IsWithin(maxSize)
	oversized, packs := job.SplitPacks(packs, maxSize.IsOversized)
	for _, pack := range oversized {
		groups = append(groups, newSplit(pack))
	}
	var sharedPacks []*repostate.Pack
	for _, group := range append(planBacklogRepacks(packs, maxSize), planOutputMerges(packs, maxSize)...) {
		groups, sharedPacks = append(groups, group), append(sharedPacks, group.packs...)
	}
	_, packs = job.SplitPacks(packs, job.NewPackMatcher(sharedPacks))
	unsettled, settled := job.SplitPacks(packs, func(pack *repostate.Pack) bool { return mergeAll || isUnsettled(pack) })
	groups = append(groups, splitBySize(unsettled, maxSize)...)
	last := &groups[len(groups)-1]
	last.packs = addSmallSegments(last.packs, settled, maxSize, func(segmentSize, inputSize int64) bool {
		return segmentSize < max(minSettledSize, settledSizeRatio*inputSize)
	})
	if len(last.packs) < 2 && !slices.ContainsFunc(last.packs, isUnsettled) {
		return groups[:len(groups)-1]
	}
	return groups
}

func isUnsettled(pack *repostate.Pack) bool { return job.IsUpload(pack) || !odb.IsOptimized(pack) }

// addSmallSegments returns, oldest first, inputs and the smallest of segments, as long as shouldAdd accepts the next one and all fit maxSize.
func addSmallSegments(inputs, segments []*repostate.Pack, maxSize buildqueue.Size, shouldAdd func(segmentSize, inputSize int64) bool) []*repostate.Pack {
	for _, segment := range slices.SortedStableFunc(slices.Values(segments), func(left, right *repostate.Pack) int { return cmp.Compare(left.Size, right.Size) }) {
		if !shouldAdd(segment.Size, job.SumSizes(inputs)) || !buildqueue.MeasurePacks(inputs).AddPack(segment).IsWithin(maxSize) {
			break
		}
		if !maxSize.IsFull(segment) {
			inputs = append(inputs, segment)
		}
	}
	slices.SortStableFunc(inputs, job.CompareAges)
	return inputs
}

// splitBySize returns consecutive groups of at most maxSize, and at least one. A larger pack forms a group by itself.
func splitBySize(packs []*repostate.Pack, maxSize buildqueue.Size) []mergeGroup {
	groups := []mergeGroup{{optimize: true}}
	var size buildqueue.Size
	for index, pack := range packs {
		if size = size.AddPack(pack); index > 0 && !size.IsWithin(maxSize) {
			groups, size = append(groups, mergeGroup{optimize: true}), buildqueue.Size{}.AddPack(pack)
		}
		last := &groups[len(groups)-1]
		last.packs = append(last.packs, pack)
	}
	return groups
}
