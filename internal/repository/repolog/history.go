package repolog

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"time"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// maxConcurrentReads bounds the slot reads of one scan.
const maxConcurrentReads = 32

// ReadRecord returns the record of slot, or objstore.ErrNotFound.
func (r *Reader) ReadRecord(ctx context.Context, slot uint64) (*repostate.Record, error) {
	sentAt := time.Now()
	data, err := r.store.Get(ctx, keys.GetSlotKey(r.name, slot), objstore.Range{})
	if err == nil || errors.Is(err, objstore.ErrNotFound) {
		r.client.roundTrip.observe(sentAt)
	}
	var record *repostate.Record
	if err == nil {
		record, err = repostate.DecodeRecord(data, slot)
	}
	if err != nil {
		return nil, fmt.Errorf("read slot %d of %s: %w", slot, r.name, err)
	}
	return record, nil
}

// ReadRecords yields the records of firstSlot through lastSlot, which must
// exist, oldest first. It yields nothing if lastSlot is before firstSlot.
func (r *Reader) ReadRecords(ctx context.Context, firstSlot, lastSlot uint64) iter.Seq2[*repostate.Record, error] {
	return r.scanRecords(ctx, firstSlot, lastSlot, false)
}

// ReadRecordsBackward is ReadRecords, newest first.
func (r *Reader) ReadRecordsBackward(ctx context.Context, firstSlot, lastSlot uint64) iter.Seq2[*repostate.Record, error] {
	return r.scanRecords(ctx, firstSlot, lastSlot, true)
}

// scanRecords doubles its read-ahead from one record to the next, so that a
// scan that stops early wastes few requests.
func (r *Reader) scanRecords(ctx context.Context, firstSlot, lastSlot uint64, isBackward bool) iter.Seq2[*repostate.Record, error] {
	type result struct {
		record *repostate.Record
		err    error
	}
	firstSlot = max(firstSlot, 1)
	return func(yield func(*repostate.Record, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		var reads []chan result
		startedCount := uint64(0)
		for readAhead := checkpointInterval; ; readAhead = min(2*readAhead, maxConcurrentReads) {
			for ; len(reads) < readAhead && firstSlot+startedCount <= lastSlot; startedCount++ {
				slot, read := firstSlot+startedCount, make(chan result, 1)
				if isBackward {
					slot = lastSlot - startedCount
				}
				reads = append(reads, read)
				go func() {
					record, err := r.ReadRecord(ctx, slot)
					read <- result{record, reportGap(err)}
				}()
			}
			if len(reads) == 0 {
				return
			}
			next := <-reads[0]
			if reads = reads[1:]; !yield(next.record, next.err) || next.err != nil {
				return
			}
		}
	}
}

// LoadStateAt returns the state after slot, which must exist. It starts from a
// checkpoint if one before slot remains, and from the first slot otherwise.
func (r *Reader) LoadStateAt(ctx context.Context, slot uint64) (*repostate.State, error) {
	listing, err := r.listLog(ctx)
	if err != nil {
		return nil, err
	}
	checkpoints, err := r.readCheckpoints(ctx, listing.chooseCheckpoints(0, slot))
	if err != nil && !errors.Is(err, errUnusableCheckpoint) {
		return nil, err
	}
	state := &repostate.State{}
	for _, checkpoint := range checkpoints {
		state = state.ApplyCheckpoint(checkpoint)
	}
	for record, err := range r.ReadRecords(ctx, state.Slot+1, slot) {
		if err != nil {
			return nil, err
		}
		state = state.Apply(record)
	}
	return state, nil
}
