package compaction

import (
	"math/bits"
	"slices"

	"github.com/veltrane/packlog/internal/maintenance/buildqueue"
	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/maintenance/repack"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/attachment"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// The constants are derived in journal/compaction-policy.md.
const (
	// mergeFanIn is the number of packs of one size class that form a group,
	// and the ratio between consecutive size classes.
	mergeFanIn     = repository.MergeFanIn
	mergeFanInBits = 3
	sizeClassCount = 8
	// ownerClass replaces the size classes from minOwnerSizeClass on for a pack with attachments. Such a pack is several
	// times smaller than its content, so one merge can take it to its final size. See journal/reads-per-instance.md.
	ownerClass        = sizeClassCount
	minOwnerSizeClass = 2
	// maxMergePackCount is the number of small packs that one round of downloads reads.
	maxMergePackCount = repack.DownloadConcurrency
	// smallestClassSize is the exclusive upper bound of size class 0.
	smallestClassSize = repository.SmallPackSize
	// minRepackSize is the smallest unoptimized size that starts a repack.
	minRepackSize = 256 << 10
	// repackSizeRatio is the largest ratio between a segment that a repack rewrites and its other inputs.
	repackSizeRatio = 2
)

// mergeGroup is a set of live packs, oldest first, that one pack is to replace.
type mergeGroup struct {
	packs []*repostate.Pack
	// optimize selects delta search, a commit graph and bitmaps instead of copying entries.
	optimize bool
	// isSplit means that the only pack is oversized, and that several segments replace it.
	isSplit bool
	// completedSlot, if it is later than the slots of packs, is the one in which a preceding repack ended.
	completedSlot uint64
	// isTemporary means that a later merge is expected to replace the output, which is stored under uploads/.
	isTemporary bool
	// isShared means that the repack has its own claim, and runs beside others of the repository.
	isShared bool
}

// compactionPlan is the work that the log assigns to instances.
type compactionPlan struct {
	// groups are disjoint, so merges never invalidate each other.
	groups []mergeGroup
	// hasBacklog means that groups has no repack, because one at a time cannot catch up.
	hasBacklog bool
	// segments holds the optimized packs.
	segments []*repostate.Pack
}

// findRepack returns the only group that is a repack or a split.
func (p compactionPlan) findRepack() (_ mergeGroup, isFound bool) {
	if index := slices.IndexFunc(p.groups, func(group mergeGroup) bool { return group.optimize }); index >= 0 {
		return p.groups[index], true
	}
	return mergeGroup{}, false
}

func (c *Compactor) needsWatcher(plan compactionPlan) bool {
	_, hasRepack := plan.findRepack()
	return hasRepack || plan.hasBacklog || len(planOutputMerges(plan.segments, c.queues.MaxSize)) > 0
}

// planCompaction returns the merges that are due in state.
func (c *Compactor) planCompaction(state *repostate.State) compactionPlan {
	packs := job.ListMergeablePacks(state)
	if index := slices.IndexFunc(state.Packs, func(pack *repostate.Pack) bool { return pack.Condemned && c.queues.MaxSize.IsOversized(pack) }); index >= 0 {
		packs = append(packs, state.Packs[index]) // Its split is unfinished.
	}
	return partitionPacks(packs, c.queues.MaxSize)
}

// partitionPacks replays the arrival of packs slot by slot, and returns each
// group that became complete. Neither a later slot's packs nor the removal of a
// whole group changes another group, so all later states agree on it.
func partitionPacks(packs []*repostate.Pack, maxSize buildqueue.Size) compactionPlan {
	partition := partition{maxSize: maxSize, unmergeable: make([]*repostate.Pack, 0, len(packs))}
	if index := slices.IndexFunc(packs, maxSize.IsOversized); index >= 0 {
		partition.groups, partition.hasRepack = []mergeGroup{newSplit(packs[index])}, true
		_, packs = job.SplitPacks(packs, maxSize.IsOversized)
	}
	for _, pack := range packs {
		if odb.IsOptimized(pack) {
			partition.segments = append(partition.segments, pack)
		}
	}
	for index, pack := range packs {
		partition.addPack(pack)
		if index+1 == len(packs) || packs[index+1].Slot != pack.Slot {
			// Merges go first, or a slot's hundreds of small packs would stay live for a whole repack.
			partition.completeMerges()
			partition.completeRepack(pack.Slot)
		}
	}
	return partition.compactionPlan
}

func newSplit(pack *repostate.Pack) mergeGroup {
	return mergeGroup{packs: []*repostate.Pack{pack}, optimize: true, isSplit: true}
}

type partition struct {
	compactionPlan
	maxSize buildqueue.Size
	// pending holds, by size class, the unoptimized packs that are in no group and that a merge may take. unmergeable holds the others.
	pending     [ownerClass + 1][]*repostate.Pack
	unmergeable []*repostate.Pack
	hasRepack   bool
}

func (p *partition) addPack(pack *repostate.Pack) {
	switch {
	case isUnmergeable(pack, p.maxSize):
		p.unmergeable = append(p.unmergeable, pack)
	case !odb.IsOptimized(pack):
		class := getSizeClass(attachment.GetContentSize(pack))
		if class >= minOwnerSizeClass && attachment.IsOwner(pack) {
			class = ownerClass
		}
		p.pending[class] = append(p.pending[class], pack)
	}
}

// completeRepack groups the oldest pending packs with the small segments, once they
// reach half the size of all segments, or Size.GetRepackThreshold.
func (p *partition) completeRepack(slot uint64) {
	if p.hasRepack || p.hasBacklog || len(p.segments) > 0 && slot < p.segments[len(p.segments)-1].Slot {
		return
	}
	if p.hasBacklog = !buildqueue.MeasurePacks(p.unmergeable).IsWithin(p.maxSize); p.hasBacklog {
		return
	}
	packs := append(slices.Concat(p.pending[:]...), p.unmergeable...)
	isAboveThreshold := !buildqueue.MeasurePacks(packs).IsWithin(p.maxSize.GetRepackThreshold())
	if size := job.SumSizes(packs); size < minRepackSize || !isAboveThreshold && size < job.SumSizes(p.segments)/repackSizeRatio {
		return
	}
	slices.SortFunc(packs, job.CompareAges)
	group := splitBySize(packs, p.maxSize)[0]
	// The group ends once it has no room for the largest input of a merge. Otherwise its end could depend on a pack that a merge removes.
	maxInputSize, size := getMaxMergeInputSize(p.maxSize), buildqueue.Size{}
	threshold := buildqueue.Size{ObjectCount: p.maxSize.ObjectCount - maxInputSize.ObjectCount, ByteCount: p.maxSize.ByteCount - maxInputSize.ByteCount}
	for index, pack := range group.packs {
		if size = size.AddPack(pack); !size.IsWithin(threshold) {
			group.packs = group.packs[:index+1]
			break
		}
	}
	isInput := job.NewPackMatcher(group.packs)
	for class := range p.pending {
		p.pending[class] = slices.DeleteFunc(p.pending[class], isInput)
	}
	group.packs = addSmallSegments(group.packs, p.segments, p.maxSize, func(segmentSize, inputSize int64) bool {
		return segmentSize/repackSizeRatio <= inputSize
	})
	group.completedSlot = slot
	p.groups, p.hasRepack = append(p.groups, group), true
}

// completeMerges cuts each size class into groups, until fewer than mergeFanIn of its packs remain. A group of ownerClass exceeds half a segment.
func (p *partition) completeMerges() {
	for _, group := range cutSharedGroups(p.pending[ownerClass], maxMergePackCount, p.maxSize) {
		p.groups, p.pending[ownerClass] = append(p.groups, mergeGroup{packs: group.packs, isTemporary: true}), p.pending[ownerClass][len(group.packs):]
	}
	for class := range sizeClassCount {
		for len(p.pending[class]) >= mergeFanIn {
			packs := p.pending[class]
			count := p.countGroupPacks(class, packs)
			p.groups, p.pending[class] = append(p.groups, mergeGroup{packs: packs[:count:count], isTemporary: true}), packs[count:]
		}
	}
}

// countGroupPacks returns how many of the first packs form a group. It exceeds mergeFanIn only while the group stays a small merge
// with any further pack of class. The size of the actual next pack must not matter, because another merge may remove that pack.
func (p *partition) countGroupPacks(class int, packs []*repostate.Pack) int {
	threshold := p.maxSize.GetMaxSmallMerge()
	threshold.ObjectCount /= 2
	threshold.ByteCount -= min(smallestClassSize<<(class*mergeFanInBits), getMaxMergeInputSize(p.maxSize).ByteCount)
	count, size := mergeFanIn, buildqueue.MeasurePacks(packs[:mergeFanIn])
	for ; count < min(len(packs), maxMergePackCount) && size.IsWithin(threshold); count++ {
		size = size.AddPack(packs[count])
	}
	return count
}

func getMaxMergeInputSize(maxSize buildqueue.Size) buildqueue.Size {
	return buildqueue.Size{ObjectCount: maxSize.ObjectCount / mergeFanIn, ByteCount: maxSize.ByteCount / mergeFanIn}
}

func getSizeClass(size int64) int {
	return min((bits.Len64(uint64(size/smallestClassSize))+mergeFanInBits-1)/mergeFanInBits, sizeClassCount-1)
}

// getLastSlot returns the slot that completed the group.
func (g mergeGroup) getLastSlot() uint64 { return max(g.completedSlot, g.packs[len(g.packs)-1].Slot) }
