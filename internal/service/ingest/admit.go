package ingest

import (
	"context"
	"errors"
	"io"
	"math"

	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/process/trace"
)

const (
	// A small push has priority. It stays within maxSmallPackSize,
	// within maxSmallItemCount objects and ref updates, and within maxSmallInflatedSize.
	maxSmallPackSize     = 4 << 20
	maxSmallItemCount    = 2000
	maxSmallInflatedSize = 16 << 20
	// A small push first reserves only the memory for maxUsualInflatedSize.
	maxUsualInflatedSize = 3 << 20
	// memoryPerInflatedByte covers an object of a small push, and its entry in the completed pack.
	memoryPerInflatedByte = 2
	// memoryPerItem covers the tables of the indexer, the object graph and the trailer.
	memoryPerItem = 512
	// indexMemoryPerByte times a pack's size, and at least minIndexMemory, holds its inflated objects.
	indexMemoryPerByte = 8
	minIndexMemory     = 16 << 20
	// A worker of the indexer exceeds its memory limit by parsedObjectCopyCount
	// commits, trees or tags. That matters above maxUsualParsedSize.
	maxUsualParsedSize    = 4 << 20
	parsedObjectCopyCount = 3
)

// completePack is a Request.Pack that has arrived in full.
type completePack interface {
	io.ReaderAt
	Size() int64
}

// sizeClass is what a push may use. How much a pack needs shows only while it is
// indexed, so a push starts in the smallest class, and starts again in the next.
type sizeClass struct {
	// isSmall selects priority High.
	isSmall bool
	// memory is reserved, and includes indexMemory.
	memory, indexMemory int64
	// extraGraphMemory is reserved besides memory, for a pack that refers to many more objects than it holds.
	extraGraphMemory int64
	limits           pack.Limits
	// overflow names the one of limits that leads to the next class.
	overflow pack.LimitName
}

// receivePack reads the rest of the request's pack, if it has one, without holding any admission.
func (x *packIndexer) receivePack(ctx context.Context) (_ completePack, closePack func() error, err error) {
	if complete, isComplete := x.request.Pack.(completePack); isComplete || x.request.Pack == nil {
		return complete, func() error { return nil }, nil
	}
	defer trace.StartWait(ctx, trace.PhaseReceive)()
	spool := pack.NewRequestSpool(ctx, x.options.SpoolDirectory)
	err = pack.Copy(ctx, spool, x.request.Pack, pack.IndexOptions{Format: x.request.Format, Limits: x.options.Limits.Limits, DefersBlobSizeCheck: true})
	return spool, spool.Close, classifyIndexError(err)
}

// admitAndIndex returns ctx with the priority of the push's class.
func (x *packIndexer) admitAndIndex(ctx context.Context) (context.Context, error) {
	received, closePack, err := x.receivePack(ctx)
	source := &sourcePack{received, closePack}
	if err != nil {
		source.close()
		return nil, err
	}
	return x.indexSource(ctx, source)
}

// indexWithAdmission indexes source in the smallest class that suffices.
func (x *packIndexer) indexWithAdmission(ctx context.Context, source completePack) (context.Context, error) {
	for classes := x.listSizeClasses(source); ; {
		class, classContext := &classes[0], admission.Demote(ctx)
		if class.isSmall && class.extraGraphMemory <= maxSmallGraphMemory {
			classContext = admission.WithPriority(ctx, admission.High)
		}
		x.graph = nil // A waiting push has no memory for it.
		x.phases.startPhase(ctx, trace.PhaseQueue)
		if err := x.reservation.Reserve(classContext, class.memory+class.extraGraphMemory, admission.Pushes); err != nil {
			return nil, err
		}
		x.phases.startPhase(ctx, trace.PhaseIndex)
		err := x.indexPack(classContext, source, *class)
		switch exceeded, exceedsLimit := errors.AsType[*pack.LimitError](err); {
		case errors.Is(err, errGraphMemoryExceeded):
			class.extraGraphMemory = class.growGraphMemory(ctx)
		case exceedsLimit && exceeded.Name == class.overflow: // The last class has no overflow.
			classes = classes[1:]
		default:
			return classContext, err
		}
	}
}

func (x *packIndexer) listSizeClasses(source completePack) []sizeClass {
	limits := x.options.Limits.Limits
	packSize, objectCount := measurePack(source)
	itemCount := min(objectCount, limits.MaxObjectCount) + int64(len(x.request.Updates))

	large := sizeClass{limits: limits}
	large.indexMemory = min(max(indexMemoryPerByte*packSize, minIndexMemory), x.options.MaxIndexMemory)
	large.memory = large.indexMemory + memoryPerItem*itemCount + x.repo.EstimateReadMemory()
	withHugeTrees := large
	withHugeTrees.memory += parsedObjectCopyCount * min(limits.MaxParsedObjectSize, math.MaxUint32)
	large.limits.MaxParsedObjectSize, large.overflow = min(limits.MaxParsedObjectSize, maxUsualParsedSize), pack.LimitParsedObjectSize

	if packSize > maxSmallPackSize || itemCount > maxSmallItemCount {
		return []sizeClass{large, withHugeTrees}
	}
	classes := []sizeClass{newSmallClass(limits, packSize, maxUsualInflatedSize), newSmallClass(limits, packSize, maxSmallInflatedSize), large, withHugeTrees}
	if packSize > admission.MaxSmallRequestSize { // It would probably be indexed twice.
		return classes[1:]
	}
	return classes
}

// newSmallClass returns a class whose memory holds all of a push's objects at once.
func newSmallClass(limits pack.Limits, packSize, maxInflatedSize int64) sizeClass {
	limits.MaxInflatedSize = min(limits.MaxInflatedSize, maxInflatedSize)
	memory := max(packSize, admission.MaxSmallRequestSize) + memoryPerItem*maxSmallItemCount + memoryPerInflatedByte*maxInflatedSize
	return sizeClass{isSmall: true, memory: memory, limits: limits, overflow: pack.LimitInflatedSize}
}

// measurePack returns an objectCount of 0 for a header that the indexer will refuse.
func measurePack(source completePack) (size, objectCount int64) {
	if source == nil {
		return 0, 0
	}
	header := make([]byte, pack.HeaderSize)
	_, _ = source.ReadAt(header, 0)
	if count, err := pack.ParseHeader(header); err == nil && int64(count) < source.Size() {
		objectCount = int64(count)
	}
	return source.Size(), objectCount
}
