package blockcache

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/growstack"
	"github.com/veltrane/packlog/internal/process/panicguard"
)

const (
	// loadTimeout ends a load that hangs, because every reader of its blocks joins it.
	loadTimeout = 2 * time.Minute
	// maxUrgentLoads is the number of loads of one round that start at once. That
	// covers a push, so a push never queues behind the bulk reads of clones.
	maxUrgentLoads = 12
)

// chunkRequest is the blocks to load in one chunk of file.
type chunkRequest struct {
	file  *File
	index int64
	mask  blockMask
}

// StartLoads begins to load the blocks of spans that are not in memory, and
// returns at once. The loads continue after ctx ends, for other readers.
func StartLoads(ctx context.Context, spans ...Span) {
	startedCount := 0
	for _, request := range mergeSpans(spans) {
		for _, started := range request.file.startChunkLoads(ctx, request.file.getChunk(request.index), request.mask) {
			if startedCount++; startedCount <= maxUrgentLoads && !request.file.reader.cache.queue.isThrottled(started) {
				started.markUrgent()
			}
		}
	}
}

// mergeSpans groups by chunk the absent blocks of spans and of their checksum tables.
func mergeSpans(spans []Span) []chunkRequest {
	var requests []chunkRequest
	indexes := map[chunkRequest]int{}
	addSpan := func(span Span) {
		for index, mask := range span.iterateChunks() {
			key := chunkRequest{file: span.File, index: index}
			if _, isFound := indexes[key]; !isFound {
				indexes[key] = len(requests)
				requests = append(requests, key)
			}
			requests[indexes[key]].mask |= mask
		}
	}
	for _, span := range spans {
		if !span.IsLoaded() {
			addSpan(span)
			addSpan(span.File.getTail())
		}
	}
	return requests
}

// IsLoaded reports whether s can be read without waiting.
func (s Span) IsLoaded() bool {
	for index, end := s.getBlockRange(); index < end; index++ {
		if s.File.getBlock(index) == nil {
			return false
		}
	}
	return true
}

// startChunkLoads returns the loads that it started.
func (f *File) startChunkLoads(ctx context.Context, target *chunk, mask blockMask) []*load {
	return f.startClaimedLoads(ctx, target, target.claimBlocks(mask))
}

func (f *File) startClaimedLoads(ctx context.Context, target *chunk, started []*load) []*load {
	for _, claimed := range started {
		f.reader.cache.queue.assignPacedSlot(ctx, claimed, f.reader.pacedSlot)
		run := func() error { return f.runLoad(claimed.promotion.Attach(context.WithoutCancel(ctx)), target, claimed) }
		go func() {
			growstack.Grow()
			target.finishLoad(claimed, f.reader.cache.queue.runLoad(claimed, panicguard.Wrap(run)))
		}()
	}
	return started
}

func (f *File) runLoad(ctx context.Context, target *chunk, claimed *load) error {
	cache := f.reader.cache
	ctx = objstore.WithRepositoryLimitHook(ctx, claimed.leaveQueue)
	attemptLoad := func() error {
		ctx, cancel := context.WithTimeout(ctx, loadTimeout)
		defer cancel()
		defer context.AfterFunc(cache.closed, cancel)()
		return f.loadBlocks(ctx, target, claimed.first, claimed.end)
	}
	if err := attemptLoad(); !errors.Is(err, context.DeadlineExceeded) {
		return err
	}
	return attemptLoad() // The timeout also expires while the process is paused.
}

