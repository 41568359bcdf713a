package packgen

import (
	"context"

	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/repository/odb/packreader"
)

const (
	offsetBytes = 8
	// encodingMemoryPerByte covers an object, a base, the base's delta index and the compressed result.
	encodingMemoryPerByte = 4
	// recompressionMemory stands for the page cache of a stepRecompress, and limits how many run at once.
	recompressionMemory = 64 << 20
)

// getMaxEncodedSize keeps EstimateWriteMemory within what one request may reserve. A larger object needs no new delta.
func getMaxEncodedSize(ctx context.Context) int64 {
	const otherMemory = writeAheadBytes + 2*packreader.MaxBufferedEntryBytes + recompressionMemory // It includes a margin for the steps.
	available := admission.ClampMemory(ctx, otherMemory+encodingMemoryPerByte*maxDeltaObjectBytes) - otherMemory
	return max(available/encodingMemoryPerByte, packreader.MaxBufferedEntryBytes)
}

// Pauser lets a write give up its memory while its client is behind.
type Pauser interface {
	// PreparePause reports whether the write should pause, keeping its Plan and retainedBytes.
	PreparePause(ctx context.Context, retainedBytes int64) bool
	// Pause returns once the write may hold EstimateWriteMemory bytes again.
	Pause(ctx context.Context) error
}

// EstimateWriteMemory returns what one Write holds at a time.
func (p *Plan) EstimateWriteMemory() int64 {
	estimate := min(p.byteCount, writeAheadBytes+packreader.MaxBufferedEntryBytes) + offsetBytes*int64(len(p.steps))
	estimate += encodingMemoryPerByte * max(p.largestEncodingInput, min(p.encodedBytes, maxQueuedBytes/2))
	if p.hasRecompression {
		estimate += recompressionMemory
	}
	return estimate
}

// loadAhead starts the loads that follow the step at first. For a slow client it
// lets the write use up what is loaded instead, and then pauses, so nothing is read twice.
func (w *packWriter) loadAhead(ctx context.Context, first int) error {
	if pauser := w.stream.pauser; pauser != nil && first > 0 && pauser.PreparePause(ctx, offsetBytes*int64(cap(w.offsets))) {
		if first < w.nextLoadedStep {
			return nil
		}
		w.queue.discardEntries()
		w.openReader()
		if err := pauser.Pause(ctx); err != nil {
			return err
		}
		w.queue.startGroups(ctx)
	}
	w.startLoads(ctx, w.findWindowEnd(first, writeAheadBytes, 4*maxWindowSteps))
	return nil
}
