package repolog

import (
	"slices"
	"time"
)

const (
	// busyAge is the age of the newest slot up to which a new slot is expected every round trip.
	busyAge roundTrips = 4
	// A listing and the tail replace the probes from minTailAge on, where both cost about the same. From
	// minTailDecisionCount on, the slots are large, and minBurstTailAge applies. See journal/log-tail.md.
	minTailAge, minBurstTailAge roundTrips = 6, 3
	minTailDecisionCount                   = 5
	// probeMargin covers the error of a round trip that was measured on few requests.
	probeMargin = 1.25
	// Each count includes the slot that is being written, and the absent one that proves the head.
	minBusyProbeCount, minUrgentProbeCount = 2, 2.6
	// overdueAge is how long a slot has been due when every read in flight should find it.
	overdueAge roundTrips = 1.5
	// widenedProbeCount is the least number of slots to probe after every earlier probe found one.
	widenedProbeCount = 6
)

// GetQuietTime returns how long the newest slot had been the newest at the last sync.
func (r *Reader) GetQuietTime() time.Duration {
	current, _ := r.watchPosition()
	return current.freshAt.Sub(current.writtenAt)
}

// IsBusy reports whether slots have probably followed the cached state.
func (r *Reader) IsBusy() bool {
	current, _ := r.watchPosition()
	return r.isBusy(current)
}

// HasBurst reports whether the last sync found several decisions within a few round trips.
func (r *Reader) HasBurst() bool {
	current, _ := r.watchPosition()
	return r.isBusy(current) && current.state.Combining && current.decisionCount >= minBurstDecisionCount
}

func (r *Reader) isBusy(current position) bool {
	return current.state.Slot > 0 && r.listener.expectsSlotAfter(current.state) && r.client.toRoundTrips(current.freshAt.Sub(current.writtenAt)) < busyAge
}

func (r *Reader) isUrgent(current position) bool { return r.client.getAge(current.pushAt) < 1 }

// isOverdue reports whether slot exists, or should by the recent rate.
func (r *Reader) isOverdue(slot uint64) bool {
	current, _ := r.watchPosition()
	return slot <= current.head || !current.isPaced() && r.isBusy(current) && roundTrips(slot-current.head)+overdueAge < r.getHeadAge(current)
}

// countDueSlots returns the number of slots that a pacing combiner has probably written after the state's. Once
// the next one is an interval late, it counts from the last sync, or the probes during a stall would exceed the store's rate.
func (p *position) countDueSlots() int {
	quietTime := p.freshAt.Sub(p.writtenAt)
	excludedTime := max(0, min(2*(quietTime-p.slotInterval), quietTime))
	return int((time.Since(p.writtenAt) - excludedTime) / p.slotInterval)
}

// planProbes returns the number of slots to probe in each attempt before a listing. For a push, the
// first attempt covers every slot that may exist, also if a burst has begun since the last sync.
func (r *Reader) planProbes(current position) []int {
	age, knownCount := r.getHeadAge(current), int(current.head-current.state.Slot)
	isBusy, isUrgent := r.isBusy(current), r.isUrgent(current)
	switch {
	case knownCount > checkpointInterval:
		return nil
	case current.isPaced() && r.isThrottled() && current.countDueSlots() <= busyCheckpointInterval:
		return slices.Repeat([]int{1 + max(knownCount, current.countDueSlots())}, throttledAttemptCount)
	case current.isPaced() && (isBusy || isUrgent) && current.countDueSlots() <= checkpointInterval:
		return []int{1 + max(knownCount, current.countDueSlots()), 2, widenedProbeCount}
	case r.client.getAge(current.freshAt) > maxProbeAge, r.prefersTail(current, age):
		return nil
	case isUrgent && r.listener.expectsSlotAfter(current.state):
		return []int{knownCount + int(minUrgentProbeCount+probeMargin*age), widenedProbeCount}
	case isBusy && !current.state.Combining && r.client.getAge(current.pushAt) > maxPushAge: // The slots may be those of maintenance.
		return []int{1 + knownCount + int(age), widenedProbeCount}
	case isBusy:
		return slices.Repeat([]int{knownCount + int(minBusyProbeCount+probeMargin*age)}, 3)
	default:
		return []int{1 + knownCount, widenedProbeCount}
	}
}

// getHeadAge returns the time in which slots may have followed the head.
func (r *Reader) getHeadAge(current position) roundTrips {
	return min(r.client.getAge(current.freshAt), r.client.getAge(current.writtenAt))
}

// prefersTail reports whether a listing and the tail should replace the probes for a head of that age.
// After throttling they always do, because they use one request of the log's rate.
func (r *Reader) prefersTail(current position, age roundTrips) bool {
	switch {
	case !current.expectsTail():
		return false
	case r.isBusy(current) && r.wasThrottledWithin(unhedgedPeriod):
		return true
	case r.isBusy(current) && current.state.Combining && current.decisionCount >= minTailDecisionCount:
		return age > minBurstTailAge
	default:
		return age > minTailAge && (r.isBusy(current) || r.isUrgent(current))
	}
}
