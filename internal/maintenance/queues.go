package maintenance

import (
	"context"

	"golang.org/x/sync/semaphore"

	"github.com/veltrane/packlog/internal/maintenance/repack"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

const (
	// The limits of a segment are measured in journal/segments.md.
	maxSegmentObjectCount = 1 << 20
	maxSegmentSize        = 384 << 20

	smallJobConcurrency = 4
	maxSmallMergeSize   = 16 << 20
	maxSmallRepackSize  = 4 << 20
	// contentMemoryPerByte estimates the inflated objects that a job holds from the size of its inputs.
	contentMemoryPerByte = 8
	// diskSpacePerByte covers the staged inputs and the output.
	diskSpacePerByte = 2
)

// jobQueues divides the memory limit among four queues, so that a small job never
// waits for a large one, and no merge waits for a delta search.
//
//	queue         jobs  per-object memory  content memory
//	smallMerges   4     1/128 each         1/128 each
//	smallRepacks  4     1/256 each         1/128 each
//	largeMerges   1     3/8                1/128
//	largeRepacks  1     3/8                1/8
type jobQueues struct {
	smallMerges, smallRepacks, largeMerges, largeRepacks *jobQueue
}

type jobQueue struct {
	permits            *semaphore.Weighted
	maxObjectCount     int
	contentMemoryLimit int64
}

func newJobQueues(memoryLimit int64) jobQueues {
	newQueue := func(concurrency, objectMemory, contentMemory int64) *jobQueue {
		return &jobQueue{
			permits:            semaphore.NewWeighted(concurrency),
			maxObjectCount:     int(objectMemory / repack.MemoryPerObject),
			contentMemoryLimit: contentMemory,
		}
	}
	return jobQueues{
		smallMerges:  newQueue(smallJobConcurrency, memoryLimit/128, memoryLimit/128),
		smallRepacks: newQueue(smallJobConcurrency, memoryLimit/256, memoryLimit/128),
		largeMerges:  newQueue(1, memoryLimit/8*3, memoryLimit/128),
		largeRepacks: newQueue(1, memoryLimit/8*3, memoryLimit/8),
	}
}

func (q jobQueues) chooseQueue(group mergeGroup) *jobQueue {
	small, large, maxSmallSize := q.smallMerges, q.largeMerges, int64(maxSmallMergeSize)
	if group.optimize {
		small, large, maxSmallSize = q.smallRepacks, q.largeRepacks, maxSmallRepackSize
	}
	if sumSizes(group.packs) <= maxSmallSize && sumObjectCounts(group.packs) <= small.maxObjectCount {
		return small
	}
	return large
}

// jobSize is the input of one job.
type jobSize struct {
	objectCount int
	byteCount   int64
}

func measureJob(packs []*repostate.Pack) jobSize {
	return jobSize{sumObjectCounts(packs), sumSizes(packs)}
}

func (s jobSize) addPack(pack *repostate.Pack) jobSize {
	return jobSize{s.objectCount + int(pack.ObjectCount), s.byteCount + pack.Size}
}

func (s jobSize) isWithin(limit jobSize) bool {
	return s.objectCount <= limit.objectCount && s.byteCount <= limit.byteCount
}

// buildPack runs build when the queue has a free permit and the process has the disk space and the memory. The
// upload and the commit of the result need little memory, and run outside the queue. It keeps its disk space until it is closed.
func (q *jobQueue) buildPack(ctx context.Context, size jobSize, build func() (*repack.Result, error)) (output *repack.Result, err error) {
	if err := q.permits.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer q.permits.Release(1)
	disk, err := admission.Reserve(ctx, admission.Disk, diskSpacePerByte*size.byteCount)
	if err != nil {
		return nil, err
	}
	defer func() {
		if output == nil {
			disk.Release()
		} else {
			disk.TryResize(output.Pack.Size)
			output.DiskLease = disk
		}
	}()
	contentMemory := min(contentMemoryPerByte*size.byteCount, q.contentMemoryLimit+repository.MaxReadMemory)
	memory, err := admission.Reserve(ctx, admission.Memory, int64(size.objectCount)*repack.MemoryPerObject+contentMemory)
	if err != nil {
		return nil, err
	}
	defer memory.Release()
	return build()
}

// getMaxJobSize returns the largest input of a merge or of a segment. A low memory limit or a small spool lowers it.
func (m *Maintainer) getMaxJobSize() jobSize {
	return jobSize{
		objectCount: min(maxSegmentObjectCount, m.queues.largeRepacks.maxObjectCount),
		byteCount:   min(maxSegmentSize, admission.GetMaxAmount(m.backgroundContext, admission.Disk)/diskSpacePerByte),
	}
}

// isOversized reports whether pack must be split into segments of at most s. A segment never is, so every split ends.
func (s jobSize) isOversized(pack *repostate.Pack) bool {
	return !odb.IsSegment(pack) && !(jobSize{}).addPack(pack).isWithin(s)
}

// isFull reports whether pack is optimized and exceeds half of s. Only a pruning rewrites a full segment.
func (s jobSize) isFull(pack *repostate.Pack) bool {
	return odb.IsOptimized(pack) && !(jobSize{}).addPack(pack).addPack(pack).isWithin(s)
}

// getMaxBacklog returns the size of the unoptimized packs above which a repack starts, however large the repository is.
func (s jobSize) getMaxBacklog() jobSize {
	return jobSize{s.objectCount / backlogDivisor, s.byteCount / backlogDivisor}
}
