package repolog

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// A cold reader needs every slot after the newest checkpoint. So a push compares those slots with their cached
// frames, and a checkpoint covers a damaged one before the push is answered. See journal/bug-push-follows-undetected-slot-damage.md.

// maxComparisonAttemptCount keeps a slot that the store cannot read from delaying a push for the retry period.
const maxComparisonAttemptCount = 2

// maxBurstVerificationAge replaces maxProbeAge while a combiner is active. Checkpoints usually cover its own slots before that age.
const maxBurstVerificationAge = 4 * maxProbeAge

// getUnverifiedFrame returns the cached frame of slot, or nil if the store has shown all of it within maxProbeAge.
func (r *Reader) getUnverifiedFrame(slot uint64) []byte {
	if r.client.getAge(r.frames.getVerificationTime(slot)) <= maxProbeAge {
		return nil
	}
	return r.frames.getFrame(slot)
}

// recordComparison takes the result of a comparison of slot with its cached frame.
func (r *Reader) recordComparison(ctx context.Context, slot uint64, isIntact bool, readErr error) {
	if !isIntact {
		if logger := r.client.options.Logger.With("repository", r.name, "slot", slot); MayReportDamage(readErr) {
			logger.WarnContext(ctx, "the store failed the reads of a slot; if that recurs for this slot, run 'packlog verify'", "error", readErr)
		} else {
			logger.WarnContext(ctx, "a slot is damaged or missing; run 'packlog verify'")
		}
		r.markDamaged(slot)
	}
	r.frames.markVerified(slot)
}

func (r *Reader) markDamaged(slot uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.position.lastDamagedSlot = max(r.position.lastDamagedSlot, slot)
}

// observeCheckpoint takes the slot of the newest checkpoint that was listed or stored, or 0 if a listing has none.
func (r *Reader) observeCheckpoint(slot uint64) {
	r.expectedCheckpointSlot.Store(slot)
	r.storedCheckpointSlot.Store(slot)
}

// isAfterCheckpoint reports whether a cold reader probably needs slot.
func (r *Reader) isAfterCheckpoint(slot uint64) bool { return slot > r.expectedCheckpointSlot.Load() }

// startSlotComparison reads the unverified slots after the newest checkpoint, except the
// last ones, which confirmEvidence reads for every push. The result is closed when those reads have ended.
func (r *Reader) startSlotComparison() <-chan struct{} {
	current, _ := r.watchPosition()
	var slots []uint64
	maxAge := maxProbeAge
	if r.hasActiveCombiner(current) {
		maxAge = maxBurstVerificationAge
	}
	for slot := max(current.state.Slot, MaxDetachedSlotCount) - MaxDetachedSlotCount; r.isAfterCheckpoint(slot) && slot+maxReplayLength > current.state.Slot; slot-- {
		if r.frames.getFrame(slot) != nil && r.client.getAge(r.frames.getVerificationTime(slot)) > maxAge {
			slots = append(slots, slot)
		}
	}
	done := make(chan struct{})
	if len(slots) == 0 || !r.mayLoseSlots() {
		close(done)
		return done
	}
	r.client.startTask(func(ctx context.Context) {
		defer close(done)
		var reads sync.WaitGroup
		for _, slot := range slots {
			reads.Go(func() {
				_, _, _ = r.reads.Do(fmt.Sprint("compare ", slot), func() (any, error) { r.compareSlot(ctx, slot); return nil, nil })
			})
		}
		reads.Wait()
	})
	return done
}

// compareSlot counts a slot as damaged without proof, because that costs only a checkpoint.
func (r *Reader) compareSlot(ctx context.Context, slot uint64) {
	frame, attemptCount := r.getUnverifiedFrame(slot), 0
	if frame == nil {
		return
	}
	stored, err := r.store.Get(objstore.WithRetryCondition(ctx, func(error) bool {
		attemptCount++
		return attemptCount < maxComparisonAttemptCount
	}), keys.GetSlotKey(r.name, slot), objstore.Range{})
	isIntact := bytes.Equal(stored, frame)
	if err == nil && !isIntact {
		if _, err := repostate.DecodeRecord(stored, slot); err == nil { // A checkpoint would hide that valid record.
			r.isOutdated.Store(true)
			return
		}
	}
	if err == nil || errors.Is(err, objstore.ErrNotFound) || MayReportDamage(err) {
		r.recordComparison(ctx, slot, isIntact, err)
	}
}

// coverDamagedSlots waits for comparison, and writes a checkpoint of state if cold readers need a damaged slot. It logs a failure, because the verdict stands.
func (c *checkpointer) coverDamagedSlots(ctx context.Context, state *repostate.State, comparison <-chan struct{}) {
	select {
	case <-comparison:
	case <-ctx.Done():
		return
	}
	if current, _ := c.reader.watchPosition(); current.lastDamagedSlot > c.reader.storedCheckpointSlot.Load() {
		_, err, _ := c.reader.reads.Do(fmt.Sprint("cover ", current.lastDamagedSlot), func() (any, error) { return nil, c.writeCheckpoint(ctx, state, reasonReplay) })
		c.logCheckpointError(ctx, state, err)
	}
}
