package commitpolicy

import "time"

// follower is the role of an instance that reads the log until another one has decided its uploads.
type follower struct {
	// deferredAt is when a ranking or a lost race showed that another instance is about to combine, or zero.
	deferredAt time.Time
	// lastBatch and previousBatch are the last two slots that it has seen, or zero unless a combiner wrote them as batches.
	lastBatch, previousBatch Log
}

// expectsCombiner reports whether another instance was still listing when the oldest upload was stored.
func (s *step) expectsCombiner() bool {
	return s.Log.hasForeignCombiner() && s.Backlog.Since.Sub(s.Log.WrittenAt) < s.Latency.ToDuration(s.tuning.FollowedAge+s.getIdleExtension())+s.getTimeoutAllowance()
}

// getIdleExtension returns what the last slot adds to CombinerIdleTimeout and FollowedAge.
func (s *step) getIdleExtension() RoundTrips {
	if s.Log.Mark.IsEstablished {
		return s.tuning.EstablishedExtension
	}
	return 0
}

// getTimeoutAllowance returns what the last slot adds to the timeouts. The follower's own
// latency limits the stated interval, or a slow combiner would be given more time.
func (s *step) getTimeoutAllowance() time.Duration {
	return min(s.Log.Mark.SlotInterval*3/2, s.Latency.toTimeout(s.tuning.MaxSlotInterval)) + s.Log.Mark.TimeoutExtension + s.ReadBackDuration
}

func (f *follower) chooseSuccessor(s *step) role {
	f.observeSlot(&s.Log)
	switch {
	case s.Backlog.StoredCount == 0 || s.Log.isBehind():
		return nil
	case s.Log.isResignation() && f.deferredAt.Before(s.Log.WrittenAt):
		return &contender{}
	case f.hasTimedOut(s):
		return &challenger{slot: s.Log.Slot + 1, origin: *f}
	case !s.Log.Mark.IsCombining && s.Log.WrittenAt.Sub(getLater(f.deferredAt, s.Backlog.Since)) > s.Latency.toTimeout(s.tuning.getMaxPickupTime()):
		return &contender{} // Direct writes keep the log from falling silent.
	default:
		return nil
	}
}

func (f *follower) observeSlot(log *Log) {
	if !log.isBatch() {
		f.lastBatch, f.previousBatch = Log{}, Log{}
	} else if log.Slot != f.lastBatch.Slot {
		f.lastBatch, f.previousBatch = *log, f.lastBatch
	}
}

// getSlotTimeoutStart returns when the last slot was written or, if it was late, when it was
// due. Otherwise a slow combiner would get the whole SlotTimeout again with each late slot.
func (f *follower) getSlotTimeoutStart(s *step) time.Time {
	previous := &f.previousBatch
	if previous.Slot == 0 {
		return s.Log.WrittenAt
	}
	period := max(s.Latency.toTimeout(1), previous.Mark.SlotInterval) + s.ReadBackDuration + previous.Mark.TimeoutExtension
	busySince := previous.WrittenAt
	if previous.Mark.SlotInterval == 0 { // The combiner may have been idle until the upload.
		busySince = getLater(busySince, s.Backlog.Since)
	}
	dueAt := busySince.Add(time.Duration(s.Log.Slot-previous.Slot) * period)
	return s.Log.WrittenAt.Add(min(0, dueAt.Sub(s.Log.WrittenAt)))
}

// hasTimedOut uses the time of probes and not the clock, so that a paused or overloaded follower suspects no healthy combiner.
func (f *follower) hasTimedOut(s *step) bool {
	hasPassed := func(timeout RoundTrips, start time.Time) bool {
		return s.Log.FreshAt.After(start.Add(s.Latency.toTimeout(timeout) + s.getTimeoutAllowance() + s.getTakeoverDelay()))
	}
	listingDelay := s.Latency.toTimeout(s.tuning.MaxListingInterval)
	if s.Log.isBatch() {
		listingDelay = min(listingDelay, s.Log.Mark.ListingInterval)
	}
	return hasPassed(s.tuning.SlotTimeout, f.getSlotTimeoutStart(s)) && hasPassed(s.tuning.SlotTimeout, f.deferredAt) &&
		hasPassed(s.tuning.PickupTimeout, s.Backlog.Since.Add(listingDelay))
}

func (*follower) chooseAction(s *step) *Action {
	if s.Backlog.StoredCount == 0 {
		return &Action{Kind: Stop}
	}
	return s.prober.chooseProbe(s)
}

func (*follower) handleResult(*Action, Result) {}
