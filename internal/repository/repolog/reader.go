package repolog

import (
	"cmp"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// Reader follows the log of one repository, and caches the state after the last slot that it has read. Each embedded type has one job.
type Reader struct {
	// These read stored objects, and never change the position.
	*logStore
	*derivedReader
	*checkpointReader
	*blockLoader
	*historyReader
	*stateLoader
	// These advance the position.
	*roundScheduler
	*syncPlanner
	*slotProber
	*refReader
	*poller

	guard    *rollbackGuard
	listener slotListener
	frames   frameCache
	tail     tailWriter
	// isOutdated is true once a Reset has replaced a state that was read, or the store has replaced an applied slot.
	isOutdated atomic.Bool
	// lastRestart is nil until recordPossibleRestart.
	lastRestart atomic.Pointer[possibleRestart]
	// unreadableSlots holds the slots for which tryReadSlotPrefix last returned an *unreadableError.
	unreadableSlots sync.Map
	// isSkippingToCheckpoint is true during the task of startCheckpointSkip.
	isSkippingToCheckpoint atomic.Bool
	// appliedCheckpointSlot is the slot of the last checkpoint that was applied.
	appliedCheckpointSlot atomic.Uint64
	// expectedCheckpointSlot is that of the checkpoint that was last listed as the newest, stored or due.
	expectedCheckpointSlot atomic.Uint64
	// storedCheckpointSlot is expectedCheckpointSlot without the checkpoints that are only due.
	storedCheckpointSlot atomic.Uint64
	// listedSlots is nil until the first listing.
	listedSlots atomic.Pointer[listedSlots]
	// absenceProof is nil until renewAbsenceProof has found a slot absent.
	absenceProof atomic.Pointer[absenceProof]
	// epoch is the current requestEpoch.
	epoch atomic.Uint64

	mutex    sync.Mutex
	position position
	// changed is closed and replaced when position changes.
	changed chan struct{}
	// unapplied holds the records that arrived before their predecessors.
	unapplied    map[uint64]receivedRecord
	recentPushes recentPushes
	anchors      anchorCache
	// recordsDuringReload holds the records that were applied while isReloading.
	recordsDuringReload []*repostate.Record
	isReloading         bool
}

// receivedRecord is a record with the epoch of the request that showed it in its slot, or 0.
type receivedRecord struct {
	record *repostate.Record
	epoch  requestEpoch
}

// slotListener is the writing side of a log, as its Reader sees it.
type slotListener interface {
	// handleRecord receives each applied record in order, under the Reader's mutex.
	// The Reader calls followUp, which may be nil, after it has released the mutex.
	handleRecord(previous *repostate.State, record *repostate.Record, state *repostate.State) (followUp func())
	// findLastRequiredSlot returns the last slot between state and target that
	// must be read and not skipped, or 0. It runs under the Reader's mutex.
	findLastRequiredSlot(state *repostate.State, target *repostate.Checkpoint) uint64
	// expectsSlotAfter is false if this process wrote the slot of state and has no more to write.
	expectsSlotAfter(state *repostate.State) bool
	// handleLongReplay receives a state that is maxReplayLength slots or more after the last checkpoint.
	handleLongReplay(state *repostate.State)
}

func newReader(client *Client, name reponame.Name, listener slotListener) *Reader {
	r := &Reader{
		logStore: &logStore{client: client, name: name}, guard: &rollbackGuard{}, listener: listener,
		position:  position{state: &repostate.State{}},
		changed:   make(chan struct{}),
		unapplied: map[uint64]receivedRecord{},
		anchors:   anchorCache{},
	}
	r.derivedReader = &derivedReader{logStore: r.logStore}
	r.checkpointReader, r.blockLoader = &checkpointReader{r.derivedReader}, &blockLoader{r.derivedReader}
	r.historyReader = &historyReader{logStore: r.logStore, frames: &r.frames, applied: r}
	r.stateLoader = &stateLoader{checkpoints: r.checkpointReader, history: r.historyReader, blocks: r.blockLoader}
	r.roundScheduler = &roundScheduler{runner: client, findHead: r.syncToHead, permits: make(chan struct{}, maxConcurrentRounds)}
	r.syncPlanner, r.slotProber, r.poller = &syncPlanner{r}, &slotProber{reader: r}, &poller{reader: r}
	r.refReader = &refReader{reader: r, reloadPermit: semaphore.NewWeighted(1)}
	r.tail.reader, r.store = r, r.guardStore(client.store)
	r.guard.confirmedCount.Store(client.interruptionCount.Load())
	return r
}

// position is how far a Reader has read the log at one instant, and what it knows about the head.
type position struct {
	state    *repostate.State
	evidence evidenceWindow
	// head is the newest slot that is known to exist. It is not before state.Slot.
	head uint64
	// freshAt is an instant at which no slot after head existed.
	freshAt time.Time
	// listedAt is when the last listing was sent that showed a slot. It may have omitted later ones.
	listedAt time.Time
	// firstAbsentSlot is the first slot that the Reader knew to be absent, or 0.
	firstAbsentSlot uint64
	// headAbsentAt is an instant at which head did not exist yet.
	headAbsentAt time.Time
	// writtenAt estimates, on the local clock, when state.Slot was written.
	writtenAt time.Time
	// slotInterval is the interval that the record of state.Slot states, if that was read.
	slotInterval time.Duration
	// lastDamagedSlot is the newest applied slot that failed a comparison with its cached frame, or 0.
	lastDamagedSlot uint64
	// pushReadAt is when a push last asked for a fresh state, and readAt when any other request did.
	readAt, pushReadAt time.Time
	// decisionCount counts the applied decisions, and decays exponentially with the time constant decisionCountPeriod.
	decisionCount float64
	// sharedAt is the time of the last applied slot for which isSharedLog was true.
	sharedAt time.Time
	// pushAt is when a request of a push last arrived.
	pushAt time.Time
	// uploadAt is the time of the last ExpectUpload, and creationAt that of the last Cursor.AssumeAbsence.
	uploadAt, creationAt time.Time
	// refListingAt is when a fetch or API read last asked for the refs.
	refListingAt time.Time
	// floorRaisedAt is when a state with a higher floor last replaced another state.
	floorRaisedAt time.Time
}

func (p *position) raiseHead(slot uint64) {
	if slot > p.head {
		p.head, p.headAbsentAt = slot, p.freshAt
	}
}

// hasRecentHead reports whether head was probably the newest slot within maxAge. A paced slot was that when it was written.
func (p *position) hasRecentHead(maxAge time.Duration) bool {
	return time.Since(p.freshAt) < maxAge || time.Since(p.listedAt) < maxAge || p.isPaced() && time.Since(p.writtenAt) < maxAge
}

// getLastContactTime returns an instant after which the store has answered a request on the log.
func (p *position) getLastContactTime() time.Time {
	if p.writtenAt.After(p.freshAt) {
		return p.writtenAt
	}
	return p.freshAt
}

// isCurrentSince reports whether state holds every slot that was created up to instant.
func (p *position) isCurrentSince(instant time.Time) bool {
	return p.head == p.state.Slot && p.freshAt.After(instant)
}

// getState returns the last applied state, which may be of any age.
func (r *Reader) getState() *repostate.State {
	current, _ := r.watchPosition()
	return current.state
}

// watchPosition returns the position, and a channel that is closed at the next change.
func (r *Reader) watchPosition() (position, <-chan struct{}) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.position, r.changed
}

