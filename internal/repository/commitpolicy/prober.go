package commitpolicy

import (
	"slices"
	"time"
)

// prober reads the slots that are due, in rounds that do not wait for replies.
type prober struct {
	roundAt time.Time
	// nextSlot and lastSlot delimit the rest of the current round.
	nextSlot, lastSlot uint64
}

func (p *prober) chooseProbe(s *step) *Action {
	for {
		for slot := max(p.nextSlot, s.Log.Slot+1); slot <= p.lastSlot; slot++ {
			if !s.inFlight.hasSlot(Probe, slot) || s.repeatsProbes() && s.needsAnotherProbe(slot) {
				p.nextSlot = slot + 1
				return &Action{Kind: Probe, Slot: slot}
			}
		}
		p.nextSlot = p.lastSlot + 1
		if s.hasFallenBehind() {
			return s.chooseCatchUp()
		}
		dueAt := s.estimateNextSlotTime()
		if roundAt := getLater(dueAt, p.roundAt.Add(s.getProbeInterval())); s.Now.Before(roundAt) {
			s.wakeBy(roundAt)
			return nil
		}
		lastSlot := s.estimateHead(dueAt)
		if lastSlot > s.Log.Slot+s.tuning.MaxProbeCount || s.inFlight.countKind(Probe) > int(2*s.tuning.MaxProbeCount) {
			return s.chooseCatchUp()
		}
		p.roundAt, p.nextSlot, p.lastSlot = s.Now, 0, lastSlot
	}
}

// hasFallenBehind reports whether the sparse probes of a locking store have found only old slots of a combiner, and no absent one after them.
func (s *step) hasFallenBehind() bool {
	maxAge := s.tuning.MaxBusyViewAge.multiply(s.Latency.Read) + s.getTimeoutAllowance()
	return s.ProbesDelayWrites && s.Log.hasForeignCombiner() && s.inFlight.countKind(Probe) == 0 &&
		s.Log.FreshAt.Before(s.Log.WrittenAt) && s.Now.Sub(s.Log.WrittenAt) > maxAge
}

func (s *step) repeatsProbes() bool {
	isEarly := s.isCombinerActive() && s.isWithin(s.tuning.EarlyWait, s.Backlog.Since)
	return s.Log.Mark.SlotInterval == 0 && !s.isCrowded() && !isEarly && !s.IsStoreOverloaded
}

// needsAnotherProbe reports whether the verdict probably waits for slot, and the probes in flight may have been too early for it.
func (s *step) needsAnotherProbe(slot uint64) bool {
	dueAt, margin := s.estimateSlotTime(slot), s.Latency.ToDuration(s.tuning.VerdictMargin)
	switch {
	case dueAt.Before(s.Backlog.Since.Add(-margin)):
		return false
	case slot <= s.Log.Head:
		return !slices.ContainsFunc(s.inFlight, func(action *Action) bool {
			return action.Kind == Probe && action.Slot == slot && action.startedAt.Sub(dueAt) > s.getSlotPeriod()
		})
	default:
		return slot == s.Log.Head+1 || s.estimateSlotTime(slot-1).Before(s.Backlog.Since.Add(margin))
	}
}

// estimateSlotTime returns the time from which a probe may find slot, if an unpaced combiner writes back to back.
func (s *step) estimateSlotTime(slot uint64) time.Time {
	dueAt := s.Log.WrittenAt.Add(s.getProbeDelay() + time.Duration(slot-s.Log.Slot-1)*s.getSlotPeriod())
	if slot <= s.Log.Head {
		return dueAt
	}
	return getLater(dueAt, s.Log.FreshAt.Add(time.Duration(slot-s.Log.Head-1)*s.getSlotPeriod()))
}

// getProbeDelay returns the time from the write of a slot to the first probe of the next.
func (s *step) getProbeDelay() time.Duration {
	return s.ReadBackDuration + s.Latency.Write - s.Latency.ToDuration(s.tuning.ProbeLead)
}

func (s *step) isCrowded() bool {
	return s.Log.BatchSize >= s.tuning.CrowdedBatchSize && s.isCombinerActive() ||
		s.Backlog.UploadingCount+s.Backlog.StoredCount >= s.tuning.CrowdedBacklogSize
}

