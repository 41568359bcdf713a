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

// awaitStoredPeriodEnd is periodTracker.awaitPeriodEnd for the stored slot. It assumes maxAssumedPeriod if that is damaged.
func awaitStoredPeriodEnd(ctx context.Context, store objstore.Store, name reponame.Name, slot uint64) error {
	const maxAssumedPeriod = 2 * time.Second
	if slot == 0 {
		return nil
	}
	sentAt, period := time.Now(), maxAssumedPeriod
	frame, err := objstore.CorruptionCheck{Store: store}.TryGet(ctx, keys.GetSlotKey(name, slot), objstore.Range{})
	if errors.Is(err, objstore.ErrNotFound) {
		return nil
	} else if err != nil && !errors.Is(err, objstore.ErrCorrupt) {
		return err
	}
	latency := min(time.Since(sentAt), maxAssumedPeriod)
	if record, err := repostate.DecodeRecord(frame, slot); err == nil {
		period = record.GetExclusivePeriod()
	}
	if period > 0 && !ctxtime.Sleep(ctx, period+readBackLatencyCount*latency+readBackMargin) {
		return context.Cause(ctx)
	}
	return nil
}
