package logreader

import (
	"cmp"
	"context"
	"errors"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/logstore"
)

// serverErrorsPerCheckpointSkip is the number of failed attempts of a slot's read after which a checkpoint is tried instead.
const serverErrorsPerCheckpointSkip = 4

// slotFetcher reads the slots and checkpoints after the applied state, and publishes them.
type slotFetcher struct {
	*dependencies
	applied  *appliedLog
	activity *Activity
	applier  *recordApplier
	reads    singleflight.Group
	// isSkippingToCheckpoint is true during the task of startCheckpointSkip.
	isSkippingToCheckpoint atomic.Bool
}

// probeSlots reads the next count slots at once and applies those that exist.
// It returns as soon as the first absent one is known. The first sharedCount
// slots are expected to exist, so their reads join those in flight. If none exists, it waits for awaitConfirmation, which may be nil.
func (f *slotFetcher) probeSlots(ctx context.Context, count, sharedCount int, awaitConfirmation func(context.Context) error) (reachedHead bool, err error) {
	known, _ := f.applied.watchPosition()
	firstSlot, sentAt := known.State.Slot+1, time.Now()
	absentSlot, err := f.findAbsentSlot(ctx, firstSlot, count, sharedCount)
	if err == nil && absentSlot == firstSlot && awaitConfirmation != nil {
		err = awaitConfirmation(ctx)
	}
	if err != nil || absentSlot == 0 {
		return false, err
	}
	f.applied.observeHead(absentSlot-1, sentAt)
	return true, nil
}

// findAbsentSlot reads count slots from firstSlot on at once, and returns the first absent one, or 0.
func (f *slotFetcher) findAbsentSlot(ctx context.Context, firstSlot uint64, count, sharedCount int) (absentSlot uint64, err error) {
	known, _ := f.applied.watchPosition()
	results := make([]chan error, count)
	for index := range results {
		results[index] = make(chan error, 1)
		fetch := f.fetchSlot
		if index < sharedCount {
			fetch = f.fetchExpectedSlot
		}
		f.runtime.StartTask(func(ctx context.Context) { results[index] <- fetch(ctx, firstSlot+uint64(index)) })
	}
	for index, result := range results {
		select {
		case err = <-result:
		case <-ctx.Done():
			err = context.Cause(ctx)
		}
		if slot := firstSlot + uint64(index); errors.Is(err, objstore.ErrNotFound) && slot > known.Head {
			return slot, nil
		} else if err != nil {
			return 0, logstore.ReportGap(err)
		}
	}
	return 0, nil
}

// awaitSlotRead returns the result of a read, or nil as soon as another one has supplied slot.
func (f *slotFetcher) awaitSlotRead(ctx context.Context, slot uint64, result <-chan error) error {
	for {
		current, changed := f.applied.watchPosition()
		if current.State.Slot >= slot {
			return nil
		}
		select {
		case err := <-result:
			return err
		case <-changed:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// fetchExpectedSlot is fetchSlot, but joins a read in flight. That read may predate the
// slot, so only the next one, which is sent after this call, proves absence.
func (f *slotFetcher) fetchExpectedSlot(ctx context.Context, slot uint64) error {
	key, isOwnRead := "expected "+strconv.FormatUint(slot, 10), false
	readSlot := func() (any, error) {
		isOwnRead = true
		return nil, f.requestSlot(f.runtime.GetContext(), slot)
	}
	_, err, _ := f.reads.Do(key, readSlot)
	if err != nil && !isOwnRead && ctx.Err() == nil {
		_, err, _ = f.reads.Do(key, readSlot)
	}
	return cmp.Or(context.Cause(ctx), err)
}

// fetchSlot publishes the record of slot, or returns objstore.ErrNotFound.
func (f *slotFetcher) fetchSlot(ctx context.Context, slot uint64) error {
	if f.activity.isOverdue(slot) || f.activity.isThrottled() {
		return f.fetchExpectedSlot(ctx, slot)
	}
	return f.requestSlot(ctx, slot)
}

// requestSlot is fetchSlot with a request of its own.
func (f *slotFetcher) requestSlot(ctx context.Context, slot uint64) error {
	if f.applied.hasRecord(slot) {
		return f.applier.applyBlockedRecords(ctx)
	}
	epoch, endRequest := f.checks.StartRequest()
	frame, err := f.probeFrame(ctx, slot)
	endRequest()
	if err == nil {
		err = f.applied.publishFrame(slot, frame, epoch)
	}
	if err != nil {
		return f.store.WrapSlotError(slot, err)
	}
	return f.applier.applyBlockedRecords(ctx)
}

// fetchExistingSlots publishes the slots firstSlot through lastSlot.
func (f *slotFetcher) fetchExistingSlots(ctx context.Context, firstSlot, lastSlot uint64) error {
	if firstSlot > lastSlot {
		return nil
	}
	result := make(chan error, 1)
	f.runtime.StartTask(func(context.Context) { result <- f.readExistingSlots(ctx, firstSlot, lastSlot) })
	return f.awaitSlotRead(ctx, lastSlot, result)
}

func (f *slotFetcher) readExistingSlots(ctx context.Context, firstSlot, lastSlot uint64) error {
	var group errgroup.Group
	group.SetLimit(logstore.MaxConcurrentReads)
	failed, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	for slot := firstSlot; slot <= lastSlot && failed.Err() == nil; slot++ {
		group.Go(func() error {
			if err := f.fetchExpectedSlot(ctx, slot); err != nil {
				fail(logstore.ReportGap(err))
			}
			return nil
		})
	}
	_ = group.Wait() // Errors arrive through fail, which leaves shared reads running.
	return context.Cause(failed)
}

// probeFrame is ReadFrame, but returns no frame instead of retrying once another read or a checkpoint has supplied slot.
func (f *slotFetcher) probeFrame(ctx context.Context, slot uint64) ([]byte, error) {
	if current, _ := f.applied.watchPosition(); current.IsPaced() && f.activity.isRateLimited() {
		ctx = objstore.DisableHedging(ctx)
	}
	f.activity.probeCount.Add(1)
	serverErrorCount := 0
	frame, err := f.store.ReadFrame(objstore.WithRetryCondition(ctx, func(err error) bool {
		if errors.Is(err, objstore.ErrThrottled) {
			f.activity.observeThrottling()
		}
		if f.store.Bucket.GetProfile().MayReportCorruption(err) {
			if serverErrorCount++; serverErrorCount%serverErrorsPerCheckpointSkip == 0 {
				f.startCheckpointSkip()
			}
		}
		return !f.applied.hasRecord(slot)
	}), slot)
	if errors.Is(err, objstore.ErrTransient) && f.applied.hasRecord(slot) {
		return nil, nil
	}
	return frame, err
}

// checkHeadNotLost follows the absence of a slot up to the known head.
func (f *slotFetcher) checkHeadNotLost(ctx context.Context) error {
	known, _ := f.applied.watchPosition()
	return f.checks.CheckHeadNotLost(ctx, known.State.Slot, known.Head)
}