// loadBlocks reads the blocks [first, end) of target from the disk cache or, if
// they are absent or damaged there, from the store.
func (f *File) loadBlocks(ctx context.Context, target *chunk, first, end int) error {
	cache := f.reader.cache
	span := f.getChunkSpan(target, first, end)
	if data := cache.disk.readBlocks(target.key, first, end, span.Length); data != nil {
		if f.addBlocks(ctx, target, first, data) == nil {
			cache.diskBytesRead.Add(span.Length)
			return nil
		}
		cache.disk.removeChunk(target.key)
	}
	getRange := cache.store.Get
	if _, isCorrupt := cache.corruptKeys.Load(f.key); isCorrupt || f.IsRebuildable {
		getRange = objstore.CorruptionCheck{Store: cache.store}.TryGet
	} else if cache.detectsCorruption {
		getRange = objstore.CorruptionCheck{Store: cache.store}.Get
	}
	data, err := getRange(ctx, f.key, objstore.Range{Offset: span.Offset, Length: span.Length})
	switch {
	case errors.Is(err, objstore.ErrNotFound):
		return &MissingError{Key: f.key}
	case errors.Is(err, objstore.ErrCorrupt):
		cache.corruptKeys.Store(f.key, true)
		return &DamageError{f.key, fmt.Sprintf("%s: %v", f.key, err)}
	case err != nil:
		return fmt.Errorf("read pack %s: %w", f.key, err)
	case int64(len(data)) != span.Length:
		return &DamageError{f.key, fmt.Sprintf("%s: read %d of %d bytes at offset %d", f.key, len(data), span.Length, span.Offset)}
	}
	cache.storeBytesRead.Add(span.Length)
	return f.addBlocks(ctx, target, first, data)
}

func (f *File) getChunkSpan(target *chunk, first, end int) Span {
	return f.GetSpan(0, f.size).Slice(target.key.index*ChunkSize+int64(first)*BlockSize, int64(end-first)*BlockSize)
}

// addBlocks verifies the blocks in data and publishes the intact ones. It goes
// backwards, because the last blocks of a file hold the checksums of the others.
func (f *File) addBlocks(ctx context.Context, target *chunk, first int, data []byte) (damageErr error) {
	f.reader.addPinnedBytes(int64(len(data)))
	defer f.reader.cache.storeChunk(target, int64(len(data)))
	for len(data) > 0 {
		start := (len(data) - 1) / BlockSize * BlockSize
		index, block := first+start/BlockSize, data[start:len(data):len(data)]
		data = data[:start]
		fileIndex := target.key.index*blocksPerChunk + int64(index)
		expected, err := f.readChecksum(ctx, fileIndex)
		switch {
		case err != nil:
			return err
		case ComputeChecksum(block) == expected:
			target.setBlock(index, block)
		case fileIndex >= f.checksums.getFirstTailBlock():
			// Reading the damaged table would wait for this same load.
			return f.newMismatchError(fileIndex)
		default:
			damageErr = f.newMismatchError(fileIndex)
		}
	}
	return damageErr
}

func (f *File) newMismatchError(index int64) error {
	return &DamageError{f.key, fmt.Sprintf("%s: checksum mismatch in the block at offset %d", f.key, index*BlockSize)}
}

// waitForBlock returns a block, and loads it unless it is loaded or in flight.
func (f *File) waitForBlock(ctx context.Context, fileIndex int64) ([]byte, error) {
	return f.waitInChunk(ctx, f.getChunk(fileIndex/blocksPerChunk), int(fileIndex%blocksPerChunk))
}

// waitInChunk is waitForBlock for the block at index in target.
func (f *File) waitInChunk(ctx context.Context, target *chunk, index int) ([]byte, error) {
	for {
		if block := target.getBlock(index); block != nil {
			return block, nil
		}
		pending := target.getLoad(index)
		if started := f.startChunkLoads(ctx, target, 1<<index); len(started) > 0 {
			pending = started[0]
		} else if pending == nil {
			continue
		}
		pending.addWaiter(ctx)
		select {
		case <-pending.done:
		case <-pending.bypassedSuccess:
			continue
		case <-pending.superseded:
			continue
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
		if pending.err != nil && target.getBlock(index) == nil {
			return nil, f.attributeError(pending.err)
		}
	}
}

// Seed caches spans of f from source, which holds the same bytes as the store
// object. It stops at the first block that it cannot read or verify.
func (f *File) Seed(ctx context.Context, source io.ReaderAt, spans ...Span) {
	for _, span := range append([]Span{f.getTail()}, spans...) {
		for index, mask := range span.iterateChunks() {
			target := f.getChunk(index)
			target.isSeeded.Store(true)
			for first, end := range (mask &^ target.getLoadedMask()).iterateRuns() {
				run := f.getChunkSpan(target, first, end)
				data := make([]byte, run.Length)
				if length, _ := source.ReadAt(data, run.Offset); length < len(data) || f.addBlocks(ctx, target, first, data) != nil {
					return
				}
			}
		}
	}
}
