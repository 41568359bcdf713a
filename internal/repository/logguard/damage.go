package logguard

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"

	"golang.org/x/sync/singleflight"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/logruntime"
	"github.com/veltrane/packlog/internal/repository/logstore"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// A cold reader needs every slot after the newest checkpoint. So a push compares those slots with their cached
// frames, and a checkpoint covers a damaged one before the push is answered. See journal/bug-push-follows-undetected-slot-damage.md.

// maxComparisonAttemptCount keeps a slot that the store cannot read from delaying a push for the retry period.
const maxComparisonAttemptCount = 2

// maxBurstVerificationAge replaces logruntime.MaxProbeAge while a combiner is active. Checkpoints usually cover its own slots before that age.
const maxBurstVerificationAge = 4 * logruntime.MaxProbeAge

// damageTracker finds the damaged slots that a cold reader would need.
type damageTracker struct {
	log *guardedLog
	// calls merges concurrent comparisons of one slot, and the checkpoints that cover one.
	calls singleflight.Group

	mutex sync.Mutex
	// lastDamagedSlot is the newest applied slot that failed a comparison with its cached frame, or 0.
	lastDamagedSlot uint64
}

// getUnverifiedFrame returns the cached frame of slot, or nil if the store has shown all of it within logruntime.MaxProbeAge.
func (d *damageTracker) getUnverifiedFrame(slot uint64) []byte {
	if d.log.runtime.GetAge(d.log.store.Frames.GetVerificationTime(slot)) <= logruntime.MaxProbeAge {
		return nil
	}
	return d.log.store.Frames.GetFrame(slot)
}

// recordComparison takes the result of a comparison of slot with its cached frame.
func (d *damageTracker) recordComparison(ctx context.Context, slot uint64, isIntact bool, readErr error) {
	if !isIntact {
		if logger := d.log.runtime.Logger.With("repository", d.log.store.Name, "slot", slot); d.log.getProfile().MayReportCorruption(readErr) {
			logger.WarnContext(ctx, "the store failed the reads of a slot; if that recurs for this slot, run 'packlog verify'", "error", readErr)
		} else {
			logger.WarnContext(ctx, "a slot is damaged or missing; run 'packlog verify'")
		}
		d.markDamaged(slot)
	}
	d.log.store.Frames.MarkVerified(slot)
}

func (d *damageTracker) markDamaged(slot uint64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.lastDamagedSlot = max(d.lastDamagedSlot, slot)
}

// isAfterCheckpoint reports whether a cold reader probably needs slot.
func (d *damageTracker) isAfterCheckpoint(slot uint64) bool {
	return slot > d.log.expectedCheckpointSlot.Load()
}

// startSlotComparison reads the unverified slots after the newest checkpoint, except the
// last ones, which verifySlot reads for every push. The result is closed when those reads have ended.
func (d *damageTracker) startSlotComparison(hasCombiner bool) <-chan struct{} {
	lastSlot := d.log.state.Load().Slot
	var slots []uint64
	maxAge := logruntime.MaxProbeAge
	if hasCombiner {
		maxAge = maxBurstVerificationAge
	}
	for slot := max(lastSlot, MaxDetachedSlotCount) - MaxDetachedSlotCount; d.isAfterCheckpoint(slot) && slot+logstore.MaxReplayLength > lastSlot; slot-- {
		if d.log.store.Frames.GetFrame(slot) != nil && d.log.runtime.GetAge(d.log.store.Frames.GetVerificationTime(slot)) > maxAge {
			slots = append(slots, slot)
		}
	}
	done := make(chan struct{})
	if len(slots) == 0 || !d.log.mayLoseSlots() {
		close(done)
		return done
	}
	d.log.runtime.StartTask(func(ctx context.Context) {
		defer close(done)
		var reads sync.WaitGroup
		for _, slot := range slots {
			reads.Go(func() {
				_, _, _ = d.calls.Do(fmt.Sprint("compare ", slot), func() (any, error) { d.compareSlot(ctx, slot); return nil, nil })
			})
		}
		reads.Wait()
	})
	return done
}

// compareSlot counts a slot as damaged without proof, because that costs only a checkpoint.
func (d *damageTracker) compareSlot(ctx context.Context, slot uint64) {
	frame, attemptCount := d.getUnverifiedFrame(slot), 0
	if frame == nil {
		return
	}
	stored, err := d.log.store.Bucket.Get(objstore.WithRetryCondition(ctx, func(error) bool {
		attemptCount++
		return attemptCount < maxComparisonAttemptCount
	}), keys.GetSlotKey(d.log.store.Name, slot), objstore.Range{})
	isIntact := bytes.Equal(stored, frame)
	if err == nil && !isIntact {
		if _, err := repostate.DecodeRecord(stored, slot); err == nil { // A checkpoint would hide that valid record.
			d.log.isOutdated.Store(true)
			return
		}
	}
	if err == nil || errors.Is(err, objstore.ErrNotFound) || d.log.getProfile().MayReportCorruption(err) {
		d.recordComparison(ctx, slot, isIntact, err)
	}
}

// coverDamagedSlots calls writeCheckpoint if cold readers need a damaged slot.
func (d *damageTracker) coverDamagedSlots(writeCheckpoint func()) {
	d.mutex.Lock()
	slot := d.lastDamagedSlot
	d.mutex.Unlock()
	if slot > d.log.storedCheckpointSlot.Load() {
		_, _, _ = d.calls.Do(fmt.Sprint("cover ", slot), func() (any, error) { writeCheckpoint(); return nil, nil })
	}
}
