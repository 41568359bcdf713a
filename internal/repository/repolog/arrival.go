package repolog

import (
	"context"
	"time"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// A request that was cut off from the store cannot tell from the log whether a change preceded its
// arrival. It assumes so only if independent clocks agree. See journal/bug-own-branch-fails-after-stall.md.

const (
	// maxStoreTimeError covers the whole seconds of a store's timestamps, and the delay until a verdict is read.
	maxStoreTimeError = 3 * time.Second
	// maxInconclusiveCount bounds the uploads that only obtain a newer timestamp from the store.
	maxInconclusiveCount = 3
)

// arrivalOrder is the order of a change relative to the arrival of a request.
type arrivalOrder uint8

const (
	afterArrival arrivalOrder = iota
	beforeArrival
	inconclusiveOrder
)

// getArrivalTime returns the wall time at which the request arrived.
func (o *Observation) getArrivalTime() time.Time {
	return o.log.client.options.ReadWallClock().Add(-time.Since(o.startedAt))
}

// orderChange orders the change that has just caused the rejection in result. The instances' clocks
// are precise but may be skewed. The store's clock is coarse, but has no skew against itself.
func (o *Observation) orderChange(ctx context.Context, result Result) (arrivalOrder, error) {
	requestAge := time.Since(o.startedAt)
	record, err := o.log.ReadRecord(ctx, result.Verdict.ChangedSlot)
	if err != nil || record.Time >= repostate.NewTimestamp(o.getArrivalTime()) {
		return afterArrival, err
	}
	changedAt, err := o.log.readStoreTime(ctx, record.Slot)
	if err != nil {
		return afterArrival, err
	}
	rejectedAt, err := o.log.readStoreTime(ctx, result.Slot)
	if err != nil || requestAge > rejectedAt.Sub(changedAt)+max(maxStoreTimeError, o.log.client.toDuration(2)) {
		return inconclusiveOrder, err
	}
	return beforeArrival, nil
}

// readStoreTime returns when slot was created, on the store's clock.
func (r *Reader) readStoreTime(ctx context.Context, slot uint64) (time.Time, error) {
	page, err := r.store.List(ctx, objstore.ListQuery{Prefix: keys.GetSlotKey(r.name, slot), MaxKeys: 1})
	if err == nil && len(page.Objects) == 0 {
		err = objstore.ErrNotFound
	}
	if err != nil {
		return time.Time{}, r.wrapSlotError(slot, err)
	}
	return page.Objects[0].ModifiedAt, nil
}
