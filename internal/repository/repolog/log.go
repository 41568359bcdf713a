package repolog

import (
	"context"
	"errors"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// ErrNoLog is for callers that need an existing log, and find none under a name.
var ErrNoLog = errors.New("repository does not exist")

// Log is one process's view of the log of one repository. It is safe for
// concurrent use, and runs no goroutine or timer while nothing waits on it.
// Several Logs for one repository behave like several processes.
type Log struct {
	client   *Client
	name     reponame.Name
	writerID uint64
	// reads merges concurrent reads of objects that are known to exist.
	reads singleflight.Group
	// syncPermits bounds the sync rounds in flight.
	syncPermits chan struct{}
	// proposedSlot is the last slot that this Log tried to create. Only its record shows who won.
	proposedSlot atomic.Uint64

	mutex sync.Mutex
	view  view
	// changed is closed and replaced when view or announcements change.
	changed chan struct{}
	// unapplied holds the records that arrived before their predecessors.
	unapplied     map[uint64]*repostate.Record
	announcements map[repostate.UploadID]*announcement
	recentPushes  recentPushes
	// nextRound is the sync round that has not sent a request yet, and runningRound the newest one in flight.
	nextRound        *syncRound
	runningRound     *syncRound
	lastRoundStartAt time.Time
	isCommitting     bool
	isCheckpointing  bool
}

// view is what a Log knows at one instant.
type view struct {
	state *repostate.State
	// head is the newest slot that is known to exist. It is not before state.Slot.
	head uint64
	// freshAt is an instant at which no slot after head existed.
	freshAt time.Time
	// headAbsentAt is an instant at which head did not exist yet.
	headAbsentAt time.Time
	// writtenAt estimates, on the local clock, when state.Slot was written.
	writtenAt time.Time
	// slotInterval is the interval that the record of state.Slot states, if that was read.
	slotInterval time.Duration
	// readAt is when a caller last asked for a fresh state.
	readAt time.Time
	// floorRaisedAt is when a state with a higher floor last replaced another state.
	floorRaisedAt time.Time
	// confirmedSlot is the last slot that checkForRollback found unchanged, and rollbackErr is set once it finds one lost.
	confirmedSlot uint64
	rollbackErr   error
}

func (v *view) raiseHead(slot uint64) {
	if slot > v.head {
		v.head, v.headAbsentAt = slot, v.freshAt
	}
}

// hasRecentHead reports whether head was the newest slot within maxAge. A paced slot was that when it was written.
func (v *view) hasRecentHead(maxAge time.Duration) bool {
	return time.Since(v.freshAt) < maxAge || v.isPaced() && time.Since(v.writtenAt) < maxAge
}

// hasForeignCombiner reports whether a combiner other than writerID wrote the last applied slot.
func (v *view) hasForeignCombiner(writerID uint64) bool {
	return v.state.Combining && v.state.WriterID != writerID
}

// Open returns a cold Log for the repository. It sends no request.
func (c *Client) Open(name reponame.Name) *Log {
	return &Log{
		client:        c,
		name:          name,
		writerID:      c.drawRandom(),
		syncPermits:   make(chan struct{}, maxConcurrentRounds),
		view:          view{state: &repostate.State{}},
		changed:       make(chan struct{}),
		unapplied:     map[uint64]*repostate.Record{},
		announcements: map[repostate.UploadID]*announcement{},
	}
}

// GetCachedState returns the last applied state, which may be of any age.
func (l *Log) GetCachedState() *repostate.State {
	current, _ := l.watchView()
	return current.state
}

// watchView returns the view, and a channel that is closed at the next change.
func (l *Log) watchView() (view, <-chan struct{}) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.view, l.changed
}

func (l *Log) notifyLocked() {
	close(l.changed)
	l.changed = make(chan struct{})
}

// observeHead records that head exists, and that no later slot did at freshAt.
func (l *Log) observeHead(head uint64, freshAt time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.view.raiseHead(head)
	if freshAt.After(l.view.freshAt) {
		l.view.freshAt = freshAt
	}
	l.notifyLocked()
}

