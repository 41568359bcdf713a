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
	// maxConcurrentRounds and minRoundInterval bound the requests of one Reader, however many callers sync.
	maxConcurrentRounds            = 8
	minRoundInterval    roundTrips = 0.125
	pollInterval        roundTrips = 2
	// backgroundSyncInterval is the age of a round from which another is likely to find a newer slot.
	backgroundSyncInterval roundTrips = 0.5
	// recentAge is the age up to which a position is good enough to validate with.
	recentAge roundTrips = 4
	// maxBaseAge is the age up to which a head may be the base of an upload. It covers a cold validation.
	maxBaseAge roundTrips = cooperativeWindow / 2
	// maxBurstBaseAge replaces that for a head that a combiner wrote. The upload's window grows with the age.
	maxBurstBaseAge roundTrips = 2 * cooperativeWindow
	// maxProbeAge is the age past which a listing finds the head sooner than probes do.
	maxProbeAge roundTrips = 12
)

// syncRound is one search for the head, shared by the callers that arrived before it began.
type syncRound struct {
	// number counts the rounds of the Reader in the order of their start.
	number uint64
	done   chan struct{}
	err    error
}

// readNewerSlots waits for a sync round, which may have begun before the call.
func (r *Reader) readNewerSlots(ctx context.Context) error {
	_, err := r.awaitRound(ctx, r.joinAnyRound())
	return err
}

// PollState waits for pollInterval, and returns the state after a sync that concurrent callers share.
func (r *Reader) PollState(ctx context.Context) (*repostate.State, error) {
	startedAt := time.Now()
	ctxtime.Sleep(ctx, r.client.toDuration(pollInterval))
	current, err := r.waitForPosition(ctx, func(current position) bool { return current.isCurrentSince(startedAt) })
	return current.state, cmp.Or(err, context.Cause(ctx))
}

func (r *Reader) awaitRound(ctx context.Context, round *syncRound) (*repostate.State, error) {
	select {
	case <-round.done:
		return r.getState(), round.err
	case <-ctx.Done():
		return r.getState(), context.Cause(ctx)
	}
}

// getRecentHead returns a slot that exists and was the newest moments ago. On
// a stale Reader it returns with the listing, a round trip before the state is there.
func (r *Reader) getRecentHead(ctx context.Context) (uint64, error) {
	current, err := r.waitForPosition(ctx, func(current position) bool {
		return current.hasRecentHead(r.client.toDuration(current.getMaxBaseAge()))
	})
	return current.head, err
}

// getMaxBaseAge allows an old base only in a burst that no collector has fenced, because
// a fence is likely to pass such a base. See journal/commit-policy.md.
func (p *position) getMaxBaseAge() roundTrips {
	if p.state.Combining && time.Since(p.floorRaisedAt) > time.Minute {
		return maxBurstBaseAge
	}
	return maxBaseAge
}

// waitForPosition returns the first position that isSufficient accepts, or the position after one sync round.
func (r *Reader) waitForPosition(ctx context.Context, isSufficient func(position) bool) (position, error) {
	var round *syncRound
	for {
		current, changed := r.watchPosition()
		if isSufficient(current) {
			return current, nil
		}
		if round == nil {
			round = r.joinAnyRound()
		}
		select {
		case <-changed:
		case <-round.done:
			current, _ = r.watchPosition()
			return current, round.err
		case <-ctx.Done():
			return current, context.Cause(ctx)
		}
	}
}

// joinAnyRound returns a round in flight, or else a new one. It suits callers
// that want newer slots but need no proof that they have the newest.
func (r *Reader) joinAnyRound() *syncRound {
	r.mutex.Lock()
	round := r.runningRound
	r.mutex.Unlock()
	if round != nil {
		return round
	}
	return r.joinNextRound()
}

// startBackgroundSync starts a round, unless one has started within backgroundSyncInterval.
func (r *Reader) startBackgroundSync() {
	r.mutex.Lock()
	lastStartAt := r.lastRoundStartAt
	r.mutex.Unlock()
	if r.client.getAge(lastStartAt) > backgroundSyncInterval {
		r.joinNextRound()
	}
}

// joinNextRound returns a round that sends its first request after this call.
// A round in flight would not do: its reply may predate a push that the caller knows of.
func (r *Reader) joinNextRound() *syncRound {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.nextRound == nil {
		round := &syncRound{done: make(chan struct{})}
		delay := r.client.toDuration(minRoundInterval) - time.Since(r.lastRoundStartAt)
		r.nextRound = round
		r.client.startTask(func(ctx context.Context) { r.runRound(ctx, round, delay) })
	}
	return r.nextRound
}

func (r *Reader) runRound(ctx context.Context, round *syncRound, delay time.Duration) {
	ctxtime.Sleep(ctx, delay)
	r.syncPermits <- struct{}{}
	r.mutex.Lock()
	r.startedRoundCount++
	round.number = r.startedRoundCount
	r.nextRound, r.runningRound, r.lastRoundStartAt = nil, round, time.Now()
	r.mutex.Unlock()
	round.err = r.catchUp(ctx)
	if errors.Is(round.err, repostate.ErrDamaged) && r.skipToNewestCheckpoint(ctx) {
		round.err = r.catchUp(ctx)
	}
	if errors.Is(round.err, repostate.ErrDamaged) {
		if isSkipped, _ := r.skipToReset(ctx, r.getState().Slot); isSkipped {
			round.err = r.catchUp(ctx)
		}
	}
	if errors.Is(round.err, repostate.ErrDamaged) && syncByListing(ctx, r, true) == nil { // A push may have read that slot from the tail.
		round.err = nil
	}
	if round.err == nil {
		round.err = r.applyBlockedRecords(ctx)
	}
	if round.err == nil {
		round.err = r.confirmSuspectSlots(ctx)
	}
	r.mutex.Lock()
	if r.runningRound == round {
		r.runningRound = nil
	}
	if round.err == nil {
		r.completedRoundNumber = max(r.completedRoundNumber, round.number)
	}
	r.mutex.Unlock()
	<-r.syncPermits
	close(round.done)
}

