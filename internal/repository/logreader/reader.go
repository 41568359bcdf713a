// Package logreader keeps the state of a log up to date. Each part uses only those below it:
//
//	Cursor, Refs, Poller, Prober  what requests and the writer call
//	roundScheduler                lets concurrent callers share a sync
//	syncer, listingSync           find the head, by probes or by a listing and the tail
//	slotFetcher                   reads slots and checkpoints
//	recordApplier, Activity       load what a record needs; estimate the log's rate
//	appliedLog                    applies records in order
package logreader

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/process/trace"
	"github.com/veltrane/packlog/internal/repository/logguard"
	"github.com/veltrane/packlog/internal/repository/logruntime"
	"github.com/veltrane/packlog/internal/repository/logstore"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// pollInterval is the delay of PollState.
const pollInterval logruntime.RoundTrips = 2

// Listener is the writing side of a log, as its Reader sees it.
type Listener interface {
	// HandleRecord receives each applied record in order, under the Reader's mutex.
	// The Reader calls followUp, which may be nil, after it has released the mutex.
	HandleRecord(previous *repostate.State, record *repostate.SlotRecord, state *repostate.State) (followUp func())
	// FindLastRequiredSlot returns the last slot between state and target that
	// must be read and not skipped, or 0. It runs under the Reader's mutex.
	FindLastRequiredSlot(state *repostate.State, target *repostate.Checkpoint) uint64
	// HandleSkippedRecord receives, in order, each required record that the applied checkpoint of state covers. It runs under the Reader's mutex.
	HandleSkippedRecord(record *repostate.SlotRecord, state *repostate.State)
	// ExpectsSlotAfter is false if this process wrote the slot of state and has no more to write.
	ExpectsSlotAfter(state *repostate.State) bool
	// HandleLongReplay receives a state that is logstore.MaxReplayLength slots or more after the last checkpoint.
	HandleLongReplay(state *repostate.State)
	// NeedsRecords reports whether the records of a short gap are worth more than the reads that a checkpoint saves.
	NeedsRecords() bool
}

// Client holds what the Readers of one process share.
type Client struct {
	Runtime *logruntime.Runtime
	// hasDigestETags is true once a listed ETag was the MD5 digest of a slot.
	hasDigestETags atomic.Bool
}

// dependencies holds what every part of a Reader uses. It has no methods.
type dependencies struct {
	runtime        *logruntime.Runtime
	store          *logstore.Store
	history        *logstore.History
	checks         *logguard.ReadChecks
	listener       Listener
	hasDigestETags *atomic.Bool
}

// Reader follows the log of one repository, and caches the state after the last slot that it has read. It is safe for concurrent use.
type Reader struct {
	*dependencies
	applied  *appliedLog
	activity *Activity
	applier  *recordApplier
	fetcher  *slotFetcher
	rounds   *roundScheduler
}

// NewReader returns a cold Reader of the log of guard, and its Activity.
func (c *Client) NewReader(guard *logguard.Guard, listener Listener) (*Reader, *Activity) {
	shared := &dependencies{c.Runtime, guard.Store, guard.History, guard.Reads, listener, &c.hasDigestETags}
	applied := &appliedLog{dependencies: shared, current: Position{State: &repostate.State{}}, changed: make(chan struct{}), unapplied: map[uint64]receivedRecord{}}
	activity := &Activity{dependencies: shared, applied: applied}
	applier := &recordApplier{dependencies: shared, applied: applied, reloadPermit: semaphore.NewWeighted(1)}
	fetcher := &slotFetcher{dependencies: shared, applied: applied, activity: activity, applier: applier}
	syncer := &syncer{dependencies: shared, applied: applied, activity: activity, applier: applier, fetcher: fetcher}
	rounds := &roundScheduler{runtime: c.Runtime, findHead: syncer.syncToHead, getInterval: activity.getRoundInterval, permits: make(chan struct{}, maxConcurrentRounds)}
	applied.completedRoundNumber = &rounds.completedRoundNumber
	return &Reader{shared, applied, activity, applier, fetcher, rounds}, activity
}

// GetState returns the last applied state, which may be of any age.
func (r *Reader) GetState() *repostate.State { return r.applied.getState() }

// WatchPosition returns the Position, and a channel that is closed at its next change.
func (r *Reader) WatchPosition() (Position, <-chan struct{}) { return r.applied.watchPosition() }

// IsReplaced reports whether a Reset has replaced a state that was read.
func (r *Reader) IsReplaced() bool { return r.applied.isReplaced.Load() }

// IsLoading reports whether a sync is in flight, and the Reader has no state yet.
func (r *Reader) IsLoading() bool {
	return r.applied.getState().Slot == 0 && r.rounds.isFirstRoundPending()
}

// StartSync starts a sync whose first request follows the call, and does not wait for it.
func (r *Reader) StartSync() { r.rounds.scheduleRound() }

// ExpectUpload starts a sync for the request with the pack, which waits for it only if the head is too old for a base.
func (r *Reader) ExpectUpload() {
	if current, _ := r.applied.watchPosition(); !current.hasRecentHead(r.runtime.ToDuration(logruntime.MaxBaseAge)) {
		r.activity.ExpectPush()
	} else if !r.activity.needsSyncForUpload(current) {
		return
	}
	r.rounds.startBackgroundSync()
}

// ReadNewerSlots waits for a sync round, which may have begun before the call.
func (r *Reader) ReadNewerSlots(ctx context.Context) error {
	_, err := r.awaitRound(ctx, r.rounds.joinAnyRound())
	return err
}

// ReadRecentHead returns a slot that exists and was the newest moments ago. On
// a stale Reader it returns with the listing, a round trip before the state is there.
func (r *Reader) ReadRecentHead(ctx context.Context) (uint64, error) {
	current, err := r.waitForPosition(ctx, func(current Position) bool {
		return current.hasRecentHead(r.runtime.ToDuration(current.getMaxBaseAge())) || current.Head == 0 && r.runtime.GetAge(current.creationAt) < 1
	})
	return current.Head, err
}

// PollState waits for pollInterval, and returns the state after a sync that concurrent callers share.
func (r *Reader) PollState(ctx context.Context) (*repostate.State, error) {
	startedAt := time.Now()
	ctxtime.Sleep(ctx, r.runtime.ToDuration(pollInterval))
	current, err := r.waitForPosition(ctx, func(current Position) bool { return current.isCurrentSince(startedAt) })
	return current.State, cmp.Or(err, context.Cause(ctx))
}

func (r *Reader) awaitRound(ctx context.Context, round *syncRound) (*repostate.State, error) {
	select {
	case <-round.done:
		return r.applied.getState(), round.err
	case <-ctx.Done():
		return r.applied.getState(), context.Cause(ctx)
	}
}

// waitForPosition returns the first position that isSufficient accepts, or the position after one sync round.
func (r *Reader) waitForPosition(ctx context.Context, isSufficient func(Position) bool) (Position, error) {
	var round *syncRound
	for {
		current, changed := r.applied.watchPosition()
		if isSufficient(current) {
			return current, nil
		}
		if round == nil {
			round = r.rounds.joinAnyRound()
			defer trace.StartWait(ctx, trace.PhaseSync)()
		}
		select {
		case <-changed:
		case <-round.done:
			current, _ = r.applied.watchPosition()
			return current, round.err
		case <-ctx.Done():
			return current, context.Cause(ctx)
		}
	}
}
