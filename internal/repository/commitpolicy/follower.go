package commitpolicy

import "time"

// follower is the role of an instance that reads the log until another one has decided its uploads.
type follower struct {
	// deferredAt is when a ranking or a lost race showed that another instance is about to combine, or zero.
	deferredAt time.Time
}

// expectsCombiner reports whether another instance was still listing when the oldest upload was stored.
func (s *step) expectsCombiner() bool {
	return s.Log.hasForeignCombiner() && s.Backlog.Since.Sub(s.Log.WrittenAt) < s.Latency.ToDuration(s.tuning.FollowedAge)+s.getTimeoutAllowance()
}

// getTimeoutAllowance returns what the last slot adds to the timeouts. The follower's own
// latency limits the stated interval, or a slow combiner would be given more time.
func (s *step) getTimeoutAllowance() time.Duration {
	return min(2*s.Log.Mark.SlotInterval, s.Latency.toTimeout(s.tuning.MaxSlotInterval)) + s.Log.Mark.TimeoutExtension
}

func (f *follower) chooseSuccessor(s *step) role {
	switch {
	case s.Backlog.StoredCount == 0 || s.Log.isBehind():
		return nil
	case f.hasTimedOut(s):
		return &challenger{slot: s.Log.Slot + 1}
	case !s.Log.Mark.IsCombining && s.Log.WrittenAt.Sub(f.deferredAt) > s.Latency.toTimeout(s.tuning.PickupTimeout) &&
		s.Log.WrittenAt.Sub(s.Backlog.Since) > s.Latency.toTimeout(s.tuning.PickupTimeout):
		return &contender{} // Direct writes keep the log from falling silent.
	default:
		return nil
	}
}

// hasTimedOut uses the time of probes and not the clock, so that a paused or overloaded follower suspects no healthy combiner.
func (f *follower) hasTimedOut(s *step) bool {
	hasPassed := func(timeout RoundTrips, start time.Time) bool {
		return s.Log.FreshAt.After(start.Add(s.Latency.toTimeout(timeout) + s.getTimeoutAllowance()))
	}
	return hasPassed(s.tuning.SlotTimeout, s.Log.WrittenAt) && hasPassed(s.tuning.SlotTimeout, f.deferredAt) &&
		hasPassed(s.tuning.PickupTimeout, s.Backlog.Since)
}

func (*follower) chooseAction(s *step) *Action {
	if s.Backlog.StoredCount == 0 {
		return &Action{Kind: Stop}
	}
	return s.prober.chooseProbe(s)
}

func (*follower) handleResult(*Action, Result) {}
