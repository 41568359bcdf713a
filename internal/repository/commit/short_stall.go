package commit

import (
	"context"
	"slices"
	"time"

	"github.com/veltrane/packlog/internal/repository/repostate"
)

// The store's clock cannot order the slots of a stall that is too short to make a write late. So only the timestamps of their writers
// select the slots to doubt. Clocks that agree to within a round trip refuse no write that was sent after the change. See journal/bugs/early-rollback-is-undone.md.

// MinStallDuration is the delay between an arrival and its first head from which a write has stalled.
const MinStallDuration = 400 * time.Millisecond

// getStallEnd returns the timestamp at which the first head was read, or 0 if that was within MinStallDuration of the arrival.
func (w *Write) getStallEnd() repostate.Timestamp {
	precondition := w.request.Precondition
	if precondition.head == nil {
		return 0
	}
	readAt := precondition.head.getReadTime()
	if readAt.Sub(precondition.ArrivedAt) < MinStallDuration {
		return 0
	}
	return repostate.NewTimestamp(w.log.Runtime.ReadWallClock().Add(-time.Since(readAt)))
}

// isStampedDuringStall takes a slot up to the first head, and its timestamp or 0. One after the read of that head shows only a fast clock.
func (w *Write) isStampedDuringStall(ctx context.Context, slot uint64, timestamp repostate.Timestamp) (bool, error) {
	head, stallEnd := w.request.Precondition.head, w.getStallEnd()
	if stallEnd == 0 || slot <= head.knownSlot {
		return false, nil
	}
	if timestamp == 0 {
		record, err := w.log.History.ReadRecord(ctx, slot)
		if err != nil {
			return false, err
		}
		timestamp = record.Time
	}
	return head.arrivalTimestamp < timestamp && timestamp <= stallEnd, nil
}

// selectChangesDuringStall keeps the dependencies whose last change up to headSlot isStampedDuringStall.
func (w *Write) selectChangesDuringStall(ctx context.Context, dependencies []repostate.Dependency, headSlot uint64) (_ []repostate.Dependency, err error) {
	dependencies = slices.DeleteFunc(dependencies, func(dependency repostate.Dependency) bool {
		isSelected := false
		if err == nil && dependency.ChangedSlot <= headSlot { // The log rejects the write for a later one.
			isSelected, err = w.isStampedDuringStall(ctx, dependency.ChangedSlot, dependency.ChangedAt)
		}
		return !isSelected
	})
	return dependencies, err
}

// findSlotBeforeStall returns the last slot up to lastSlot for which isStampedDuringStall is false.
func (w *Write) findSlotBeforeStall(ctx context.Context, lastSlot uint64) (uint64, error) {
	for slot := lastSlot; ; slot-- {
		if isStamped, err := w.isStampedDuringStall(ctx, slot, 0); err != nil || !isStamped {
			return slot, err
		}
	}
}
