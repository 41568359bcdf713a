package compaction

import (
	"context"
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/veltrane/packlog/internal/maintenance/buildqueue"
	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// A repository has a backlog if the packs that wait for a repack, and that no merge takes, exceed one segment.
// One repack at a time cannot catch up then. The constants are derived in journal/promotions.md.
const (
	// busyPeriod is the time in which a busy repository gains more than one segment. Below that rate, one repack at a time keeps up.
	busyPeriod = 2 * time.Minute
	// segmentFanIn is the number of promoted segments of one size class that form a group, and the ratio between consecutive classes.
	segmentFanIn     = 1 << segmentFanInBits
	segmentFanInBits = 2
)

// isUnmergeable reports whether pack waits for a repack because mergeFanIn packs of its size exceed a segment.
// That depends on no other pack, because a repack may remove any that waits.
func isUnmergeable(pack *repostate.Pack, maxSize buildqueue.Size) bool {
	return !(buildqueue.Size{}).AddPack(pack).IsWithin(getMaxMergeInputSize(maxSize)) && !odb.IsOptimized(pack)
}

// isBusy reports whether the newest unoptimized packs of state that exceed one segment all became live within busyPeriod.
func (c *Compactor) isBusy(ctx context.Context, repo *repository.Repository, state *repostate.State) (bool, error) {
	var size buildqueue.Size
	for _, pack := range slices.Backward(job.ListMergeablePacks(state)) {
		if odb.IsOptimized(pack) {
			continue
		}
		if size = size.AddPack(pack); !size.IsWithin(c.queues.MaxSize) {
			run := job.Run{Environment: c.Environment, Repository: repo}
			times, err := run.ReadRetentionStarts(ctx, []uint64{pack.Slot})
			return c.Clock.ReadTime().Sub(times[0]).Abs() < busyPeriod, err
		}
	}
	return false, nil
}

// planSharedGroups returns the groups of a repository with a backlog. While it promotes, those are only the merges of promoted segments:
// a promotion and a repack of the backlog that run at the same time would both store the objects of the default branch.
func planSharedGroups(packs []*repostate.Pack, isPromoting bool, maxSize buildqueue.Size) []mergeGroup {
	groups := planSegmentMerges(packs, maxSize)
	if isPromoting {
		return groups
	}
	return slices.Concat(groups, planBacklogRepacks(packs, maxSize), planOutputMerges(packs, maxSize))
}

// planOutputMerges returns the shared groups of the segments that repacks have left less than full, if those exceed one segment.
// A group of the backlog leaves such a segment unless its delta search gains almost nothing.
func planOutputMerges(packs []*repostate.Pack, maxSize buildqueue.Size) []mergeGroup {
	outputs, _ := job.SplitPacks(packs, func(pack *repostate.Pack) bool {
		isOutput := pack.Contents != repostate.SequenceRange{} && !isUnsettled(pack)
		return isOutput && !pack.IsPromoted && !maxSize.IsFull(pack) && storedpack.GetRole(pack.Summary) == storedpack.RoleNone
	})
	if buildqueue.MeasurePacks(outputs).IsWithin(maxSize) {
		return nil
	}
	return cutSharedGroups(outputs, math.MaxInt, maxSize)
}

// planBacklogRepacks returns, oldest first, the shared groups of the backlog among packs. It omits less than half a segment of it.
func planBacklogRepacks(packs []*repostate.Pack, maxSize buildqueue.Size) []mergeGroup {
	backlog, _ := job.SplitPacks(packs, func(pack *repostate.Pack) bool { return isUnmergeable(pack, maxSize) && !maxSize.IsOversized(pack) })
	if buildqueue.MeasurePacks(backlog).IsWithin(maxSize) {
		return nil
	}
	large, small := job.SplitPacks(backlog, func(pack *repostate.Pack) bool { return maxSize.IsHalfExceededBy(buildqueue.Size{}.AddPack(pack)) })
	groups := append(cutSharedGroups(large, 1, maxSize), cutSharedGroups(small, math.MaxInt, maxSize)...)
	slices.SortFunc(groups, func(left, right mergeGroup) int { return job.CompareAges(left.packs[0], right.packs[0]) })
	return groups
}

// planSegmentMerges returns the shared groups of the promoted segments among packs that are not full.
// Only segments of similar size are merged, so each byte is rewritten once per size class.
func planSegmentMerges(packs []*repostate.Pack, maxSize buildqueue.Size) (groups []mergeGroup) {
	var classes [64 / segmentFanInBits][]*repostate.Pack
	for _, pack := range packs {
		if pack.IsPromoted && !maxSize.IsFull(pack) {
			class := (bits.Len64(uint64(pack.Size/minRepackSize)) + segmentFanInBits - 1) / segmentFanInBits
			classes[class] = append(classes[class], pack)
		}
	}
	for _, segments := range classes {
		groups = append(groups, cutSharedGroups(segments, segmentFanIn, maxSize)...)
	}
	return groups
}

// cutSharedGroups ends a group when it has maxPackCount packs or exceeds half a segment, and omits the last packs if they do neither.
// The end of a group depends only on its own packs, so instances agree on it while other groups are added and removed.
func cutSharedGroups(packs []*repostate.Pack, maxPackCount int, maxSize buildqueue.Size) (groups []mergeGroup) {
	start, size := 0, buildqueue.Size{}
	for index, pack := range packs {
		if size = size.AddPack(pack); index+1-start == maxPackCount || maxSize.IsHalfExceededBy(size) {
			groups = append(groups, mergeGroup{packs: packs[start : index+1 : index+1], optimize: true, isShared: true})
			start, size = index+1, buildqueue.Size{}
		}
	}
	return groups
}
