package logreader

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"

	"golang.org/x/sync/singleflight"

	"github.com/veltrane/packlog/internal/repository/logruntime"
	"github.com/veltrane/packlog/internal/repository/logstore"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// syncer advances the applied state to the head.
type syncer struct {
	*dependencies
	applied  *appliedLog
	activity *Activity
	applier  *recordApplier
	fetcher  *slotFetcher
	reads    singleflight.Group
	// listingDone is closed at the end of the first catchUpByListing in flight, and nil if there is none.
	listingDone atomic.Pointer[chan struct{}]
}

// syncToHead is one round. It passes a damaged slot by a checkpoint, a Reset or the tail.
func (s *syncer) syncToHead(ctx context.Context) error {
	err := s.catchUp(ctx)
	if errors.Is(err, repostate.ErrDamaged) && s.fetcher.skipToNewestCheckpoint(ctx) {
		err = s.catchUp(ctx)
	}
	if errors.Is(err, repostate.ErrDamaged) {
		if isSkipped, _ := s.applier.skipToReset(ctx, s.applied.getState().Slot); isSkipped {
			err = s.catchUp(ctx)
		}
	}
	if errors.Is(err, repostate.ErrDamaged) && s.syncByListing(ctx, true) == nil { // A push may have read that slot from the tail.
		err = nil
	}
	if errors.Is(err, logstore.ErrGap) {
		return cmp.Or(s.fetcher.checkHeadNotLost(ctx), err)
	}
	if err == nil {
		err = s.applier.applyBlockedRecords(ctx)
	}
	if err != nil {
		return err
	}
	return s.checks.ConfirmSuspects(ctx)
}

// catchUp applies every slot that exists now. It probes as many slots as the
// recent rate predicts, and lists the log if the position is old or far behind.
func (s *syncer) catchUp(ctx context.Context) error {
	for attempt := 0; ; attempt++ {
		current, _ := s.applied.watchPosition()
		plan := s.activity.planProbes(current)
		if attempt >= len(plan) {
			return s.catchUpByListing(ctx, current)
		}
		awaitConfirmation := s.startLastSlotCheck(current)
		s.checks.RenewEvidence(s.getMaxReaderEvidenceAge(current))
		probeCount, sharedCount := plan[attempt], 0
		if current.IsPaced() {
			// The last slot is expected to be absent, which a read in flight cannot prove.
			sharedCount = probeCount - 1
		}
		if reachedHead, err := s.fetcher.probeSlots(ctx, probeCount, sharedCount, awaitConfirmation); reachedHead || err != nil {
			return err
		}
	}
}

// catchUpByListing is syncByListing. If the store serializes listings and no push waits,
// it first waits for the one in flight, after which probes usually suffice.
func (s *syncer) catchUpByListing(ctx context.Context, current Position) error {
	if !s.store.Bucket.GetProfile().SerializesListings {
		return s.syncByListing(ctx, false)
	}
	done := make(chan struct{})
	if s.listingDone.CompareAndSwap(nil, &done) {
		defer close(done)
		defer s.listingDone.Store(nil)
	} else if inFlight := s.listingDone.Load(); inFlight != nil && !s.activity.isUrgent(current) {
		<-*inFlight
		return s.catchUp(ctx)
	}
	return s.syncByListing(ctx, false)
}

// startLastSlotCheck reads the last slot beside a probe: an absent next slot does not show that the store has kept it. If a paced slot
// is due or the log is throttled, the read follows only a probe that finds no slot. See journal/bugs/warm-reader-serves-detached-slot.md.
func (s *syncer) startLastSlotCheck(current Position) (awaitConfirmation func(context.Context) error) {
	if current.IsPaced() && s.activity.isBusy(current) && current.CountDueSlots() > 0 || s.activity.isThrottled() || s.activity.isRateLimited() {
		return s.checks.DeferLastSlotCheck()
	}
	return s.checks.StartLastSlotCheck()
}

// getMaxReaderEvidenceAge bounds how long probes alone sync a Reader: an absent next slot does not show that the last one exists.
func (s *syncer) getMaxReaderEvidenceAge(current Position) logruntime.RoundTrips {
	if current.IsPaced() { // The log's rate has little room for more reads.
		return s.runtime.ToRoundTrips(MaxBoundedAge)
	}
	return logruntime.MaxProbeAge
}
