package job

import (
	"context"
	"errors"
	"time"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// A writer's clock may have been behind, so no slot counts as older than a predecessor. See journal/bugs/slow-clock-ends-retention.md.

// adjacentSampleCount is the number of preceding slots that ReadSlotTime reads before it doubles their distance.
const adjacentSampleCount = 32

// VisitRetainedOperations visits the accepted operations in slots first through last that are younger than period, oldest first.
// recentSlot is that of the operation or, if its timestamp is too old, that of the last predecessor whose timestamp is not.
func (r *Run) VisitRetainedOperations(
	ctx context.Context, first, last uint64, period time.Duration, visit func(recentSlot uint64, operation *repostate.Operation),
) error {
	var predecessorSlot uint64 // A timestamp in the future applies only to its own slot.
	for slot := first; slot <= last && period > 0; {
		for record, err := range r.Repository.Log.History.ReadRecords(ctx, slot, last) {
			if slot++; errors.Is(err, repostate.ErrDamaged) && predecessorSlot == 0 && r.areSuccessorsExpired(ctx, slot-1, period) {
				break
			} else if err != nil {
				return err
			}
			recentSlot, now := predecessorSlot, r.Clock.ReadTime()
			if start := r.GetRetentionStart(record); !HasElapsed(period, start, now) {
				if recentSlot = record.Slot; start.Before(now.Add(DefaultGrace)) {
					predecessorSlot = record.Slot
				}
			}
			for _, decision := range record.Decisions {
				if recentSlot > 0 && decision.Verdict.IsAccepted() {
					visit(recentSlot, decision.Operation)
				}
			}
		}
	}
	return nil
}

// areSuccessorsExpired reports whether the slots that follow a damaged slot show it to be older than period.
func (r *Run) areSuccessorsExpired(ctx context.Context, damagedSlot uint64, period time.Duration) bool {
	if damagedSlot+oldRecordRunLength > r.GetState().Slot {
		return false
	}
	record, err := r.Repository.Log.History.ReadRecord(ctx, damagedSlot+oldRecordRunLength)
	return err == nil && HasElapsed(period, r.GetRetentionStart(record), r.Clock.ReadTime())
}

// GetRetentionStart returns the latest time at which record may have been written. It ignores a LatestTime that is over DefaultGrace in the future.
func (r *Run) GetRetentionStart(record *repostate.Record) time.Time {
	return record.GetLatestTime(r.Clock.ReadTime().Add(DefaultGrace))
}

// ReadSlotTime returns the time from which period counts for slot. If period has passed since timestamp, its writer's clock may have been
// behind, so the result is the latest time among it and a sample of its predecessors. It ignores lost and damaged slots, and times in the future.
func (r *Run) ReadSlotTime(ctx context.Context, slot uint64, timestamp repostate.Timestamp, period time.Duration) (time.Time, error) {
	latest, now := timestamp.ToTime(), r.Clock.ReadTime()
	if period == 0 || !HasElapsed(period, latest, now) {
		return latest, nil
	}
	sampledSlots := []uint64{slot}
	for distance := uint64(1); distance < slot; distance++ {
		if sampledSlots = append(sampledSlots, slot-distance); distance >= adjacentSampleCount {
			distance *= 2
		}
	}
	times, err := r.ReadRetentionStarts(ctx, sampledSlots)
	for _, sampled := range times {
		if sampled.After(latest) && sampled.Before(now.Add(DefaultGrace)) {
			latest = sampled
		}
	}
	return latest, err
}

// ReadRetentionStarts returns GetRetentionStart for each of slots, or the zero time for a lost or damaged one.
func (r *Run) ReadRetentionStarts(ctx context.Context, slots []uint64) ([]time.Time, error) {
	return MapConcurrently(ctx, r.CollectionConcurrency, slots, func(ctx context.Context, slot uint64) (time.Time, error) {
		record, err := r.Repository.Log.History.ReadRecord(ctx, slot)
		if errors.Is(err, repostate.ErrDamaged) || errors.Is(err, objstore.ErrNotFound) {
			return time.Time{}, nil
		} else if err != nil {
			return time.Time{}, err
		}
		return r.GetRetentionStart(record), nil
	})
}
