package logguard

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/logruntime"
	"github.com/veltrane/packlog/internal/repository/logstore"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// A cold reader needs every slot after the newest checkpoint. So a push compares those slots with their
// hashes, and a checkpoint covers a damaged one before the push is answered. See journal/bugs/push-follows-undetected-slot-damage.md.

// maxComparisonAttemptCount keeps a slot that the store cannot read from delaying a push for the retry period.
const maxComparisonAttemptCount = 2

// maxBurstVerificationAge replaces logruntime.MaxProbeAge while a combiner is active. Checkpoints usually cover its own slots before that age.
const maxBurstVerificationAge = 4 * logruntime.MaxProbeAge

// maxComparedSize keeps each push after a fork from downloading all its refs. It does not apply with Profile.MayLoseWrites.
const maxComparedSize = 1 << 20

// damageTracker finds the damaged slots that a cold reader would need.
type damageTracker struct {
	log *guardedLog
	// calls merges concurrent comparisons of one slot, and the checkpoints that cover one.
	calls singleflight.Group

	mutex sync.Mutex
	// lastDamagedSlot is the newest applied slot that failed a comparison, or 0.
	lastDamagedSlot uint64
	// verifiedAt holds when each of the last logstore.MaxReplayLength slots was applied or compared. It lacks those above maxComparedSize once they were read.
	verifiedAt map[uint64]time.Time
}

// addSlot takes each slot whose record is applied.
func (d *damageTracker) addSlot(slot uint64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.verifiedAt[slot] = time.Now()
	maps.DeleteFunc(d.verifiedAt, func(other uint64, _ time.Time) bool { return other+logstore.MaxReplayLength <= slot })
}

// needsComparison reports whether the store last showed all of slot over maxAge ago.
func (d *damageTracker) needsComparison(slot uint64, maxAge logruntime.RoundTrips) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	verifiedAt, isKnown := d.verifiedAt[slot]
	return isKnown && d.isAfterCheckpoint(slot) && d.log.runtime.GetAge(verifiedAt) > maxAge
}

// recordComparison takes the result of a comparison of slot.
func (d *damageTracker) recordComparison(ctx context.Context, slot uint64, isIntact bool, readErr error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if !isIntact {
		if logger := d.log.runtime.Logger.With("repository", d.log.store.Name, "slot", slot); d.log.getProfile().MayReportCorruption(readErr) {
			logger.WarnContext(ctx, "the store failed the reads of a slot; if that recurs for this slot, run 'packlog verify'", "error", readErr)
		} else {
			logger.WarnContext(ctx, "a slot is damaged or missing; run 'packlog verify'")
		}
		d.lastDamagedSlot = max(d.lastDamagedSlot, slot)
	}
	d.verifiedAt[slot] = time.Now()
}

// isAfterCheckpoint reports whether a cold reader probably needs slot.
func (d *damageTracker) isAfterCheckpoint(slot uint64) bool {
	return slot > d.log.expectedCheckpointSlot.Load()
}

// startSlotComparison reads the unverified slots after the newest checkpoint, except the
// last cached ones, which verifySlot reads for every push. The result is closed when those reads have ended.
func (d *damageTracker) startSlotComparison(hasCombiner bool) <-chan struct{} {
	lastSlot := d.log.state.Load().Slot
	var slots []uint64
	maxAge := logruntime.MaxProbeAge
	if hasCombiner {
		maxAge = maxBurstVerificationAge
	}
	for slot := lastSlot; slot > 0 && slot+logstore.MaxReplayLength > lastSlot; slot-- {
		isSkipped := slot+MaxDetachedSlotCount > lastSlot && d.log.store.Frames.GetFrame(slot) != nil
		if !isSkipped && d.needsComparison(slot, maxAge) {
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
	anchor, isKnown := d.log.history.FindAnchor(slot)
	if !isKnown || !d.needsComparison(slot, logruntime.MaxProbeAge) {
		return
	}
	attemptCount, byteRange := 0, objstore.Range{Length: maxComparedSize + 1}
	if d.log.getProfile().MayLoseWrites {
		byteRange = objstore.Range{}
	}
	stored, err := d.log.store.Bucket.Get(objstore.WithRetryCondition(ctx, func(error) bool {
		attemptCount++
		return attemptCount < maxComparisonAttemptCount
	}), keys.GetSlotKey(d.log.store.Name, slot), byteRange)
	if byteRange.Length > 0 && len(stored) > maxComparedSize && d.log.store.Frames.GetFrame(slot) == nil {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		delete(d.verifiedAt, slot)
		return
	}
	record, decodeErr := repostate.DecodeRecord(stored, slot)
	if decodeErr == nil && record.GetPosition() != anchor { // A checkpoint would hide that valid record.
		d.log.isOutdated.Store(true)
	} else if err == nil || errors.Is(err, objstore.ErrNotFound) || d.log.getProfile().MayReportCorruption(err) {
		d.recordComparison(ctx, slot, decodeErr == nil, err)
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
