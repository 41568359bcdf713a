package logreader

import (
	"cmp"
	"maps"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/veltrane/packlog/internal/repository/logguard"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// A frame above maxConcurrentDecodeSize is decoded under appliedLog.mutex, which also holds back further
// probes. Otherwise each probe that is sent meanwhile would read and decode its own copy.
const maxConcurrentDecodeSize = 1 << 20

// appliedLog holds the position, and advances it by the records and checkpoints that are published to it. It sends no request.
type appliedLog struct {
	*dependencies
	// completedRoundNumber is 0 until a sync has succeeded. isReplaced is true once a Reset has then replaced the state.
	completedRoundNumber *atomic.Uint64
	isReplaced           atomic.Bool

	mutex   sync.Mutex
	current Position
	// changed is closed and replaced when the state or the head changes.
	changed chan struct{}
	// unapplied holds the records that arrived before their predecessors.
	unapplied map[uint64]receivedRecord
	// recordsDuringReload holds the records that were applied while isReloading.
	recordsDuringReload []*repostate.SlotRecord
	isReloading         bool
}

// receivedRecord is a record with the epoch of the request that showed it in its slot, or 0.
type receivedRecord struct {
	record *repostate.SlotRecord
	epoch  logguard.Epoch
}

// getState returns the last applied state, which may be of any age.
func (a *appliedLog) getState() *repostate.State {
	current, _ := a.watchPosition()
	return current.State
}

// watchPosition returns the position, and a channel that is closed at the next change.
func (a *appliedLog) watchPosition() (Position, <-chan struct{}) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.checks.HasFailed() { // A caller that needs a recent state then sends a request, which reports the failure.
		a.current.FreshAt, a.current.listedAt, a.current.WrittenAt = time.Time{}, time.Time{}, time.Time{}
	}
	return a.current, a.changed
}

// withPosition calls use with the position, which nothing else changes meanwhile.
func (a *appliedLog) withPosition(use func(*Position)) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	use(&a.current)
}

func (a *appliedLog) notifyLocked() {
	close(a.changed)
	a.changed = make(chan struct{})
}

// observeHead records that head exists, and that no later slot did at freshAt.
func (a *appliedLog) observeHead(head uint64, freshAt time.Time) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.current.raiseHead(head)
	if freshAt.After(a.current.FreshAt) {
		a.current.FreshAt, a.current.FirstAbsentSlot = freshAt, cmp.Or(a.current.FirstAbsentSlot, a.current.Head+1)
	}
	a.checks.HandleHead(a.current.Head, freshAt)
	a.notifyLocked()
}

// observeListedHead records a head that suffices for a validation and for the base of an upload, although no probe has proven it.
func (a *appliedLog) observeListedHead(head uint64, sentAt time.Time) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.current.raiseHead(head)
	a.current.listedAt = sentAt
}

func (a *appliedLog) hasRecord(slot uint64) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.hasRecordLocked(slot)
}

func (a *appliedLog) hasRecordLocked(slot uint64) bool {
	return slot <= a.current.State.Slot || a.unapplied[slot].record != nil
}

// publishRecord applies a record of the log as soon as its predecessors are applied.
func (a *appliedLog) publishRecord(record *repostate.SlotRecord, epoch logguard.Epoch) {
	a.mutex.Lock()
	a.addRecordLocked(record, epoch)
	a.applyRecordsAndUnlock()
}

func (a *appliedLog) addRecordLocked(record *repostate.SlotRecord, epoch logguard.Epoch) {
	if record.Slot > a.current.State.Slot {
		a.unapplied[record.Slot] = receivedRecord{record, epoch}
		a.current.raiseHead(record.Slot)
	}
}

// publishFrame is publishRecord for the stored bytes of slot.
func (a *appliedLog) publishFrame(slot uint64, frame []byte, epoch logguard.Epoch) error {
	if a.hasRecord(slot) {
		return nil
	}
	decodeRecord := sync.OnceValues(func() (*repostate.SlotRecord, error) { return repostate.DecodeRecord(frame, slot) })
	if len(frame) <= maxConcurrentDecodeSize {
		_, _ = decodeRecord()
	}
	a.mutex.Lock()
	defer a.applyRecordsAndUnlock()
	if a.hasRecordLocked(slot) {
		return nil
	}
	record, err := decodeRecord()
	if err == nil {
		a.store.Frames.AddFrame(slot, frame)
		a.addRecordLocked(record, epoch)
	}
	return err
}

// publishCheckpoint skips ahead to the last of checkpoints. If the skipped slots could hold
// a verdict that an upload waits for, it instead returns the last such
// slot, which the caller must read before it tries again.
func (a *appliedLog) publishCheckpoint(checkpoints ...*repostate.Checkpoint) (lastRequiredSlot uint64) {
	a.mutex.Lock()
	defer a.applyRecordsAndUnlock()
	lastRequiredSlot = a.listener.FindLastRequiredSlot(a.current.State, checkpoints[len(checkpoints)-1])
	for _, checkpoint := range checkpoints {
		switch {
		case lastRequiredSlot != 0 || checkpoint.Metadata.Slot <= a.current.State.Slot:
		case checkpoint.CanApplyTo(a.current.State):
			a.applyCheckpointLocked(checkpoint)
		default:
			lastRequiredSlot = checkpoint.Metadata.Slot
		}
	}
	return lastRequiredSlot
}

