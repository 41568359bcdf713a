package logguard

import (
	"context"
	"slices"
	"time"

	"github.com/veltrane/packlog/internal/repository/logruntime"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// A store that loses acknowledged writes, or is restored from a backup, rolls the log back under
// a warm reader, which would then serve refs that the bucket lacks. Such a store has failed a request,
// or got none for longer than logruntime.MaxProbeAge. So the last slot that was applied before each interruption
// or gap of that length is suspect until it has been read again. See journal/lost-slots.md.

// maxTrustedUploadAge bounds, in both directions, the distance from the current time at which a timestamp
// shows that an upload follows a restart: the store's clock may have stepped back then.
const maxTrustedUploadAge = 5 * time.Second

// suspectSet holds the suspect slots of an evidenceTracker, whose mutex guards it.
type suspectSet struct {
	// slots loses an entry only by its confirmation.
	slots []*slotEvidence
	// lastSlot keeps a slot from being checked after every gap.
	lastSlot uint64
	// interruptionCount is the count at the last noticed interruption. unconfirmedEpoch starts then, and is 0 after a complete confirmation.
	interruptionCount uint64
	unconfirmedEpoch  Epoch
	lastRestart       possibleRestart
}

// possibleRestart is the end of a period in which the store may have restarted.
type possibleRestart struct {
	// storeTime is recordedAt on the store's clock.
	recordedAt, storeTime time.Time
	// firstAbsentSlot is the first slot that a later request showed to be absent, or 0.
	firstAbsentSlot uint64
}

func (r possibleRestart) precedesSlot(slot uint64) bool {
	return r.firstAbsentSlot > 0 && slot >= r.firstAbsentSlot
}

// addSlot ignores a nil evidence.
func (s *suspectSet) addSlot(evidence *slotEvidence, epoch Epoch) {
	if evidence == nil {
		return
	}
	evidence.suspectEpoch, s.lastSlot = epoch, max(s.lastSlot, evidence.slot)
	if !slices.Contains(s.slots, evidence) {
		s.slots = append(s.slots, evidence)
	}
}

func (t *evidenceTracker) recordRestartLocked() {
	t.suspects.lastRestart = possibleRestart{recordedAt: time.Now(), storeTime: t.log.runtime.ReadWallClock()}
}

// suspectAfterGap takes the slot that was the last one at lastContactAt, from which on the store has not answered. It may be nil.
func (t *evidenceTracker) suspectAfterGap(last *slotEvidence, lastContactAt time.Time) {
	if t.log.runtime.GetAge(lastContactAt) <= logruntime.MaxProbeAge {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.recordRestartLocked()
	if last != nil && last.slot > t.suspects.lastSlot {
		t.suspects.addSlot(last, t.log.startEpoch())
	}
}

// suspectAfterInterruption makes the last applied slot suspect, once for each count of interruptions.
func (t *evidenceTracker) suspectAfterInterruption() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if count := t.log.interruptions.count.Load(); count > t.suspects.interruptionCount {
		t.recordRestartLocked()
		t.suspects.interruptionCount = count
		if count > t.log.initialInterruptionCount {
			t.suspects.unconfirmedEpoch = t.log.startEpoch()
			t.suspects.addSlot(t.window[0], t.suspects.unconfirmedEpoch)
		}
	}
}

// clearSuspect takes a slot that the hash chain of a listed slot covers. That listing had epoch.
func (t *evidenceTracker) clearSuspect(slot uint64, epoch Epoch) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.suspects.slots = slices.DeleteFunc(t.suspects.slots, func(evidence *slotEvidence) bool { return evidence.slot == slot && evidence.suspectEpoch <= epoch })
}

// startSuspectCheck returns the reads of the suspect slots, and the suspectSet.unconfirmedEpoch that they cover.
func (t *evidenceTracker) startSuspectCheck() (evidenceReads, Epoch) {
	t.suspectAfterInterruption()
	t.mutex.Lock()
	suspects, epoch := &t.suspects, t.suspects.unconfirmedEpoch
	if last := t.window[0]; last != nil && last.suspectEpoch < epoch { // A reply from before the interruption may have been applied after it.
		suspects.addSlot(last, epoch)
	}
	suspects.slots = slices.DeleteFunc(suspects.slots, func(evidence *slotEvidence) bool { return t.isConfirmedLocked(evidence, evidence.suspectEpoch) })
	slots := slices.Clone(suspects.slots)
	t.mutex.Unlock()
	return t.startReads(slots, func(evidence *slotEvidence) Epoch { return evidence.suspectEpoch }), epoch
}

// confirmSuspects returns nil only if the store still has every suspect slot.
func (t *evidenceTracker) confirmSuspects(ctx context.Context) error {
	reads, epoch := t.startSuspectCheck()
	if err := reads.awaitAll(ctx); err != nil {
		return err
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.suspects.unconfirmedEpoch == epoch {
		t.suspects.unconfirmedEpoch = 0
	}
	return t.log.getError()
}

// followsLastRestart reports whether slot was written after the last possible restart.
func (t *evidenceTracker) followsLastRestart(slot uint64) bool {
	t.suspectAfterInterruption()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.suspects.lastRestart.precedesSlot(slot)
}

// mayPrecedeRestart allows for the whole seconds of listings. anchor may be nil. With Profile.MayLoseWrites, no timestamp replaces a later anchor.
func (t *evidenceTracker) mayPrecedeRestart(storedAt time.Time, anchor *repostate.Position) bool {
	t.mutex.Lock()
	restart := t.suspects.lastRestart
	t.mutex.Unlock()
	hasLaterAnchor := anchor != nil && restart.precedesSlot(anchor.Slot)
	isTimestampTrusted := !t.log.getProfile().MayLoseWrites && t.log.runtime.ReadWallClock().Sub(storedAt).Abs() <= maxTrustedUploadAge
	return !restart.recordedAt.IsZero() && (restart.storeTime.Sub(storedAt) >= time.Second || !isTimestampTrusted && !hasLaterAnchor)
}