// catchUp applies every slot that exists now. It probes as many slots as the
// recent rate predicts, and lists the log if the position is old or far behind.
func (r *Reader) catchUp(ctx context.Context) error {
	for attempt := 0; ; attempt++ {
		current, _ := r.watchPosition()
		plan := r.planProbes(current)
		if attempt >= len(plan) {
			return syncByListing(ctx, r, false)
		}
		awaitConfirmation := r.startLastSlotCheck(current)
		r.renewEvidence(r.getMaxReaderEvidenceAge(current))
		probeCount, sharedCount := plan[attempt], 0
		if current.isPaced() {
			// The last slot is expected to be absent, which a read in flight cannot prove.
			sharedCount = probeCount - 1
		}
		if reachedHead, err := r.probeSlots(ctx, probeCount, sharedCount, awaitConfirmation); reachedHead || err != nil {
			return err
		}
	}
}

// startLastSlotCheck reads the last slot beside a probe for a ref listing: an absent next slot does not show that the store has kept
// it. It returns nil on a log that may be busy, whose rate has no room for that. See journal/bug-warm-reader-serves-detached-slot.md.
func (r *Reader) startLastSlotCheck(current position) (awaitConfirmation func(context.Context) error) {
	if current.refListingAt.Before(current.freshAt) || current.isPaced() || r.isBusy(current) || r.isThrottled() {
		return nil
	}
	return r.startConfirmation(r.startEpoch(), current.evidence[0])
}

// probeSlots reads the next count slots at once and applies those that exist.
// It returns as soon as the first absent one is known. The first sharedCount
// slots are expected to exist, so their reads join those in flight. If none exists, it waits for awaitConfirmation, which may be nil.
func (r *Reader) probeSlots(ctx context.Context, count, sharedCount int, awaitConfirmation func(context.Context) error) (reachedHead bool, err error) {
	known, _ := r.watchPosition()
	firstSlot, sentAt := known.state.Slot+1, time.Now()
	results := make([]chan error, count)
	for index := range results {
		results[index] = make(chan error, 1)
		fetch := r.fetchSlot
		if index < sharedCount {
			fetch = r.fetchExpectedSlot
		}
		r.client.startTask(func(ctx context.Context) { results[index] <- fetch(ctx, firstSlot+uint64(index)) })
	}
	for index, result := range results {
		select {
		case err = <-result:
		case <-ctx.Done():
			err = context.Cause(ctx)
		}
		if slot := firstSlot + uint64(index); errors.Is(err, objstore.ErrNotFound) && slot > known.head {
			if index == 0 && awaitConfirmation != nil {
				if err := awaitConfirmation(ctx); err != nil {
					return false, err
				}
			}
			r.observeHead(slot-1, sentAt)
			return true, nil
		} else if err != nil {
			return false, reportGap(err)
		}
	}
	return false, nil
}

// awaitSlotRead returns the result of a read, or nil as soon as another one has supplied slot.
func (r *Reader) awaitSlotRead(ctx context.Context, slot uint64, result <-chan error) error {
	for {
		current, changed := r.watchPosition()
		if current.state.Slot >= slot {
			return nil
		}
		select {
		case err := <-result:
			return err
		case <-changed:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// fetchExpectedSlot is fetchSlot, but joins a read in flight. That read may predate the
// slot, so only the next one, which is sent after this call, proves absence.
func (r *Reader) fetchExpectedSlot(ctx context.Context, slot uint64) error {
	key, isOwnRead := "expected "+strconv.FormatUint(slot, 10), false
	readSlot := func() (any, error) {
		isOwnRead = true
		return nil, r.requestSlot(r.client.ctx, slot)
	}
	_, err, _ := r.reads.Do(key, readSlot)
	if err != nil && !isOwnRead && ctx.Err() == nil {
		_, err, _ = r.reads.Do(key, readSlot)
	}
	return cmp.Or(context.Cause(ctx), err)
}

// fetchSlot publishes the record of slot, or returns objstore.ErrNotFound.
func (r *Reader) fetchSlot(ctx context.Context, slot uint64) error {
	if r.isOverdue(slot) || r.isThrottled() {
		return r.fetchExpectedSlot(ctx, slot)
	}
	return r.requestSlot(ctx, slot)
}

// requestSlot is fetchSlot with a request of its own.
func (r *Reader) requestSlot(ctx context.Context, slot uint64) error {
	if r.hasRecord(slot) {
		return r.applyBlockedRecords(ctx)
	}
	known, sentAt, epoch := r.getState(), time.Now(), r.getEpoch()
	frame, err := r.probeFrame(ctx, slot)
	r.suspectAfterSlowRequest(known, sentAt)
	if err == nil {
		err = r.publishFrame(slot, frame, epoch)
	}
	if err != nil {
		return r.wrapSlotError(slot, err)
	}
	return r.applyBlockedRecords(ctx)
}