// withPosition calls use with the position, which does not change meanwhile.
func (r *Reader) withPosition(use func(current position)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	use(r.position)
}

func (r *Reader) notifyLocked() {
	close(r.changed)
	r.changed = make(chan struct{})
}

// observeHead records that head exists, and that no later slot did at freshAt.
func (r *Reader) observeHead(head uint64, freshAt time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.position.raiseHead(head)
	if freshAt.After(r.position.freshAt) {
		r.position.freshAt, r.position.firstAbsentSlot = freshAt, cmp.Or(r.position.firstAbsentSlot, r.position.head+1)
	}
	if restart := r.lastRestart.Load(); restart != nil && !freshAt.Before(restart.recordedAt) {
		restart.firstAbsentSlot.CompareAndSwap(0, r.position.head+1)
	}
	r.notifyLocked()
}

// observeListedHead records a head that suffices for a validation and for the base of an upload, although no probe has proven it.
func (r *Reader) observeListedHead(head uint64, sentAt time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.position.raiseHead(head)
	r.position.listedAt = sentAt
}

// observeRead leaves the last read of a push out of readAt, because that push's upload probably follows.
func (r *Reader) observeRead() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	readAt := time.Now()
	if r.isUrgent(r.position) {
		readAt, r.position.pushReadAt = r.position.pushReadAt, readAt
	}
	if readAt.After(r.position.readAt) {
		r.position.readAt = readAt
	}
}

// ExpectPush makes the next syncs spend requests to save a round trip, because a push waits for them.
func (r *Reader) ExpectPush() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.position.pushAt = time.Now()
}

// ExpectRefListing makes the next sync of a quiet log confirm the last slot, because no later step of a fetch or API read does.
func (r *Reader) ExpectRefListing() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.position.refListingAt = time.Now()
}

// ExpectUpload starts a sync for the request with the pack, which waits for it only if the head is too old for a base.
func (r *Reader) ExpectUpload() {
	r.mutex.Lock()
	r.position.uploadAt = time.Now()
	r.mutex.Unlock()
	if current, _ := r.watchPosition(); !current.hasRecentHead(r.client.toDuration(maxBaseAge)) {
		r.ExpectPush()
	} else if current.isPaced() { // The log's rate has no room for a second probe per push.
		return
	}
	r.startBackgroundSync()
}

