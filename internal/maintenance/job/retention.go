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

// AreSuccessorsExpired reports whether the slots that follow a damaged slot show it to be older than period.
func (r *Run) AreSuccessorsExpired(ctx context.Context, damagedSlot uint64, period time.Duration) bool {
	if damagedSlot+oldRecordRunLength > r.GetCollapsedState().Slot {
		return false
	}
	record, err := r.Repository.Log.History.ReadRecord(ctx, damagedSlot+oldRecordRunLength)
	return err == nil && HasElapsed(period, r.GetRetentionStart(record), r.Clock.ReadTime())
}

// GetRetentionStart returns the latest time at which record may have been written. It ignores a LatestTime that is over DefaultGrace in the future.
func (r *Run) GetRetentionStart(record *repostate.SlotRecord) time.Time {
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
