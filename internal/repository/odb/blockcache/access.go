package blockcache

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/process/trace"
)

// ErrDeferred reports, inside Reader.RunBatch, that a read needs blocks which
// are not in memory yet.
var ErrDeferred = errors.New("read deferred until its blocks are loaded")

// ErrNotCached reports that a Reader with UsesOnlyMemory needs blocks which are not in memory.
var ErrNotCached = errors.New("blocks are not in memory")

const readsPerYield = 64

// Access reads spans for one goroutine. Outside a batch, a read waits for its blocks.
type Access struct {
	ctx context.Context
	// reader is nil for reads that must not read ahead.
	reader      *Reader
	isDeferring bool
	readCount   int
	// deferralCount is that of the current item of a batch.
	deferralCount int
	misses        []Span
	isMissed      map[Span]struct{}
	// forced is nil outside tests.
	forced *forcedDeferrals
}

// NewAccess returns an Access whose reads wait until ctx ends.
func (r *Reader) NewAccess(ctx context.Context) *Access { return &Access{ctx: ctx, reader: r} }

// NewProbe returns an Access that reads only what is in memory. It returns
// ErrDeferred for other blocks, and does not cause them to be loaded.
func (a *Access) NewProbe() *Access { return &Access{ctx: a.ctx, isDeferring: true} }

// Read returns the bytes of span, which callers must not modify.
func (a *Access) Read(span Span) ([]byte, error) {
	if err := span.checkBounds(); err != nil {
		return nil, err
	}
	if a.forced != nil {
		if err := a.forced.recordReads(span); err != nil {
			return nil, err
		}
	}
	a.countRead()
	if span.File.local != nil {
		return span.File.local.read(span)
	}
	if start := span.Offset % BlockSize; span.Length > 0 && start+span.Length <= BlockSize {
		if block := span.File.getBlock(span.Offset / BlockSize); block != nil {
			span.File.markRead(span.Offset / BlockSize)
			return block[start : start+span.Length : start+span.Length], nil
		}
	}
	if err := a.Require(span); err != nil {
		return nil, err
	}
	data := make([]byte, 0, span.Length)
	err := a.visitBlocks(span, func(part []byte) { data = append(data, part...) })
	return data, err
}

// countRead makes every walk over stored objects yield the CPU.
func (a *Access) countRead() {
	a.readCount++
	if a.readCount%readsPerYield == 1 && a.ctx != nil { // The zero Access, which reads local files, has none.
		admission.Yield(a.ctx)
	}
}

// AppendParts appends to parts the slices that make up span, without copying.
func (a *Access) AppendParts(parts [][]byte, span Span) ([][]byte, error) {
	if err := span.checkBounds(); err != nil {
		return nil, err
	}
	a.countRead()
	if err := a.Require(span); err != nil {
		return nil, err
	}
	err := a.visitBlocks(span, func(part []byte) { parts = append(parts, part) })
	return parts, err
}

// Require loads spans with parallel requests. Inside a batch it returns
// ErrDeferred instead of waiting.
func (a *Access) Require(spans ...Span) error {
	if a.forced != nil {
		if err := a.forced.recordReads(spans...); err != nil {
			return err
		}
	}
	isLoaded := true
	for _, span := range spans {
		for index, end := span.getBlockRange(); index < end; index++ {
			if span.File.getBlock(index) == nil {
				isLoaded = false
				a.addMiss(span.File.GetSpan(index*BlockSize, BlockSize))
			}
		}
	}
	switch {
	case isLoaded:
		return nil
	case a.isDeferring:
		return ErrDeferred
	}
	return a.loadMisses()
}

func (a *Access) addMiss(block Span) {
	if _, isFound := a.isMissed[block]; isFound {
		return
	}
	if a.isMissed == nil {
		a.isMissed = map[Span]struct{}{}
	}
	a.isMissed[block] = struct{}{}
	a.misses = append(a.misses, block)
}

// loadMisses waits for the missed blocks. Inside a batch it waits only for those
// that were already in flight, if there are any: they arrive sooner, and their
// items can then request their next blocks.
func (a *Access) loadMisses() error {
	if len(a.misses) == 0 {
		return nil
	}
	if a.reader != nil && a.reader.UsesOnlyMemory {
		return ErrNotCached
	}
	var inFlight, absent []Span
	var joined []*load
	for _, miss := range a.misses {
		index := miss.Offset / BlockSize
		pending := miss.File.getChunk(index / blocksPerChunk).getLoad(int(index % blocksPerChunk))
		if pending != nil && len(joined) < maxUrgentLoads && !slices.Contains(joined, pending) {
			joined = append(joined, pending)
			pending.addWaiter(a.ctx)
		}
		if pending != nil || miss.IsLoaded() {
			inFlight = append(inFlight, miss)
		} else {
			absent = append(absent, miss)
		}
	}
	awaited, spans := a.misses, absent
	a.misses, a.isMissed = nil, nil
	if a.isDeferring && len(inFlight) > 0 {
		awaited = inFlight
	}
	if len(absent) > 0 && a.reader != nil && a.reader.readAhead.plan != nil {
		roundCount := a.reader.readAhead.roundCount.Load()
		defer a.reader.readAhead.roundCount.CompareAndSwap(roundCount, roundCount+1)
		spans = append(spans, a.reader.planReadAhead(a.ctx, absent, int(roundCount))...)
	}
	StartLoads(a.ctx, spans...)
	return waitForBlocks(a.ctx, awaited)
}

// waitForBlocks holds the chunks of blocks while it waits. The loads of a round may
// evict one of them, and a new chunk would load its blocks again, one at a time.
func waitForBlocks(ctx context.Context, blocks []Span) error {
	defer trace.StartWait(ctx, trace.PhaseRead)()
	targets := make([]*chunk, len(blocks))
	for index, block := range blocks {
		targets[index] = block.File.getChunk(block.Offset / ChunkSize)
	}
	bypassSlowLoads(ctx, blocks, targets)
	for index, block := range blocks {
		if err := block.File.awaitBlock(ctx, targets[index], int(block.Offset%ChunkSize/BlockSize)); err != nil {
			return err
		}
	}
	for index, block := range blocks {
		block.File.restorePin(targets[index])
	}
	return nil
}

func (a *Access) visitBlocks(span Span, visit func(part []byte)) error {
	if local := span.File.local; local != nil {
		part, err := local.read(span)
		if err == nil {
			visit(part)
		}
		return err
	}
	for index, end := span.getBlockRange(); index < end; index++ {
		block, err := span.File.waitForBlock(a.ctx, index)
		if err != nil {
			return err
		}
		span.File.markRead(index)
		start := index * BlockSize
		visit(block[max(span.Offset-start, 0):min(span.GetEnd()-start, int64(len(block)))])
	}
	return nil
}

// DrainQueue calls process for each item of queue, to which process may append. It leaves
// the deferred items in queue for the next round, and returns ErrDeferred if there are any.
func DrainQueue[T any](access *Access, queue *[]T, process func(*Access, T) error) error {
	var deferred []T
	for ; len(*queue) > 0; *queue = (*queue)[1:] {
		if err := process(access, (*queue)[0]); errors.Is(err, ErrDeferred) {
			deferred = append(deferred, (*queue)[0])
		} else if err := cmp.Or(err, access.GetContext().Err()); err != nil {
			return err
		}
	}
	if *queue = deferred; len(deferred) > 0 {
		return ErrDeferred
	}
	return nil
}