func (s *step) chooseCatchUp() *Action {
	if s.inFlight.countKind(CatchUp) > 0 {
		return nil
	}
	return &Action{Kind: CatchUp}
}

// isCombinerActive reports whether the last slot's writer was still combining at the last probe.
func (s *step) isCombinerActive() bool {
	return s.Log.Mark.IsCombining && s.Log.FreshAt.Sub(s.Log.WrittenAt) < s.Latency.ToDuration(s.tuning.FollowedAge+s.getIdleExtension())
}

// getProbeInterval grows with the timeouts, so that a long wait takes no more probes than a short one.
func (s *step) getProbeInterval() time.Duration {
	interval := s.Latency.ToDuration(s.tuning.MinProbeInterval)
	if s.isCombinerActive() {
		interval = min(max(interval, s.Log.Mark.ListingInterval), s.Latency.ToDuration(s.tuning.MaxProbeInterval))
	} else if s.inFlight.countKind(Write) > 0 { // Most direct writes win.
		interval = s.Latency.ToDuration(s.tuning.MaxProbeInterval)
	}
	if s.ProbesDelayWrites {
		silence := s.Now.Sub(getLater(s.Log.WrittenAt.Add(s.ReadBackDuration), s.Backlog.Since))
		interval = min(max(silence/2, s.Latency.ToDuration(s.tuning.MinLockingProbeInterval)), s.Latency.ToDuration(s.tuning.MaxLockingProbeInterval))
	}
	return max(interval, (s.tuning.MinProbeInterval / s.tuning.getMaxPickupTime()).multiply(s.Log.Mark.TimeoutExtension))
}

// getSlotPeriod returns the expected time between two slots of a busy combiner.
func (s *step) getSlotPeriod() time.Duration {
	return max(s.Log.Mark.SlotInterval, s.Log.Mark.ListingInterval, s.tuning.DuplicatedWriteTime.multiply(s.Latency.Write)+s.ReadBackDuration, s.Latency.ToDuration(s.tuning.MinListingInterval))
}

// estimateNextSlotTime returns the time from which a probe may find the slot after the applied one.
func (s *step) estimateNextSlotTime() time.Time {
	dueAt := s.Log.WrittenAt.Add(s.getProbeDelay())
	if interval := s.Log.Mark.SlotInterval; interval > 0 {
		dueAt = s.Log.WrittenAt.Add(max(min(interval, s.getTimeoutAllowance()), s.ReadBackDuration) + s.Latency.Write/2)
	} else if s.isCrowded() {
		dueAt = s.Log.WrittenAt.Add(s.ReadBackDuration + s.Latency.Write)
	}
	if s.Log.isBehind() && dueAt.After(s.Now) {
		return s.Now
	}
	return getLater(dueAt, s.Log.FreshAt)
}

// estimateHead returns the last slot that a probe may find, if the next one was due at dueAt.
func (s *step) estimateHead(dueAt time.Time) uint64 {
	dueSlot := s.Log.Slot + 1 + uint64(s.Now.Sub(dueAt)/s.getSlotPeriod())
	hasSparseSlots := s.Log.Mark.SlotInterval == 0 && s.Log.Mark.ListingInterval > s.Latency.ToDuration(s.tuning.MaxProbeInterval)
	switch {
	case s.isCombinerActive() && hasSparseSlots && dueSlot <= s.Log.Head+1+s.tuning.SpeculativeProbeCount: // Few uploads arrive, so a due slot is often not written.
		return min(max(s.Log.Head, dueSlot), s.Log.Head+1)
	case s.isCombinerActive():
		return max(s.Log.Head, dueSlot)
	case s.IsStoreOverloaded:
		return max(s.Log.Head, s.Log.Slot+1)
	case s.Log.isBehind() || s.Queue.FoundCount > 0 || s.Backlog.Since.Sub(s.Log.WrittenAt) < s.Latency.ToDuration(s.tuning.BackToBackAge):
		// Other instances have uploads too, so one of them may have begun to combine.
		return min(max(s.Log.Head+1, dueSlot), s.Log.Head+1+s.tuning.SpeculativeProbeCount)
	default:
		return s.Log.Head + 1
	}
}

func getLater(left, right time.Time) time.Time {
	if left.After(right) {
		return left
	}
	return right
}
