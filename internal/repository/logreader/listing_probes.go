package logreader

import (
	"context"
	"time"

	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/repository/logruntime"
	"github.com/veltrane/packlog/internal/repository/logstore"
)

const (
	// MinOnsetPause is the pause after which a burst may begin, in which many instances propose the same slot.
	MinOnsetPause logruntime.RoundTrips = 48
	// earlyProbeCount covers the first slots of a burst, whose tail is stored late.
	earlyProbeCount = 2
	// busyProbeCount covers the slots that a combiner writes between a listing and the probes after it, and the absent one.
	busyProbeCount = 3
	// earlyProbeDelay saves those probes if the listing and the copies arrive together.
	earlyProbeDelay = 200 * time.Microsecond
)

// startEarlyProbes reads the slots after each copy for a push, if the listing is slower than that copy.
func (s *listingSync) startEarlyProbes() {
	if !s.isUrgent || s.runtime.IsStoreOverloaded() {
		return
	}
	s.runtime.StartTask(func(ctx context.Context) {
		if knownSlot := s.known.State.Slot; knownSlot > 0 {
			s.probeAfterTail(ctx, knownSlot, 1)
			return
		}
		latest := s.copies.awaitLatest()
		if latest == nil || !ctxtime.Sleep(ctx, earlyProbeDelay) {
			return
		}
		if !s.isListed.Load() && s.copies.tailSlot.Load() <= latest.Metadata.Slot {
			s.runtime.StartTask(func(ctx context.Context) { s.probeAfter(ctx, latest.Metadata.Slot, earlyProbeCount) })
		}
		s.probeAfterTail(ctx, latest.Metadata.Slot, earlyProbeCount)
	})
}

// probeAfterTail reads count slots after the tail, if that ends after knownSlot and arrives before the listing.
func (s *listingSync) probeAfterTail(ctx context.Context, knownSlot uint64, count int) {
	if tail := s.copies.awaitTail(); tail.LastSlot > knownSlot && ctxtime.Sleep(ctx, earlyProbeDelay) && !s.isListed.Load() {
		s.probeAfter(ctx, tail.LastSlot, count)
	}
}

// startListedSlotReads reads the first slots of a burst for a push, without waiting for a tail that probably lacks them.
func (s *listingSync) startListedSlotReads(listing logstore.Listing) {
	lastSlot := max(s.known.State.Slot, listing.FindNewestCheckpoint().Slot, s.copies.tailSlot.Load())
	followsPause := listing.Slots[listing.Head].ModifiedAt.Sub(listing.Slots[lastSlot].ModifiedAt) >= s.runtime.ToDuration(MinOnsetPause)
	if !s.isUrgent || !followsPause || s.known.ExpectsTail() || listing.Head > lastSlot+busyProbeCount {
		return
	}
	s.runtime.StartTask(func(ctx context.Context) {
		_ = s.fetcher.fetchExistingSlots(ctx, lastSlot+1, listing.Head) // The sync repeats a read that fails.
	})
}

// headProof records that no slot followed head at sentAt. head itself may be absent: the last slot of the tail is only a proposal.
type headProof struct {
	head   uint64
	sentAt time.Time
}

// probeAfter reads count slots after lastSlot, and records a headProof if one is absent. The sync repeats a read that fails.
func (s *listingSync) probeAfter(ctx context.Context, lastSlot uint64, count int) {
	sentAt := time.Now()
	if absentSlot, err := s.fetcher.findAbsentSlot(ctx, lastSlot+1, count, 0); err == nil && absentSlot > 0 {
		s.proof.Store(&headProof{absentSlot - 1, sentAt})
	}
}

// startListedHeadProbes looks for the head beside the second round, if listing shows new slots on a store that omits keys.
// The returned function waits, and reports whether a probe of this sync has found the head. It then records that.
func (s *listingSync) startListedHeadProbes(listing logstore.Listing) (awaitProof func() (isProven bool)) {
	findProof := func() *headProof {
		if proof := s.proof.Load(); proof != nil && (proof.head == listing.Head || proof.head > listing.Head && s.applied.hasRecord(proof.head)) {
			return proof
		}
		return nil
	}
	awaitProbes := logruntime.StartOptionalTask(s.runtime, s.store.Bucket.GetProfile().MayOmitKeys && listing.Head > s.known.Head, func(ctx context.Context) *headProof {
		count := 1
		if s.isUrgent || s.copies.tailSlot.Load() > 0 {
			count = busyProbeCount
		}
		if proof := findProof(); proof != nil {
			return proof
		}
		s.probeAfter(ctx, listing.Head, count)
		return findProof()
	})
	return func() bool {
		proof := awaitProbes()
		if proof == nil || proof.head > s.applied.getState().Slot {
			return false
		}
		s.applied.observeHead(proof.head, proof.sentAt)
		return true
	}
}

// startHeadProbe probes the slot after the known head if the listing may not prove that it is absent: on a store that omits keys, or for
// a push that may create the log. The returned function waits, and reports whether the slot was absent. It then records that.
func (s *listingSync) startHeadProbe() (awaitProbe func() (isHeadUnchanged bool)) {
	head, sentAt := s.known.Head, time.Now()
	isRequired := s.store.Bucket.GetProfile().MayOmitKeys
	if s.known.State.Slot == 0 {
		isRequired = s.isUrgent && !(logstore.Listing{}).ProvesHead(s.store.Bucket.GetProfile())
	}
	awaitAbsence := logruntime.StartOptionalTask(s.runtime, isRequired, func(ctx context.Context) bool {
		return s.store.IsSlotAbsent(ctx, head+1)
	})
	return func() bool {
		isHeadUnchanged := s.applied.getState().Slot == head && awaitAbsence()
		if isHeadUnchanged {
			s.applied.observeHead(head, sentAt)
		}
		return isHeadUnchanged
	}
}

// probeUntilHead applies the slots after the state until one is absent. The log may grow faster than it is read, so
// full rounds also probe at a growing distance. It suffices to apply the slots before one that was absent then.
func (s *listingSync) probeUntilHead(ctx context.Context) error {
	count := 1
	if s.activity.HasActiveCombiner() {
		count = busyProbeCount
	}
	var bound *headProof
	for distance := uint64(logstore.MaxConcurrentReads); ; count = min(count*widenedProbeCount, logstore.MaxConcurrentReads) {
		needsBound := bound == nil && count == logstore.MaxConcurrentReads
		if needsBound {
			distance *= 2
		}
		candidate := &headProof{s.applied.getState().Slot + distance, time.Now()}
		awaitAbsence := logruntime.StartOptionalTask(s.runtime, needsBound, func(ctx context.Context) bool { return s.store.IsSlotAbsent(ctx, candidate.head+1) })
		if reachedHead, err := s.fetcher.probeSlots(ctx, count, 0, nil); reachedHead || err != nil {
			return err
		}
		if awaitAbsence() {
			bound = candidate
		}
		if bound != nil && s.applied.getState().Slot >= bound.head {
			s.applied.observeHead(bound.head, bound.sentAt)
			return nil
		}
	}
}
