package repolog

import (
	"cmp"
	"context"
	"errors"
	"strconv"
	"time"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

const (
	// maxConcurrentRounds and minRoundInterval bound the requests of one Log, however many callers sync.
	maxConcurrentRounds            = 8
	minRoundInterval    roundTrips = 0.125
	// recentAge is the age up to which a view is good enough to validate with.
	recentAge roundTrips = 4
	// maxBaseAge is the age up to which a head may be the base of an upload. It covers a cold validation.
	maxBaseAge roundTrips = cooperativeWindow / 2
	// maxBurstBaseAge replaces that for a head that a combiner wrote. The upload's window grows with the age.
	maxBurstBaseAge roundTrips = 2 * cooperativeWindow
	// maxProbeAge is the age past which a listing finds the head sooner than probes do.
	maxProbeAge roundTrips = 12
	// busyAge is the age of the newest slot up to which a new slot is expected every round trip.
	busyAge roundTrips = 4
	// widenedProbeCount is the least number of slots to probe after every earlier probe found one.
	widenedProbeCount = 6
)

// syncRound is one search for the head, shared by the callers that arrived before it began.
type syncRound struct {
	done chan struct{}
	err  error
}

// Sync returns a state that holds every slot that was created before the call.
func (l *Log) Sync(ctx context.Context) (*repostate.State, error) {
	l.observeRead()
	return l.awaitRound(ctx, l.joinNextRound())
}

// readNewerSlots is Sync without the proof that the state is fresh.
func (l *Log) readNewerSlots(ctx context.Context) error {
	_, err := l.awaitRound(ctx, l.joinAnyRound())
	return err
}

func (l *Log) awaitRound(ctx context.Context, round *syncRound) (*repostate.State, error) {
	select {
	case <-round.done:
		current, _ := l.watchView()
		return current.state, cmp.Or(current.rollbackErr, round.err)
	case <-ctx.Done():
		return l.GetCachedState(), context.Cause(ctx)
	}
}

// GetRecentState is Sync, but sends no request if the log was synced moments
// ago. The result suits validation, which the log checks again, but not a ref
// advertisement or a rejection.
func (l *Log) GetRecentState(ctx context.Context) (*repostate.State, error) {
	current, err := l.waitForView(ctx, l.hasRecentState)
	return current.state, err
}

// GetAnyState is GetCachedState, but a cold Log waits for its first state,
// which may come a round trip before the newest.
func (l *Log) GetAnyState(ctx context.Context) (*repostate.State, error) {
	current, err := l.waitForView(ctx, func(current view) bool { return current.state.Slot > 0 || l.hasRecentState(current) })
	return current.state, err
}

func (l *Log) hasRecentState(current view) bool {
	return current.head == current.state.Slot && current.hasRecentHead(l.client.toDuration(recentAge))
}

// GetStateSince returns a state that holds every slot that was created before
// instant. It sends no request if a request that was sent after instant found the head.
func (l *Log) GetStateSince(ctx context.Context, instant time.Time) (*repostate.State, error) {
	l.observeRead()
	if current, _ := l.watchView(); current.head == current.state.Slot && current.freshAt.After(instant) {
		return current.state, nil
	}
	return l.Sync(ctx)
}

// getRecentHead returns a slot that exists and was the newest moments ago. On
// a stale Log it returns with the listing, a round trip before the state is there.
func (l *Log) getRecentHead(ctx context.Context) (uint64, error) {
	current, err := l.waitForView(ctx, func(current view) bool { return current.hasRecentHead(l.client.toDuration(current.getMaxBaseAge())) })
	return current.head, err
}

// getMaxBaseAge allows an old base only in a burst that no collector has fenced, because
// a fence is likely to pass such a base. See journal/commit-policy.md.
func (v *view) getMaxBaseAge() roundTrips {
	if v.state.Combining && time.Since(v.floorRaisedAt) > time.Minute {
		return maxBurstBaseAge
	}
	return maxBaseAge
}

// waitForView returns the first view that isSufficient accepts, or the view after one sync round.
func (l *Log) waitForView(ctx context.Context, isSufficient func(view) bool) (view, error) {
	var round *syncRound
	for {
		current, changed := l.watchView()
		if isSufficient(current) || current.rollbackErr != nil {
			return current, current.rollbackErr
		}
		if round == nil {
			round = l.joinAnyRound()
		}
		select {
		case <-changed:
		case <-round.done:
			current, _ = l.watchView()
			return current, round.err
		case <-ctx.Done():
			return current, context.Cause(ctx)
		}
	}
}

// joinAnyRound returns a round in flight, or else a new one. It suits callers
// that want newer slots but need no proof that they have the newest.
func (l *Log) joinAnyRound() *syncRound {
	l.mutex.Lock()
	round := l.runningRound
	l.mutex.Unlock()
	if round != nil {
		return round
	}
	return l.joinNextRound()
}

// joinNextRound returns a round that sends its first request after this call.
// A round in flight would not do: its reply may predate a push that the caller knows of.
func (l *Log) joinNextRound() *syncRound {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.nextRound == nil {
		round := &syncRound{done: make(chan struct{})}
		delay := l.client.toDuration(minRoundInterval) - time.Since(l.lastRoundStartAt)
		l.nextRound = round
		l.client.startTask(func(ctx context.Context) { l.runRound(ctx, round, delay) })
	}
	return l.nextRound
}

func (l *Log) runRound(ctx context.Context, round *syncRound, delay time.Duration) {
	ctxtime.Sleep(ctx, delay)
	l.syncPermits <- struct{}{}
	l.mutex.Lock()
	l.nextRound, l.runningRound, l.lastRoundStartAt = nil, round, time.Now()
	l.mutex.Unlock()
	round.err = l.catchUp(ctx)
	l.mutex.Lock()
	if l.runningRound == round {
		l.runningRound = nil
	}
	l.mutex.Unlock()
	<-l.syncPermits
	close(round.done)
}

// catchUp applies every slot that exists now. It probes as many slots as the
// recent rate predicts, and lists the log if the view is old or far behind.
func (l *Log) catchUp(ctx context.Context) error {
	current, _ := l.watchView()
	for _, probeCount := range l.planProbes(current) {
		sharedCount := 0
		if current.isPaced() {
			sharedCount = probeCount - 1
		}
		if reachedHead, err := l.probeSlots(ctx, probeCount, sharedCount); reachedHead || err != nil {
			return err
		}
	}
	return l.catchUpByListing(ctx)
}

// planProbes returns the number of slots to probe in each attempt before a listing.
func (l *Log) planProbes(current view) []int {
	age, knownCount := l.client.getAge(current.freshAt), int(current.head-current.state.Slot)
	mayGrow := current.state.WriterID != l.writerID || current.state.Combining || l.countAnnouncements() > 0
	isBusy := mayGrow && l.client.toRoundTrips(current.freshAt.Sub(current.writtenAt)) < busyAge
	switch {
	case knownCount > checkpointInterval:
		return nil
	case current.isPaced() && isBusy && current.countDueSlots() <= checkpointInterval:
		return []int{1 + max(knownCount, current.countDueSlots()), 2, widenedProbeCount}
	case age > maxProbeAge:
		return nil
	case isBusy:
		return []int{1 + knownCount + int(age), widenedProbeCount}
	default:
		return []int{1 + knownCount, max(widenedProbeCount, 2+int(age))}
	}
}

// probeSlots reads the next count slots at once and applies those that exist.
// It returns as soon as the first absent one is known. The first sharedCount
// slots are expected to exist, so their reads join those in flight.
func (l *Log) probeSlots(ctx context.Context, count, sharedCount int) (reachedHead bool, err error) {
	known, _ := l.watchView()
	firstSlot, sentAt := known.state.Slot+1, time.Now()
	results := make([]chan error, count)
	for index := range results {
		results[index] = make(chan error, 1)
		fetch := l.fetchSlot
		if index < sharedCount {
			fetch = l.fetchExpectedSlot
		}
		l.client.startTask(func(ctx context.Context) { results[index] <- fetch(ctx, firstSlot+uint64(index)) })
	}
	for index, result := range results {
		select {
		case err = <-result:
		case <-ctx.Done():
			err = context.Cause(ctx)
		}
		if slot := firstSlot + uint64(index); errors.Is(err, objstore.ErrNotFound) && slot > known.head {
			l.observeHead(slot-1, sentAt)
			return true, nil
		} else if err != nil {
			return false, reportGap(err)
		}
	}
	return false, nil
}

// fetchExpectedSlot is fetchSlot, but joins a read in flight. Only a read that
// it sent itself proves absence, because an earlier one may predate the slot.
func (l *Log) fetchExpectedSlot(ctx context.Context, slot uint64) error {
	isOwnRead := false
	_, err, _ := l.reads.Do("expected "+strconv.FormatUint(slot, 10), func() (any, error) {
		isOwnRead = true
		return nil, l.fetchSlot(ctx, slot)
	})
	if err != nil && !isOwnRead {
		return l.fetchSlot(ctx, slot)
	}
	return err
}

// fetchSlot publishes the record of slot, or returns objstore.ErrNotFound.
func (l *Log) fetchSlot(ctx context.Context, slot uint64) error {
	if l.hasRecord(slot) {
		return nil
	}
	record, err := l.ReadRecord(ctx, slot)
	if err == nil {
		l.publishRecord(record)
	}
	return err
}
