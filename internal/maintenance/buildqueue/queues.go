// Package buildqueue limits the size, memory and concurrency of the jobs that build packs.
package buildqueue

import (
	"context"

	"golang.org/x/sync/semaphore"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/maintenance/repack"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/attachment"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// The limits of a segment are measured in journal/segments.md.
const (
	MaxSegmentObjectCount = 1 << 20
	MaxSegmentSize        = 384 << 20
	// repackThresholdDivisor divides the limits of a segment to give those of the unoptimized packs.
	repackThresholdDivisor = 12

	// smallMergeDivisor is the ratio between the per-object memory of a large job and that of a small merge.
	smallMergeDivisor = 48

	smallJobConcurrency = 4
	maxSmallMergeSize   = 16 << 20
	MaxSmallRepackSize  = 4 << 20
	// ContentMemoryPerByte estimates the inflated objects that a job holds from the size of its inputs.
	ContentMemoryPerByte = 8
	// minContentMemory lets a job search deltas of small files under any memory limit.
	minContentMemory = 256 << 10
	// diskSpacePerByte covers the staged inputs and the output.
	diskSpacePerByte = 2
)

// Queues divides the memory limit among four queues, so that a small job never
// waits for a large one, and no merge waits for a delta search.
//
//	queue         jobs  per-object memory  content memory
//	SmallMerges   4     1/128 each         1/128 each
//	SmallRepacks  4     1/256 each         1/128 each
//	LargeMerges   1     3/8                1/128
//	LargeRepacks  1     3/8                1/8
type Queues struct {
	SmallMerges, SmallRepacks, LargeMerges, LargeRepacks *Queue
	// MaxSize is the largest input of a merge or of a segment. A low memory limit or a small spool lowers it.
	MaxSize Size
	// PruningMemory has the capacity PruningMemoryLimit.
	PruningMemory      *semaphore.Weighted
	PruningMemoryLimit int64
}

// Queue runs jobs of one kind and size.
type Queue struct {
	env                *job.Environment
	permits            *semaphore.Weighted
	MaxObjectCount     int
	contentMemoryLimit int64
}

// New returns the queues of a process.
func New(env *job.Environment) *Queues {
	memoryLimit := env.MemoryLimit
	newQueue := func(concurrency, objectMemory, contentMemory int64) *Queue {
		return &Queue{
			env:                env,
			permits:            semaphore.NewWeighted(concurrency),
			MaxObjectCount:     int(objectMemory / repack.MemoryPerObject),
			contentMemoryLimit: max(contentMemory, minContentMemory),
		}
	}
	queues := &Queues{
		SmallMerges:        newQueue(smallJobConcurrency, memoryLimit/128, memoryLimit/128),
		SmallRepacks:       newQueue(smallJobConcurrency, memoryLimit/256, memoryLimit/128),
		LargeMerges:        newQueue(1, memoryLimit/8*3, memoryLimit/128),
		LargeRepacks:       newQueue(1, memoryLimit/8*3, memoryLimit/8),
		PruningMemoryLimit: memoryLimit / 4,
	}
	queues.PruningMemory = semaphore.NewWeighted(queues.PruningMemoryLimit)
	queues.MaxSize = Size{min(MaxSegmentObjectCount, queues.LargeRepacks.MaxObjectCount), min(MaxSegmentSize, env.GetMaxDiskSpace()/diskSpacePerByte)}
	return queues
}

// GetMemoryLimit returns the job.Options.MemoryLimit with which a segment has segmentObjectCount objects, up to MaxSegmentObjectCount.
func GetMemoryLimit(segmentObjectCount int64) int64 {
	return (segmentObjectCount*repack.MemoryPerObject + 2) / 3 * 8
}

// ChooseQueue returns the queue of a merge or repack whose inputs have size.
func (q *Queues) ChooseQueue(size Size, isRepack bool) *Queue {
	small, large, maxSmallSize := q.SmallMerges, q.LargeMerges, int64(maxSmallMergeSize)
	if isRepack {
		small, large, maxSmallSize = q.SmallRepacks, q.LargeRepacks, MaxSmallRepackSize
	}
	if size.IsWithin(Size{small.MaxObjectCount, maxSmallSize}) {
		return small
	}
	return large
}

// GetSegmentLimit returns the size at which history is cut. A quarter of a segment's bytes is left for its trailer and for estimation errors.
func (q *Queues) GetSegmentLimit() repack.SegmentLimit {
	return repack.SegmentLimit{ObjectCount: q.MaxSize.ObjectCount, ByteCount: q.MaxSize.ByteCount / 4 * 3}
}

// GetRepackOptions returns the options of a job of q.
func (q *Queue) GetRepackOptions(format object.Format) repack.Options {
	return repack.Options{Format: format, Concurrency: q.env.ThreadCount, MemoryLimit: q.contentMemoryLimit, SpoolDirectory: q.env.SpoolDirectory}
}

// Size is the input of one job.
type Size struct {
	ObjectCount int
	ByteCount   int64
}

// MeasurePacks returns the total size of packs.
func MeasurePacks(packs []*repostate.Pack) Size {
	return Size{job.SumObjectCounts(packs), job.SumSizes(packs)}
}

func (s Size) AddPack(pack *repostate.Pack) Size {
	return Size{s.ObjectCount + int(pack.ObjectCount), s.ByteCount + attachment.GetContentSize(pack)}
}

func (s Size) IsWithin(limit Size) bool {
	return s.ObjectCount <= limit.ObjectCount && s.ByteCount <= limit.ByteCount
}

// BuildPack runs build when the queue has a free permit and the process has the disk space and the memory. The
// upload and the commit of the result need little memory, and run outside the queue. It keeps its disk space until it is closed.
func (q *Queue) BuildPack(ctx context.Context, size Size, build func() (*repack.Result, error)) (output *repack.Result, err error) {
	if err := q.permits.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer q.permits.Release(1)
	disk, err := admission.Reserve(ctx, admission.Disk, diskSpacePerByte*size.ByteCount)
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
	contentMemory := min(ContentMemoryPerByte*size.ByteCount, q.contentMemoryLimit+repository.MaxReadMemory)
	memory, err := admission.Reserve(ctx, admission.Memory, int64(size.ObjectCount)*repack.MemoryPerObject+contentMemory)
	if err != nil {
		return nil, err
	}
	defer memory.Release()
	return build()
}

// RunJob is BuildPack for a job without an output.
func (q *Queue) RunJob(ctx context.Context, size Size, run func() error) error {
	_, err := q.BuildPack(ctx, size, func() (*repack.Result, error) { return nil, run() })
	return err
}

// IsOversized reports whether pack must be split into segments of at most s. A segment never is, so every split ends.
func (s Size) IsOversized(pack *repostate.Pack) bool {
	return !(Size{}).AddPack(pack).IsWithin(s) && !odb.IsSegment(pack)
}

// IsFull reports whether pack is a blob segment, or is optimized and exceeds half of s. No repack rewrites a full segment.
func (s Size) IsFull(pack *repostate.Pack) bool {
	return odb.IsBlobSegment(pack) || odb.IsOptimized(pack) && s.IsHalfExceededBy(Size{}.AddPack(pack))
}

// IsHalfExceededBy reports whether size has more than half of the objects or bytes of s.
func (s Size) IsHalfExceededBy(size Size) bool {
	return !Size{2 * size.ObjectCount, 2 * size.ByteCount}.IsWithin(s)
}

// GetRepackThreshold returns the size of the unoptimized packs above which a repack starts, however large the repository is.
func (s Size) GetRepackThreshold() Size {
	return Size{s.ObjectCount / repackThresholdDivisor, s.ByteCount / repackThresholdDivisor}
}

// GetMaxSmallMerge returns a size up to which a merge runs in Queues.SmallMerges, if s is Queues.MaxSize.
func (s Size) GetMaxSmallMerge() Size {
	return Size{s.ObjectCount / smallMergeDivisor, min(s.ByteCount, maxSmallMergeSize)}
}
