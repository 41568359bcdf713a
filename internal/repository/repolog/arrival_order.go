package repolog

import (
	"context"
	"time"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
)

// A slot has two independent times: the timestamp of its writer, and its modification time on the store's clock.
// A stalled request uses both to order the slots that its Log did not know at its arrival.

// arrivalOrderMargin covers the whole seconds of modification times, and the lag of an instance that follows the store's Date header.
const arrivalOrderMargin = 3 * time.Second

// mayFollowArrival reports false if slot was known at the arrival, or if both of its times precede that by arrivalOrderMargin.
func (l *Log) mayFollowArrival(ctx context.Context, slot uint64, arrival arrival) (bool, error) {
	if slot <= arrival.knownHead {
		return false, nil
	}
	// The earlier of two estimates holds even if the store's clock was stepped during the stall.
	minStoreTime := l.client.options.StoreClock.GetMinStoreTime(arrival.time)
	if arrival.minStoreTime.Before(minStoreTime) {
		minStoreTime = arrival.minStoreTime
	}
	return l.isSlotAfter(ctx, slot, l.toWallTime(arrival.time).Add(-arrivalOrderMargin), minStoreTime.Add(-arrivalOrderMargin))
}

// mayUndoRollback reports whether a request may have arrived before rollbackSlot, which undid an equal request of repeatedSlot (0 if there is none).
// The stalled request may be either copy, so repeatedSlot can precede the arrival by any time.
func (l *Log) mayUndoRollback(ctx context.Context, repeatedSlot, rollbackSlot uint64, arrival arrival) (bool, error) {
	if repeatedSlot == 0 || rollbackSlot <= arrival.knownHead {
		return false, nil
	}
	if repeatedSlot <= arrival.knownHead { // A deliberate repetition is likelier, so the store's clock must prove the order.
		modifiedAt, err := objstore.ReadModificationTime(ctx, l.store, keys.GetSlotKey(l.name, rollbackSlot))
		return modifiedAt.After(l.client.options.StoreClock.GetMaxStoreTime(arrival.time)), err
	}
	if mayFollow, err := l.mayFollowArrival(ctx, rollbackSlot, arrival); err != nil || mayFollow {
		return mayFollow, err
	}
	return l.mayFollowArrival(ctx, repeatedSlot, arrival) // Its writer has another clock.
}

// isSlotAfter reports whether the timestamp of slot is after wallTime, or its modification time after storeTime.
func (l *Log) isSlotAfter(ctx context.Context, slot uint64, wallTime, storeTime time.Time) (bool, error) {
	record, err := l.ReadRecord(ctx, slot)
	if err != nil || record.Time.ToTime().After(wallTime) {
		return true, reportGap(err)
	}
	modifiedAt, err := objstore.ReadModificationTime(ctx, l.store, keys.GetSlotKey(l.name, slot))
	return modifiedAt.After(storeTime), err
}

// checkPrecedesArrival returns ErrUnorderedChange if slot may follow the arrival.
func (l *Log) checkPrecedesArrival(ctx context.Context, slot uint64, arrival arrival) error {
	mayFollow, err := l.mayFollowArrival(ctx, slot, arrival)
	if err == nil && mayFollow {
		return ErrUnorderedChange
	}
	return err
}