func (l *Log) observeRead() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.view.readAt = time.Now()
}

func (l *Log) hasRecord(slot uint64) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slot <= l.view.state.Slot || l.unapplied[slot] != nil
}

// publishRecord applies a record of the log as soon as its predecessors are applied.
func (l *Log) publishRecord(record *repostate.Record) {
	l.mutex.Lock()
	if record.Slot > l.view.state.Slot {
		l.unapplied[record.Slot] = record
		l.view.raiseHead(record.Slot)
	}
	l.applyRecordsAndUnlock()
}

// publishCheckpoint skips ahead to the last of checkpoints. If the skipped slots could hold
// a verdict that an announcement waits for, it instead returns the last such
// slot, which the caller must read before it tries again.
func (l *Log) publishCheckpoint(checkpoints ...*repostate.Checkpoint) (lastRequiredSlot uint64) {
	target := checkpoints[len(checkpoints)-1]
	targetSlot := target.Metadata.Slot
	l.mutex.Lock()
	defer l.applyRecordsAndUnlock()
	for _, announced := range l.announcements {
		if ticket := announced.proposal.UploadWindow; max(ticket.Base, l.view.state.Slot) < targetSlot && !target.NeedsDecision(ticket) {
			lastRequiredSlot = max(lastRequiredSlot, min(ticket.Expiry, targetSlot))
		}
	}
	for _, checkpoint := range checkpoints {
		if lastRequiredSlot == 0 && checkpoint.Metadata.Slot > l.view.state.Slot {
			l.setStateLocked(l.view.state.ApplyCheckpoint(checkpoint), 0)
		}
	}
	maps.DeleteFunc(l.unapplied, func(slot uint64, _ *repostate.Record) bool { return slot <= l.view.state.Slot })
	return lastRequiredSlot
}

// applyRecordsAndUnlock applies the records that follow the state without a
// gap, and handles this Log's own among them after it releases the mutex.
func (l *Log) applyRecordsAndUnlock() {
	var followUps []func()
	for {
		previous := l.view.state
		record := l.unapplied[previous.Slot+1]
		if record == nil {
			break
		}
		delete(l.unapplied, record.Slot)
		state := previous.Apply(record)
		l.setStateLocked(state, time.Duration(record.IntervalMilliseconds)*time.Millisecond)
		l.recentPushes.addRecord(record)
		l.deliverVerdictsLocked(previous, record, state)
		if record.WriterID == l.writerID {
			followUps = append(followUps, func() { l.handleSlotWon(previous, record, state) })
		} else if onRaceLost := l.client.options.OnRaceLost; onRaceLost != nil && record.Slot == l.proposedSlot.Load() {
			followUps = append(followUps, onRaceLost)
		}
	}
	l.mutex.Unlock()
	for _, followUp := range followUps {
		followUp()
	}
}

// setStateLocked advances the state. The slot's own timestamp is trusted only
// inside the bounds that the local clock gives, so that clock skew costs little.
func (l *Log) setStateLocked(state *repostate.State, slotInterval time.Duration) {
	l.view.raiseHead(state.Slot)
	if l.view.state.Slot > 0 && state.Floor > l.view.state.Floor {
		l.view.floorRaisedAt = time.Now()
	}
	age := max(0, min(l.client.options.ReadWallClock().Sub(state.Time.ToTime()), time.Since(l.view.headAbsentAt)))
	l.view.state, l.view.writtenAt, l.view.slotInterval = state, time.Now().Add(-age), slotInterval
	l.notifyLocked()
}

func (l *Log) handleSlotWon(previous *repostate.State, record *repostate.Record, state *repostate.State) {
	if outdatesLatest(previous, state) {
		l.client.startTask(func(ctx context.Context) { l.logCheckpointError(ctx, state, l.writeLatest(ctx, state)) })
	}
	if state.Slot%checkpointInterval == 0 {
		l.startCheckpoint(state)
	}
	if onSlotWon := l.client.options.OnSlotWon; onSlotWon != nil {
		onSlotWon(l.name, record, state)
	}
}
