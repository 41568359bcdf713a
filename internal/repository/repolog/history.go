package repolog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// maxConcurrentReads bounds the slot reads of one scan.
const maxConcurrentReads = 32

// maxReadAheadBytes reduces those reads after a large slot, whose size is the estimate for the next ones.
const maxReadAheadBytes = 8 << 20

// ReadRecord returns the record of slot or its substitute, or objstore.ErrNotFound.
func (r *Reader) ReadRecord(ctx context.Context, slot uint64) (*repostate.Record, error) {
	record, _, err := r.readSizedRecord(ctx, slot, false)
	return record, err
}

func (r *Reader) readSizedRecord(ctx context.Context, slot uint64, usesCache bool) (record *repostate.Record, frameSize int, _ error) {
	frame, err := r.readHistoryFrame(ctx, slot, usesCache)
	if err == nil {
		record, err = repostate.DecodeRecord(frame, slot)
	}
	if err == nil && record.IsPlaceholder {
		record, err = nil, ErrPlaceholder
	}
	return record, len(frame), r.wrapSlotError(slot, err)
}

func (r *Reader) readFrame(ctx context.Context, slot uint64) ([]byte, error) {
	return r.store.Get(ctx, keys.GetSlotKey(r.name, slot), objstore.Range{})
}

func (r *Reader) wrapSlotError(slot uint64, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("read slot %d of %s: %w", slot, r.name, err)
}

// ReadRecords yields the records of firstSlot through lastSlot, which must
// exist, oldest first. It yields nothing if lastSlot is before firstSlot.
func (r *Reader) ReadRecords(ctx context.Context, firstSlot, lastSlot uint64) iter.Seq2[*repostate.Record, error] {
	return r.scanRecords(ctx, firstSlot, lastSlot, scanOptions{})
}

// ReadRecordsBackward is ReadRecords, newest first.
func (r *Reader) ReadRecordsBackward(ctx context.Context, firstSlot, lastSlot uint64) iter.Seq2[*repostate.Record, error] {
	return r.scanRecords(ctx, firstSlot, lastSlot, scanOptions{isBackward: true})
}

// ReadCachedRecords is ReadRecords, but sends no request for the newest slots that a sync has read.
func (r *Reader) ReadCachedRecords(ctx context.Context, firstSlot, lastSlot uint64) iter.Seq2[*repostate.Record, error] {
	return r.scanRecords(ctx, firstSlot, lastSlot, scanOptions{usesCache: true})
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
func (r *Reader) scanRecords(ctx context.Context, firstSlot, lastSlot uint64, options scanOptions) iter.Seq2[*repostate.Record, error] {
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
					record, frameSize, err := r.readSizedRecord(ctx, slot, options.usesCache)
					read <- result{record, frameSize, err}
				}()
			}
			if len(reads) == 0 {
				return
			}
			next := <-reads[0]
			readAhead = max(min(2*readAhead, maxConcurrentReads, maxReadAheadBytes/max(next.frameSize, 1)), 1)
			if reads = reads[1:]; !yield(next.record, r.classifyScanError(ctx, next.err)) || next.err != nil {
				return
			}
		}
	}
}

// LoadStateAt returns the state after slot, which must exist, with all its refs loaded. It
// starts from a checkpoint if one before slot remains, and from the first slot otherwise.
func (r *Reader) LoadStateAt(ctx context.Context, slot uint64) (*repostate.State, error) {
	return r.loadStateAt(ctx, slot, repostate.RefView.RequireAll)
}

// loadStateAt is LoadStateAt with the refs that read needs. It avoids the full checkpoints of lostSlots.
func (r *Reader) loadStateAt(ctx context.Context, slot uint64, read func(repostate.RefView), lostSlots ...uint64) (*repostate.State, error) {
	state, err := r.loadCheckpointBefore(ctx, slot, lostSlots)
	if err == nil {
		state, err = r.replayRecords(ctx, state, slot)
	}
	if err == nil {
		err = r.readStoredRefs(ctx, state, read)
	}
	if lost, isLost := errors.AsType[*lostTableError](err); isLost {
		return r.loadStateAt(ctx, slot, read, append(lostSlots, lost.slot)...)
	}
	return state, err
}

// loadCheckpointBefore returns the state of the newest usable checkpoint up to slot, or the state before the first slot.
func (r *Reader) loadCheckpointBefore(ctx context.Context, slot uint64, lostSlots []uint64) (*repostate.State, error) {
	listing, err := r.listLog(ctx)
	if err != nil {
		return nil, err
	}
	listing.checkpoints = slices.DeleteFunc(listing.checkpoints, func(name keys.Checkpoint) bool { return slices.Contains(lostSlots, name.Slot) })
	checkpoints, err := r.readCheckpoints(ctx, listing.chooseCheckpoints(0, slot))
	if err != nil && !errors.Is(err, errUnusableCheckpoint) {
		return nil, err
	}
	state := &repostate.State{}
	for _, checkpoint := range checkpoints {
		if checkpoint.CanApplyTo(state) {
			state = state.ApplyCheckpoint(checkpoint)
		}
	}
	return state, nil
}

func (r *Reader) replayRecords(ctx context.Context, state *repostate.State, lastSlot uint64) (*repostate.State, error) {
	for record, err := range r.ReadRecords(ctx, state.Slot+1, lastSlot) {
		if err == nil {
			err = r.readStoredRefs(ctx, state, func(refs repostate.RefView) { state = refs.Apply(record) })
		}
		if err != nil {
			return nil, err
		}
	}
	return state, nil
}