func (r *Reader) hasRecord(slot uint64) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slot <= r.position.state.Slot || r.unapplied[slot].record != nil
}

// publishRecord applies a record of the log as soon as its predecessors are applied.
func (r *Reader) publishRecord(record *repostate.Record, epoch requestEpoch) {
	r.mutex.Lock()
	if record.Slot > r.position.state.Slot {
		r.unapplied[record.Slot] = receivedRecord{record, epoch}
		r.position.raiseHead(record.Slot)
	}
	r.applyRecordsAndUnlock()
}

// publishFrame is publishRecord for the stored bytes of slot.
func (r *Reader) publishFrame(slot uint64, frame []byte, epoch requestEpoch) error {
	if r.hasRecord(slot) {
		return nil
	}
	record, err := repostate.DecodeRecord(frame, slot)
	if err == nil {
		r.frames.addFrame(slot, frame)
		r.publishRecord(record, epoch)
	}
	return err
}

// publishCheckpoint skips ahead to the last of checkpoints. If the skipped slots could hold
// a verdict that an announcement waits for, it instead returns the last such
// slot, which the caller must read before it tries again.
func (r *Reader) publishCheckpoint(checkpoints ...*repostate.Checkpoint) (lastRequiredSlot uint64) {
	r.mutex.Lock()
	defer r.applyRecordsAndUnlock()
	lastRequiredSlot = r.listener.findLastRequiredSlot(r.position.state, checkpoints[len(checkpoints)-1])
	for _, checkpoint := range checkpoints {
		switch {
		case lastRequiredSlot != 0 || checkpoint.Metadata.Slot <= r.position.state.Slot:
		case checkpoint.CanApplyTo(r.position.state):
			r.setStateLocked(r.position.state.ApplyCheckpoint(checkpoint), 0, 0)
			r.position.evidence[0].isFromCheckpoint = true
			r.appliedCheckpointSlot.Store(checkpoint.Metadata.Slot)
		default:
			lastRequiredSlot = checkpoint.Metadata.Slot
		}
	}
	maps.DeleteFunc(r.unapplied, func(slot uint64, _ receivedRecord) bool { return slot <= r.position.state.Slot })
	return lastRequiredSlot
}

// applyRecordsAndUnlock applies the records that follow the state without a
// gap, and runs the listener's follow-ups after it releases the mutex.
// It stops at a record that needs unloaded blocks, and returns them.
func (r *Reader) applyRecordsAndUnlock() (missing []*repostate.RefBlock) {
	var followUps []func()
	for {
		previous := r.position.state
		received := r.unapplied[previous.Slot+1]
		record := received.record
		if record == nil || !record.FollowsState(previous) {
			break
		}
		var state *repostate.State
		if state, missing = previous.TryApply(record); state == nil {
			break
		}
		delete(r.unapplied, record.Slot)
		if r.isReloading {
			r.recordsDuringReload = append(r.recordsDuringReload, record)
		}
		if isSharedLog(previous.Stamp, record) {
			r.position.sharedAt = record.Time.ToTime()
		}
		r.position.decisionCount = r.countDecisions(r.position, record)
		r.setStateLocked(state, time.Duration(record.IntervalMilliseconds)*time.Millisecond, received.epoch)
		r.recentPushes.addRecord(record, state.Refs.Len())
		r.tail.handleRecord(record)
		if followUp := r.listener.handleRecord(previous, record, state); followUp != nil {
			followUps = append(followUps, followUp)
		}
	}
	r.mutex.Unlock()
	for _, followUp := range followUps {
		followUp()
	}
	return missing
}

// setStateLocked advances the state. The slot's own timestamp is trusted only
// inside the bounds that the local clock gives, so that clock skew costs little.
func (r *Reader) setStateLocked(state *repostate.State, slotInterval time.Duration, epoch requestEpoch) {
	r.position.evidence.addSlot(state, epoch, r.startEpoch())
	r.position.raiseHead(state.Slot)
	if r.position.state.Slot > 0 && state.LastReset.Slot != r.position.state.LastReset.Slot && r.completedRoundNumber.Load() > 0 {
		r.isOutdated.Store(true)
	}
	r.anchors.addAnchor(state.GetPosition())
	if isCheckpointDue(state) {
		r.expectedCheckpointSlot.Store(state.Slot)
	}
	if r.position.state.Slot > 0 && state.Floor > r.position.state.Floor {
		r.position.floorRaisedAt = time.Now()
	}
	age := max(0, min(r.client.options.ReadWallClock().Sub(state.Time.ToTime()), time.Since(r.position.headAbsentAt)))
	r.position.state, r.position.writtenAt, r.position.slotInterval = state, time.Now().Add(-age), slotInterval
	r.notifyLocked()
}

// isPaced reports whether the last applied slot states an interval.
func (p *position) isPaced() bool { return p.slotInterval > 0 }
