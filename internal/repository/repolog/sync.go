package repolog

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/repository/commitpolicy"
	"github.com/veltrane/packlog/internal/repository/logwriter"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

const (
	pollInterval roundTrips = 2
	// recentAge is the age up to which a position is good enough to validate with.
	recentAge roundTrips = 4
	// maxBaseAge is the age up to which a head may be the base of an upload. It covers a cold validation.
	maxBaseAge roundTrips = commitpolicy.WindowLength / 2
	// maxProbeAge is the age past which a listing finds the head sooner than probes do.
	maxProbeAge roundTrips = 12
)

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
		return current.hasRecentHead(r.client.toDuration(current.getMaxBaseAge())) || current.head == 0 && r.client.getAge(current.creationAt) < 1
	})
	return current.head, err
}

// getMaxBaseAge allows an old base only in a burst that no collector has fenced, because
// a fence is likely to pass such a base. See journal/commit-policy.md.
func (p *position) getMaxBaseAge() roundTrips {
	if p.state.Combining && time.Since(p.floorRaisedAt) > time.Minute {
		return logwriter.MaxBurstBaseAge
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

// syncToHead is one round. It passes a damaged slot by a checkpoint, a Reset or the tail.
func (r *Reader) syncToHead(ctx context.Context) error {
	err := r.catchUp(ctx)
	if errors.Is(err, repostate.ErrDamaged) && r.skipToNewestCheckpoint(ctx) {
		err = r.catchUp(ctx)
	}
	if errors.Is(err, repostate.ErrDamaged) {
		if isSkipped, _ := r.skipToReset(ctx, r.getState().Slot); isSkipped {
			err = r.catchUp(ctx)
		}
	}
	if errors.Is(err, repostate.ErrDamaged) && syncByListing(ctx, r, true) == nil { // A push may have read that slot from the tail.
		err = nil
	}
	if errors.Is(err, errGap) {
		return cmp.Or(r.checkHeadNotLost(ctx), err)
	}
	if err == nil {
		err = r.applyBlockedRecords(ctx)
	}
	if err != nil {
		return err
	}
	return r.confirmSuspectSlots(ctx)
}

// IsLoading reports whether a sync is in flight, and the Reader has no state yet.
func (r *Reader) IsLoading() bool { return r.getState().Slot == 0 && r.isFirstRoundPending() }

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
