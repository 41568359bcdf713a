package commitpolicy

import "time"

// On a store that may overwrite a slot, a slot is read back unless its writer sends it within the exclusive period of its
// own previous one. So a combiner renews its period until it ends the role with a last slot. See journal/exclusive-periods.md.

const (
	// maxRenewalCount consecutive renewals cover the idle timeout of an established combiner.
	maxRenewalCount = 3
	// MaxEmptySlotCount bounds the consecutive empty slots of exclusive periods, on which a repair relies.
	// It adds the resignation after the renewals, the next claim, and the resignation of that.
	MaxEmptySlotCount = maxRenewalCount + 3
)

// getExclusivePeriod returns the period for the next slot of a combiner. A slow one states none, or nobody could replace it.
func (s *step) getExclusivePeriod() time.Duration {
	period := min(max(s.Latency.toTimeoutWithoutListings(s.tuning.FollowedAge), s.tuning.MinCombinerIdleTimeout), s.tuning.MaxExclusivePeriod)
	if !s.UsesExclusivePeriods || 2*s.Latency.Write > period {
		return 0
	}
	return period.Truncate(time.Millisecond)
}

// holdsPeriod reports whether the next slot of this instance would be uncontested.
func (s *step) holdsPeriod() bool {
	return s.Log.IsOwn && s.Now.Before(s.Log.WrittenAt.Add(s.Log.Mark.ExclusivePeriod))
}

// isRenewalDue reports whether a combiner must write a slot now to keep its period.
func (s *step) isRenewalDue() bool {
	if !s.holdsPeriod() {
		return false
	}
	const marginDivisor = 4
	dueAt := s.Log.WrittenAt.Add(s.Log.Mark.ExclusivePeriod - s.getExclusivePeriod()/marginDivisor)
	if s.Now.Before(dueAt) {
		s.wakeBy(dueAt)
		return false
	}
	return true
}

// newTakeoverMark returns the mark of a slot that claims the combiner's role. It states no period after another
// takeover: listings then probably fail, and every waiting instance must win a slot of its own.
func (s *step) newTakeoverMark() Mark {
	mark := Mark{IsCombining: true, IsTakeover: true, LastShardedSlot: s.getLastShardedSlot()}
	if !s.Log.Mark.IsTakeover {
		mark.ExclusivePeriod = s.getExclusivePeriod()
	}
	return mark
}

// expectsBurst reports whether an empty slot should claim the combiner's role before a push is stored. The first
// pushes of a burst then share its read-back, and no advertisement waits for that. A quiet push would only pay for it.
func (s *step) expectsBurst() bool {
	isShared := s.Backlog.UploadingCount > 1 || !s.Log.IsOwn && s.isWithin(s.tuning.SharedUseAge, getLater(s.Log.ReadAt, s.Log.ColdPushAt))
	admitsClaimAndResignation := s.Log.EmptySlotCount+2 <= MaxEmptySlotCount
	return s.Backlog.ExpectsPush && isShared && admitsClaimAndResignation && s.getExclusivePeriod() > 0 && s.Log.Slot > 0 && !s.Log.Mark.IsCombining
}

// isResignation reports whether the last slot has ended the role of a combiner.
func (l *Log) isResignation() bool { return l.IsUncontested && !l.Mark.IsCombining }
