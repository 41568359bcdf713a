package repolog

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"sync/atomic"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// maxConcurrentReads bounds the slot reads of one scan.
const maxConcurrentReads = 32

// maxReadAheadBytes reduces those reads after a large slot, whose size is the estimate for the next ones.
const maxReadAheadBytes = 8 << 20

// historyReader reads the records of past slots, with the substitutes of the last Reset.
type historyReader struct {
	*logStore
	frames  *frameCache
	applied appliedLog
	// lastReset caches the result of loadReset.
	lastReset atomic.Pointer[loadedReset]
}

// appliedLog is the Reader, as its historyReader sees it.
type appliedLog interface {
	getState() *repostate.State
	classifyScanError(ctx context.Context, err error) error
}

// ReadRecord returns the record of slot or its substitute, or objstore.ErrNotFound.
func (h *historyReader) ReadRecord(ctx context.Context, slot uint64) (*repostate.Record, error) {
	record, _, err := h.readSizedRecord(ctx, slot, false)
	return record, err
}

func (h *historyReader) readSizedRecord(ctx context.Context, slot uint64, usesCache bool) (record *repostate.Record, frameSize int, _ error) {
	frame, err := h.readHistoryFrame(ctx, slot, usesCache)
	if err == nil {
		record, err = repostate.DecodeRecord(frame, slot)
	}
	if err == nil && record.IsPlaceholder {
		record, err = nil, ErrPlaceholder
	}
	return record, len(frame), h.wrapSlotError(slot, err)
}

// ReadRecords yields the records of firstSlot through lastSlot, which must
// exist, oldest first. It yields nothing if lastSlot is before firstSlot.
func (h *historyReader) ReadRecords(ctx context.Context, firstSlot, lastSlot uint64) iter.Seq2[*repostate.Record, error] {
	return h.scanRecords(ctx, firstSlot, lastSlot, scanOptions{})
}

// ReadRecordsBackward is ReadRecords, newest first.
func (h *historyReader) ReadRecordsBackward(ctx context.Context, firstSlot, lastSlot uint64) iter.Seq2[*repostate.Record, error] {
	return h.scanRecords(ctx, firstSlot, lastSlot, scanOptions{isBackward: true})
}

// ReadCachedRecords is ReadRecords, but sends no request for the newest slots that a sync has read.
func (h *historyReader) ReadCachedRecords(ctx context.Context, firstSlot, lastSlot uint64) iter.Seq2[*repostate.Record, error] {
	return h.scanRecords(ctx, firstSlot, lastSlot, scanOptions{usesCache: true})
}

type scanOptions struct{ isBackward, usesCache bool }

// classifyScanError is reportGap, but fails the Reader if the store has lost its last slot: the log is then shorter, not damaged.
func (r *Reader) classifyScanError(ctx context.Context, err error) error {
	if !errors.Is(err, objstore.ErrNotFound) {
		return err
	}
	current, _ := r.watchPosition()
	return cmp.Or(r.startConfirmation(r.startEpoch(), current.evidence[0])(ctx), reportGap(err))
}

// scanRecords doubles its read-ahead from one record to the next, so that a
// scan that stops early wastes few requests.
func (h *historyReader) scanRecords(ctx context.Context, firstSlot, lastSlot uint64, options scanOptions) iter.Seq2[*repostate.Record, error] {
	type result struct {
		record    *repostate.Record
		frameSize int
		err       error
	}
	firstSlot = max(firstSlot, 1)
	return func(yield func(*repostate.Record, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		var reads []chan result
		startedCount := uint64(0)
		for readAhead := checkpointInterval; ; {
			for ; len(reads) < readAhead && firstSlot+startedCount <= lastSlot; startedCount++ {
				slot, read := firstSlot+startedCount, make(chan result, 1)
				if options.isBackward {
					slot = lastSlot - startedCount
				}
				reads = append(reads, read)
				go func() {
					record, frameSize, err := h.readSizedRecord(ctx, slot, options.usesCache)
					read <- result{record, frameSize, err}
				}()
			}
			if len(reads) == 0 {
				return
			}
			next := <-reads[0]
			readAhead = max(min(2*readAhead, maxConcurrentReads, maxReadAheadBytes/max(next.frameSize, 1)), 1)
			if reads = reads[1:]; !yield(next.record, h.applied.classifyScanError(ctx, next.err)) || next.err != nil {
				return
			}
		}
	}
}
