package logstore

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"sync"
	"sync/atomic"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// MaxConcurrentReads bounds the slot reads of one scan.
const MaxConcurrentReads = 32

// maxReadAheadBytes reduces those reads after a large slot, whose size is the estimate for the next ones.
const maxReadAheadBytes = 8 << 20

// History reads the records and states of past slots, with the substitutes of the last Reset. It is safe for concurrent use.
type History struct {
	Checkpoints *Checkpoints
	store       *Store
	// explainAbsence returns an error if a slot that must exist is absent for a reason other than damage.
	explainAbsence func(context.Context) error
	// lastReset caches the result of loadReset, and firstSlot the last result of FindFirstSlot.
	lastReset atomic.Pointer[loadedReset]
	firstSlot atomic.Pointer[resolvedFirstSlot]

	mutex sync.Mutex
	// appliedReset is the last Reset of the state of ObserveState.
	appliedReset repostate.ResetSummary
	// anchors holds the anchors of recent slots by their number modulo anchorCacheSize.
	anchors map[uint64]repostate.Position
}

// NewHistory returns the History in store. A scan that finds a slot absent returns the error of explainAbsence, if any, instead of ErrGap.
func NewHistory(store *Store, explainAbsence func(context.Context) error) *History {
	checkpoints := &Checkpoints{store: store, blockReads: map[*repostate.RefBlock]*blockRead{}}
	return &History{Checkpoints: checkpoints, store: store, explainAbsence: explainAbsence, anchors: map[uint64]repostate.Position{}}
}

// ReadRecord returns the record of slot or its substitute, or objstore.ErrNotFound.
func (h *History) ReadRecord(ctx context.Context, slot uint64) (*repostate.SlotRecord, error) {
	record, _, err := h.readSizedRecord(ctx, slot, false)
	return record, err
}

func (h *History) readSizedRecord(ctx context.Context, slot uint64, usesCache bool) (record *repostate.SlotRecord, frameSize int, _ error) {
	frame, err := h.readHistoryFrame(ctx, slot, usesCache)
	if err == nil {
		record, err = repostate.DecodeRecord(frame, slot)
	}
	if err == nil && record.IsPlaceholder {
		record, err = nil, ErrPlaceholder
	}
	return record, len(frame), h.store.WrapSlotError(slot, err)
}

// ReadRecords yields the records of firstSlot through lastSlot, which must
// exist, oldest first. It yields nothing if lastSlot is before firstSlot.
func (h *History) ReadRecords(ctx context.Context, firstSlot, lastSlot uint64) iter.Seq2[*repostate.SlotRecord, error] {
	return h.scanRecords(ctx, firstSlot, lastSlot, scanOptions{})
}

// ReadRecordsBackward is ReadRecords, newest first.
func (h *History) ReadRecordsBackward(ctx context.Context, firstSlot, lastSlot uint64) iter.Seq2[*repostate.SlotRecord, error] {
	return h.scanRecords(ctx, firstSlot, lastSlot, scanOptions{isBackward: true})
}

// ReadCachedRecords is ReadRecords, but sends no request for the newest slots that a sync has read.
func (h *History) ReadCachedRecords(ctx context.Context, firstSlot, lastSlot uint64) iter.Seq2[*repostate.SlotRecord, error] {
	return h.scanRecords(ctx, firstSlot, lastSlot, scanOptions{usesCache: true})
}

type scanOptions struct{ isBackward, usesCache bool }

func (h *History) classifyScanError(ctx context.Context, err error) error {
	if !errors.Is(err, objstore.ErrNotFound) {
		return err
	}
	return cmp.Or(h.explainAbsence(ctx), ReportGap(err))
}

// scanRecords doubles its read-ahead from one record to the next, so that a
// scan that stops early wastes few requests.
func (h *History) scanRecords(ctx context.Context, firstSlot, lastSlot uint64, options scanOptions) iter.Seq2[*repostate.SlotRecord, error] {
	type result struct {
		record    *repostate.SlotRecord
		frameSize int
		err       error
	}
	firstSlot = max(firstSlot, 1)
	return func(yield func(*repostate.SlotRecord, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		var reads []chan result
		startedCount := uint64(0)
		for readAhead := CheckpointInterval; ; {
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
			readAhead = max(min(2*readAhead, MaxConcurrentReads, maxReadAheadBytes/max(next.frameSize, 1)), 1)
			if reads = reads[1:]; !yield(next.record, h.classifyScanError(ctx, next.err)) || next.err != nil {
				return
			}
		}
	}
}
