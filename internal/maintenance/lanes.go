package maintenance

import (
	"context"

	"golang.org/x/sync/semaphore"

	"github.com/veltrane/packlog/internal/repack"
)

const (
	smallJobConcurrency = 4
	maxSmallMergeSize   = 16 << 20
	maxSmallRepackSize  = 4 << 20
)

// lanes divides the memory limit among four queues, so that a small job never
// waits for a large one, and no merge waits for a delta search.
//
//	lane          jobs  per-object memory  content memory
//	smallMerges   4     1/128 each         1/128 each
//	smallRepacks  4     1/256 each         1/128 each
//	largeMerges   1     3/8                1/128
//	largeRepacks  1     3/8                1/8
type lanes struct {
	smallMerges, smallRepacks, largeMerges, largeRepacks *lane
}

type lane struct {
	permits            *semaphore.Weighted
	maxObjectCount     int
	contentMemoryLimit int64
}

func newLanes(memoryLimit int64) lanes {
	newLane := func(concurrency, objectMemory, contentMemory int64) *lane {
		return &lane{
			permits:            semaphore.NewWeighted(concurrency),
			maxObjectCount:     int(objectMemory / repack.MemoryPerObject),
			contentMemoryLimit: contentMemory,
		}
	}
	return lanes{
		smallMerges:  newLane(smallJobConcurrency, memoryLimit/128, memoryLimit/128),
		smallRepacks: newLane(smallJobConcurrency, memoryLimit/256, memoryLimit/128),
		largeMerges:  newLane(1, memoryLimit/8*3, memoryLimit/128),
		largeRepacks: newLane(1, memoryLimit/8*3, memoryLimit/8),
	}
}

func (l lanes) chooseLane(group mergeGroup) *lane {
	small, large, maxSmallSize := l.smallMerges, l.largeMerges, int64(maxSmallMergeSize)
	if group.optimize {
		small, large, maxSmallSize = l.smallRepacks, l.largeRepacks, maxSmallRepackSize
	}
	if sumSizes(group.packs) <= maxSmallSize && sumObjectCounts(group.packs) <= small.maxObjectCount {
		return small
	}
	return large
}

// buildPack runs build when the lane has room. The upload and the commit of
// the result need little memory, and run outside the lane.
func (l *lane) buildPack(ctx context.Context, build func() (*repack.Result, error)) (*repack.Result, error) {
	if err := l.permits.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer l.permits.Release(1)
	return build()
}

// getMaxObjectCount returns the most objects that one merge can hold within the memory limit.
func (m *Maintainer) getMaxObjectCount() int { return m.lanes.largeRepacks.maxObjectCount }
