package repolog

import (
	"context"
	"time"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
)

// A slot has two independent times: the timestamp of its writer, and its modification time on the store's clock.
// A stalled request uses both to order the slots that its Log did not know at its arrival.

// arrivalOrderMargin covers the whole seconds of modification times. The store's clock alone then orders a slot, whatever the skew of its writer.
const arrivalOrderMargin = time.Second

// mayFollowArrival reports false if slot was known at the arrival, or if both of its times precede that by arrivalOrderMargin.
func (l *Log) mayFollowArrival(ctx context.Context, slot uint64, arrival arrival) (bool, error) {
	if slot <= arrival.knownHead {
		return false, nil
	}
	return l.isSlotAfter(ctx, slot, l.toWallTime(arrival.time).Add(-arrivalOrderMargin), l.getMinModificationTime(arrival))
}

// mayUndoRollback reports whether a request may have arrived before rollbackSlot, which undid an equal request of repeatedSlot (0 if there is none).
// The stalled request may be either copy, so repeatedSlot can precede the arrival by any time.
func (l *Log) mayUndoRollback(ctx context.Context, repeatedSlot, rollbackSlot uint64, arrival arrival) (bool, error) {
	if repeatedSlot == 0 || rollbackSlot <= arrival.knownHead {
		return false, nil
	}
	if repeatedSlot <= arrival.knownHead { // A deliberate repetition is likelier, so a clock must show the order.
		return l.followsArrival(ctx, rollbackSlot, arrival)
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

// followsArrival reports whether the store's clock places slot after the arrival or, within the uncertainty of that clock, its timestamp does.
func (l *Log) followsArrival(ctx context.Context, slot uint64, arrival arrival) (bool, error) {
	if slot <= arrival.knownHead {
		return false, nil
	}
	record, err := l.ReadRecord(ctx, slot)
	if err != nil {
		return false, reportGap(err)
	}
	modifiedAt, err := objstore.ReadModificationTime(ctx, l.store, keys.GetSlotKey(l.name, slot))
	if record.Time.ToTime().After(l.toWallTime(arrival.time)) {
		return modifiedAt.After(l.getMinModificationTime(arrival)), err
	}
	return modifiedAt.After(l.client.options.StoreClock.GetMaxStoreTime(arrival.time)), err
}

// getMinModificationTime returns a time before the modification time of every slot that follows the arrival.
func (l *Log) getMinModificationTime(arrival arrival) time.Time {
	// The earlier of two estimates holds even if the store's clock was stepped during the stall.
	minStoreTime := l.client.options.StoreClock.GetMinStoreTime(arrival.time)
	if arrival.minStoreTime.Before(minStoreTime) {
		minStoreTime = arrival.minStoreTime
	}
	return minStoreTime.Add(-arrivalOrderMargin)
}

func (l *Log) hasStoreClockSample() bool {
	return !l.client.options.StoreClock.GetMinStoreTime(time.Now()).IsZero()
}

// isLateAt reports whether the request counts as stalled at instant.
func (a arrival) isLateAt(instant time.Time) bool {
	return !a.pausedAt.IsZero() || instant.Sub(a.time) > maxFirstHeadDelay
}
