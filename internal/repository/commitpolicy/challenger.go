package commitpolicy

import (
	"math"
	"time"
)

// challenger is the role of an instance that races for one slot, and combines if it wins. Unlike
// a listing by every waiting instance, a race costs the store the same however long the queue is.
type challenger struct {
	slot uint64
	// origin is the role to resume after a lost race.
	origin    follower
	hasListed bool
}

func (c *challenger) chooseSuccessor(s *step) role {
	switch {
	case s.Log.Slot >= c.slot && s.Log.IsOwn, c.hasLostToLateBatch(s):
		return newCombiner(s, float64(1/s.tuning.MinListingInterval), 1)
	case s.Log.Slot >= c.slot || s.Backlog.StoredCount == 0:
		if !s.Log.Mark.IsCombining {
			c.origin.deferredAt = s.Now
		}
		return &c.origin
	default:
		return nil
	}
}

// hasLostToLateBatch reports whether the combiner that timed out has won the slot, without this instance's upload. Combining at
// once then overlaps the next race with a listing.
func (c *challenger) hasLostToLateBatch(s *step) bool {
	return s.Log.Slot == c.slot && s.Log.isBatch() && c.mayList(s) && s.Backlog.StoredCount > 0 && !s.isWithin(s.tuning.PickupTimeout, s.Backlog.Since)
}

// mayList is false in a crowd and on a slow store, where too many challengers would list.
func (c *challenger) mayList(s *step) bool {
	return c.origin.lastBatch.Slot > 0 && s.Log.Mark.TimeoutExtension == 0 && s.Log.Mark.SlotInterval == 0 && !s.isCrowded() && !s.ListingsAreSerial
}

func (c *challenger) chooseAction(s *step) *Action {
	if !c.hasListed && c.mayList(s) && s.Log.DecidedCount < s.tuning.MinPacedUploadCount { // The winner's first batch then follows the takeover at once.
		c.hasListed = true
		return &Action{Kind: Rank, Ranges: []ExpiryRange{{Expiry: c.slot + WindowLength - s.tuning.RecentSlotCount, IncludesLater: true}}}
	}
	if !s.canWrite() {
		return s.prober.chooseProbe(s)
	}
	extension := max(time.Duration(s.tuning.TimeoutExtensionFactor)*s.Log.Mark.TimeoutExtension, s.Latency.toTimeout(s.tuning.MinTimeoutExtension))
	mark := s.newTakeoverMark()
	mark.SlotInterval, mark.TimeoutExtension = s.getSlotInterval(), min(extension, s.tuning.MaxTimeoutExtension)
	return &Action{Kind: Write, Slot: c.slot, Mark: mark}
}

func (*challenger) handleResult(*Action, Result) {}

// dropIneffectiveExtension ignores the TimeoutExtension of a takeover once takeovers have led to no batch for MaxBatchWait of the
// backlog. Their winners probably cannot list, so each instance must win a slot itself. See journal/bugs/takeovers-delay-pushes.md.
func (s *step) dropIneffectiveExtension() {
	switch {
	case s.Log.isBatch():
		s.firstTakeoverAt = time.Time{}
	case !s.Log.Mark.IsTakeover:
	case s.firstTakeoverAt.IsZero():
		s.firstTakeoverAt = s.Now
	case s.hasWaitedTooLongSince(s.firstTakeoverAt):
		observation := *s.Observation
		observation.Log.Mark.TimeoutExtension = 0
		s.Observation = &observation
	}
}

// hasWaitedTooLongSince reports whether a probe has shown the backlog to be undecided for MaxBatchWait after start.
func (s *step) hasWaitedTooLongSince(start time.Time) bool {
	return s.Backlog.StoredCount > 0 && s.Log.FreshAt.Sub(getLater(start, s.Backlog.Since)) > s.tuning.MaxBatchWait
}

// getTakeoverDelay staggers the challengers. Their number grows exponentially with the delay, so few write before the first one's slot is visible.
func (s *step) getTakeoverDelay() time.Duration {
	const crowdSize = 64
	share := RoundTrips(math.Log1p(s.Jitter*(crowdSize-1)) / math.Log(crowdSize))
	return share.multiply(s.Latency.toTimeoutWithoutListings(s.tuning.MaxTakeoverDelay) + s.Log.Mark.TimeoutExtension)
}
