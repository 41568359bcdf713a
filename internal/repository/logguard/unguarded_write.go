package logguard

import (
	"bytes"
	"context"
	"errors"
	"time"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// CreateSlot is objstore.CreateOrCompare for a writer that appends frame to a log without a Guard. On a store
// that may overwrite slot, it first waits for the exclusive period of the previous slot, and proves that slot is absent.
func CreateSlot(ctx context.Context, store objstore.Store, name reponame.Name, slot uint64, frame []byte) (isStored bool, _ error) {
	key := keys.GetSlotKey(name, slot)
	if store.GetProfile().MayOverwrite {
		if err := awaitStoredPeriodEnd(ctx, store, name, slot-1); err != nil {
			return false, err
		}
		if stored, err := store.Get(ctx, key, objstore.Range{}); !errors.Is(err, objstore.ErrNotFound) {
			return err == nil && bytes.Equal(stored, frame), err
		}
	}
	return objstore.CreateOrCompare(ctx, store, key, frame)
}

// CreateFinalSlot is CreateSlot for a log that instances may write. It returns false if a racing write replaces record, which must be sealed as frame.
func CreateFinalSlot(ctx context.Context, store objstore.Store, name reponame.Name, record *repostate.SlotRecord, frame []byte) (isStored bool, _ error) {
	if isStored, err := CreateSlot(ctx, store, name, record.Slot, frame); err != nil || !isStored {
		return false, err
	}
	isReplaced, err := ReadBackSlot(ctx, store, name, record.Slot, record.Stamp)
	return err == nil && !isReplaced, err
}

// ReadBackSlot waits for the writes that may race with the slot with stamp, and reports whether it then holds
// another record. A writer without a Guard calls it for the last slot of its state, before it appends the next.
func ReadBackSlot(ctx context.Context, store objstore.Store, name reponame.Name, slot uint64, stamp repostate.Stamp) (isReplaced bool, _ error) {
	if !store.GetProfile().MayOverwrite || stamp.IsUncontested || slot == 0 {
		return false, nil
	}
	_, readBackDelay, err := readStoredRecord(ctx, store, name, slot)
	if err == nil && !ctxtime.Sleep(ctx, readBackDelay) {
		return false, context.Cause(ctx)
	}
	var record *repostate.SlotRecord
	if err == nil {
		record, _, err = readStoredRecord(ctx, store, name, slot)
	}
	if errors.Is(err, objstore.ErrNotFound) {
		return false, nil
	}
	return record != nil && record.Stamp != stamp, err
}

// awaitStoredPeriodEnd is periodTracker.awaitPeriodEnd for the stored slot. It assumes maxPeriod if that is damaged.
func awaitStoredPeriodEnd(ctx context.Context, store objstore.Store, name reponame.Name, slot uint64) error {
	if slot == 0 {
		return nil
	}
	record, readBackDelay, err := readStoredRecord(ctx, store, name, slot)
	if errors.Is(err, objstore.ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	period := maxPeriod
	if record != nil {
		period = record.GetExclusivePeriod()
	}
	if period > 0 && !ctxtime.Sleep(ctx, period+readBackDelay) {
		return context.Cause(ctx)
	}
	return nil
}

// readStoredRecord returns a nil record if slot is damaged. readBackDelay is guardedLog.getReadBackDelay for the latency of this read.
func readStoredRecord(ctx context.Context, store objstore.Store, name reponame.Name, slot uint64) (_ *repostate.SlotRecord, readBackDelay time.Duration, _ error) {
	sentAt := time.Now()
	frame, err := objstore.CorruptionCheck{Store: store}.TryGet(ctx, keys.GetSlotKey(name, slot), objstore.Range{})
	if err != nil && !errors.Is(err, objstore.ErrCorrupt) {
		return nil, 0, err
	}
	readBackDelay = readBackLatencyCount*min(time.Since(sentAt), maxPeriod) + readBackMargin
	if record, err := repostate.DecodeRecord(frame, slot); err == nil {
		return record, readBackDelay, nil
	}
	return nil, readBackDelay, nil
}
