package compaction

import (
	"math/bits"
	"slices"

	"github.com/veltrane/packlog/internal/maintenance/buildqueue"
	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// The constants are derived in journal/compaction-policy.md.
const (
	// mergeFanIn is the number of packs of one size class that form a group,
	// and the ratio between consecutive size classes.
	mergeFanIn     = repository.MergeFanIn
	mergeFanInBits = 3
	sizeClassCount = 8
	// smallestClassSize is the exclusive upper bound of size class 0.
	smallestClassSize = repository.SmallPackSize
	// minRepackSize is the smallest unoptimized size that starts a repack.
	minRepackSize = 256 << 10
	// repackSizeRatio is the largest ratio between a segment that a repack rewrites and its other inputs.
	repackSizeRatio = 2

	// A merge that is still due after minTakeoverSlots, plus one slot for
	// every so many input bytes, passes to another instance.
	minTakeoverSlots          = 64
	mergeBytesPerTakeoverSlot = 256 << 10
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
}

// owner is a role that exactly one instance has in each slot.
type owner int

const (
	noOwner owner = iota
	// slotWinner wrote the slot. In a burst it is the combiner, on which all pushes wait.
	slotWinner
	// lastSubmitter submitted the operation that added the slot's last pack.
	lastSubmitter
)

// planMerges returns the merges that are due in state. Groups are disjoint, so merges never invalidate each other.
func (c *Compactor) planMerges(state *repostate.State) []mergeGroup {
	unfinishedSplits, _ := job.SplitPacks(state.Packs, func(pack *repostate.Pack) bool { return pack.Condemned && c.queues.MaxSize.IsOversized(pack) })
	return partitionPacks(append(job.ListMergeablePacks(state), unfinishedSplits...), c.queues.MaxSize)
}

// selectOwnedMerges returns those of groups that fall to role in slot.
func selectOwnedMerges(groups []mergeGroup, slot uint64, role owner) []mergeGroup {
	return slices.DeleteFunc(slices.Clone(groups), func(group mergeGroup) bool { return group.getOwner(slot) != role })
}

// getOwner returns who starts the merge in slot. The winner only takes over, since all pushes wait for it.
// A repack is taken over after TakeoverPeriod instead.
func (g mergeGroup) getOwner(slot uint64) owner {
	switch age := slot - g.getLastSlot(); {
	case age == 0:
		return lastSubmitter
	case !g.optimize && age%g.getTakeoverSlots() == 0:
		return slotWinner
	default:
		return noOwner
	}
}

// partitionPacks replays the arrival of packs slot by slot, and returns each
// group that became complete. Neither a later slot's packs nor the removal of a
// whole group changes another group, so all later states agree on it.
func partitionPacks(packs []*repostate.Pack, maxSize buildqueue.Size) []mergeGroup {
	partition := partition{maxSize: maxSize}
	oversized, packs := job.SplitPacks(packs, maxSize.IsOversized)
	if len(oversized) > 0 {
		partition.groups, partition.hasRepack = []mergeGroup{newSplit(oversized[0])}, true
	}
	partition.optimized, _ = job.SplitPacks(packs, odb.IsOptimized)
	for index, pack := range packs {
		if !odb.IsOptimized(pack) {
			class := getSizeClass(pack.Size)
			partition.pending[class] = append(partition.pending[class], pack)
		}
		if index+1 == len(packs) || packs[index+1].Slot != pack.Slot {
			// Merges go first, or a slot's hundreds of small packs would stay live for a whole repack.
			partition.completeMerges()
			partition.completeRepack(pack.Slot)
		}
	}
	return partition.groups
}

func newSplit(pack *repostate.Pack) mergeGroup {
	return mergeGroup{packs: []*repostate.Pack{pack}, optimize: true, isSplit: true}
}

type partition struct {
	maxSize   buildqueue.Size
	optimized []*repostate.Pack
	// pending holds, by size class, the unoptimized packs that are in no group.
	pending   [sizeClassCount][]*repostate.Pack
	groups    []mergeGroup
	hasRepack bool
}

// completeRepack groups the oldest pending packs with the small segments, once they
// reach half the size of all segments, or the limit of the backlog.
func (p *partition) completeRepack(slot uint64) {
	if p.hasRepack || len(p.optimized) > 0 && slot < p.optimized[len(p.optimized)-1].Slot {
		return
	}
	packs := slices.Concat(p.pending[:]...)
	isBacklogFull := !buildqueue.MeasurePacks(packs).IsWithin(p.maxSize.GetMaxBacklog())
	if size := job.SumSizes(packs); size < minRepackSize || !isBacklogFull && size < job.SumSizes(p.optimized)/repackSizeRatio {
		return
	}
	slices.SortFunc(packs, job.CompareAges)
	group := splitBySize(packs, p.maxSize)[0]
	// The group ends once it has no room for the largest input of a merge. Otherwise its end could depend on a pack that a merge removes.
	maxInputSize, size := p.getMaxMergeInputSize(), buildqueue.Size{}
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
	group.packs = addSmallSegments(group.packs, p.optimized, p.maxSize, func(segmentSize, inputSize int64) bool {
		return segmentSize/repackSizeRatio <= inputSize
	})
	group.completedSlot = slot
	p.groups, p.hasRepack = append(p.groups, group), true
}

// completeMerges groups each size class that has mergeFanIn packs. A pack waits for a repack if that many of its size exceed a segment.
// That depends on no other pack, because a repack may remove any that waits.
func (p *partition) completeMerges() {
	maxInputSize := p.getMaxMergeInputSize()
	for class, packs := range p.pending {
		if len(packs) < mergeFanIn {
			continue
		}
		inputs, _ := job.SplitPacks(packs, func(pack *repostate.Pack) bool {
			return buildqueue.MeasurePacks([]*repostate.Pack{pack}).IsWithin(maxInputSize)
		})
		for _, group := range splitBySize(inputs, p.maxSize) {
			if len(group.packs) >= mergeFanIn {
				p.groups = append(p.groups, mergeGroup{packs: group.packs, isTemporary: true})
				p.pending[class] = slices.DeleteFunc(p.pending[class], job.NewPackMatcher(group.packs))
			}
		}
	}
}

func (p *partition) getMaxMergeInputSize() buildqueue.Size {
	return buildqueue.Size{ObjectCount: p.maxSize.ObjectCount / mergeFanIn, ByteCount: p.maxSize.ByteCount / mergeFanIn}
}

func getSizeClass(size int64) int {
	return min((bits.Len64(uint64(size/smallestClassSize))+mergeFanInBits-1)/mergeFanInBits, sizeClassCount-1)
}

// getLastSlot returns the slot that completed the group.
func (g mergeGroup) getLastSlot() uint64 { return max(g.completedSlot, g.packs[len(g.packs)-1].Slot) }

// getTakeoverSlots returns the number of slots after which the group's owner is presumed to have failed.
func (g mergeGroup) getTakeoverSlots() uint64 {
	return uint64(minTakeoverSlots + job.SumSizes(g.packs)/mergeBytesPerTakeoverSlot)
}