func (a *appliedLog) applyCheckpointLocked(checkpoint *repostate.Checkpoint) {
	a.setStateLocked(a.current.State.ApplyCheckpoint(checkpoint), 0)
	a.checks.HandleState(a.current.State, 0, true)
	maps.DeleteFunc(a.unapplied, func(slot uint64, _ receivedRecord) bool { return slot <= a.current.State.Slot })
}

// applyRecordsAndUnlock applies the records that follow the state without a
// gap, and runs the listener's follow-ups after it releases the mutex.
// It stops at a record that needs unloaded blocks.
func (a *appliedLog) applyRecordsAndUnlock() {
	var followUps []func()
	for {
		previous := a.current.State
		received := a.unapplied[previous.Slot+1]
		record := received.record
		if record == nil || !record.FollowsState(previous) {
			break
		}
		state := previous.TryApply(record)
		if state == nil {
			break
		}
		state = state.CollapseCohorts()
		delete(a.unapplied, record.Slot)
		if a.isReloading {
			a.recordsDuringReload = append(a.recordsDuringReload, record)
		}
		if IsSharedLog(previous.Stamp, record) {
			a.current.SharedAt = record.Time.ToTime()
		}
		a.current.decisionCount = a.countDecisions(a.current, record)
		a.setStateLocked(state, time.Duration(record.IntervalMilliseconds)*time.Millisecond)
		a.checks.HandleState(state, received.epoch, false)
		if followUp := a.listener.HandleRecord(previous, record, state); followUp != nil {
			followUps = append(followUps, followUp)
		}
	}
	a.mutex.Unlock()
	for _, followUp := range followUps {
		followUp()
	}
}

// setStateLocked advances the state. The slot's own timestamp is trusted only
// inside the bounds that the local clock gives, so that clock skew costs little.
func (a *appliedLog) setStateLocked(state *repostate.State, slotInterval time.Duration) {
	a.current.raiseHead(state.Slot)
	if a.current.State.Slot > 0 && state.LastReset.Slot != a.current.State.LastReset.Slot && a.completedRoundNumber.Load() > 0 {
		a.isReplaced.Store(true)
	}
	if a.current.State.Slot == 0 {
		a.current.LoadedAt = time.Now()
	}
	a.history.ObserveState(state)
	if a.current.State.Slot > 0 && state.Floor > a.current.State.Floor {
		a.current.floorRaisedAt = time.Now()
	}
	age := max(0, min(a.runtime.ReadWallClock().Sub(state.Time.ToTime()), time.Since(a.current.headAbsentAt)))
	a.current.State, a.current.WrittenAt, a.current.SlotInterval = state, time.Now().Add(-age), slotInterval
	a.notifyLocked()
}

// countDecisions returns the decisionCount after record, which follows the state of current.
func (a *appliedLog) countDecisions(current Position, record *repostate.SlotRecord) float64 {
	elapsed := a.runtime.ToRoundTrips(max(record.Time.ToTime().Sub(current.State.Time.ToTime()), 0))
	return current.decisionCount*math.Exp(-float64(elapsed/decisionCountPeriod)) + float64(len(record.Decisions))
}

// applyRecords returns the state, and the published records that directly follow it but need unloaded blocks.
func (a *appliedLog) applyRecords() (state *repostate.State, blocked []*repostate.SlotRecord) {
	a.mutex.Lock()
	a.applyRecordsAndUnlock()
	a.mutex.Lock()
	defer a.mutex.Unlock()
	state = a.current.State
	if next := a.unapplied[state.Slot+1].record; next == nil || !next.FollowsState(state) {
		return state, nil
	}
	for slot := state.Slot + 1; a.unapplied[slot].record != nil; slot++ {
		blocked = append(blocked, a.unapplied[slot].record)
	}
	return state, blocked
}

// getNextRecord returns the state, and the published record of the slot after it or nil.
func (a *appliedLog) getNextRecord() (*repostate.State, *repostate.SlotRecord) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.current.State, a.unapplied[a.current.State.Slot+1].record
}

// beginReload returns the state. If that uses the ref table of lostSlot, the caller must call endReload.
func (a *appliedLog) beginReload(lostSlot uint64) (_ *repostate.State, isReloading bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.isReloading = a.current.State.Refs.GetTableSlot() == lostSlot
	return a.current.State, a.isReloading
}

// endReload replaces the state of beginReload by its equal, unless that is nil or a checkpoint has skipped slots meanwhile.
func (a *appliedLog) endReload(state *repostate.State) {
	a.mutex.Lock()
	defer a.applyRecordsAndUnlock()
	records := a.recordsDuringReload
	a.isReloading, a.recordsDuringReload = false, nil
	for _, record := range records {
		if state == nil || record.Slot != state.Slot+1 {
			return
		}
		state = state.TryApply(record)
	}
	if state != nil && state.Slot == a.current.State.Slot && state.Stamp == a.current.State.Stamp {
		a.replaceStateLocked(state)
	}
}

// unloadBlocks does nothing while a record is unapplied, because that may be waiting for several blocks.
func (a *appliedLog) unloadBlocks() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if len(a.unapplied) == 0 {
		a.replaceStateLocked(a.current.State.CopyWithUnloadedBlocks())
	}
}

func (a *appliedLog) replaceStateLocked(equal *repostate.State) {
	a.current.State = equal
	a.checks.ReplaceState(equal)
}
