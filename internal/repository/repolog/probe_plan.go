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

// syncPlanner estimates the activity of a log from the position of its Reader, and chooses the requests of a sync.
type syncPlanner struct{ reader *Reader }

// GetQuietTime returns how long the newest slot had been the newest at the last sync.
func (p *syncPlanner) GetQuietTime() time.Duration {
	current, _ := p.reader.watchPosition()
	return current.freshAt.Sub(current.writtenAt)
}

// IsBusy reports whether slots have probably followed the cached state.
func (p *syncPlanner) IsBusy() bool {
	current, _ := p.reader.watchPosition()
	return p.isBusy(current)
}

// HasBurst reports whether the last sync found several decisions within a few round trips.
func (p *syncPlanner) HasBurst() bool {
	current, _ := p.reader.watchPosition()
	return p.isBusy(current) && current.state.Combining && current.decisionCount >= minBurstDecisionCount
}

func (p *syncPlanner) isBusy(current position) bool {
	return current.state.Slot > 0 && p.reader.listener.expectsSlotAfter(current.state) && p.reader.client.toRoundTrips(current.freshAt.Sub(current.writtenAt)) < busyAge
}

func (p *syncPlanner) isUrgent(current position) bool {
	return p.reader.client.getAge(current.pushAt) < 1
}

// isOverdue reports whether slot exists, or should by the recent rate.
func (p *syncPlanner) isOverdue(slot uint64) bool {
	current, _ := p.reader.watchPosition()
	return slot <= current.head || !current.isPaced() && p.isBusy(current) && roundTrips(slot-current.head)+overdueAge < p.getHeadAge(current)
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
func (p *syncPlanner) planProbes(current position) []int {
	age, knownCount := p.getHeadAge(current), int(current.head-current.state.Slot)
	isBusy, isUrgent := p.isBusy(current), p.isUrgent(current)
	switch {
	case knownCount > checkpointInterval:
		return nil
	case current.isPaced() && p.reader.isThrottled() && current.countDueSlots() <= busyCheckpointInterval:
		return slices.Repeat([]int{1 + max(knownCount, current.countDueSlots())}, throttledAttemptCount)
	case current.isPaced() && (isBusy || isUrgent) && current.countDueSlots() <= checkpointInterval:
		return []int{1 + max(knownCount, current.countDueSlots()), 2, widenedProbeCount}
	case p.reader.client.getAge(current.freshAt) > maxProbeAge, p.prefersTail(current, age):
		return nil
	case isUrgent && p.reader.listener.expectsSlotAfter(current.state):
		return []int{knownCount + int(minUrgentProbeCount+probeMargin*age), widenedProbeCount}
	case isBusy && !current.state.Combining && p.reader.client.getAge(current.pushAt) > maxPushAge: // The slots may be those of maintenance.
		return []int{1 + knownCount + int(age), widenedProbeCount}
	case isBusy:
		return slices.Repeat([]int{knownCount + int(minBusyProbeCount+probeMargin*age)}, 3)
	default:
		return []int{1 + knownCount, widenedProbeCount}
	}
}

// getHeadAge returns the time in which slots may have followed the head.
func (p *syncPlanner) getHeadAge(current position) roundTrips {
	return min(p.reader.client.getAge(current.freshAt), p.reader.client.getAge(current.writtenAt))
}

// prefersTail reports whether a listing and the tail should replace the probes for a head of that age.
// After throttling they always do, because they use one request of the log's rate.
func (p *syncPlanner) prefersTail(current position, age roundTrips) bool {
	switch {
	case !current.expectsTail():
		return false
	case p.isBusy(current) && p.reader.wasThrottledWithin(unhedgedPeriod):
		return true
	case p.reader.store.GetProfile().MayOmitKeys: // Probes would follow the listing.
		return false
	case p.isBusy(current) && current.state.Combining && current.decisionCount >= minTailDecisionCount:
		return age > minBurstTailAge
	default:
		return age > minTailAge && (p.isBusy(current) || p.isUrgent(current))
	}
}

// canDeferSync reports whether readers should wait to share a round: the store throttles the busy log, and no push is in progress here.
func (p *syncPlanner) canDeferSync(current position) bool {
	client := p.reader.client
	return p.isBusy(current) && p.reader.wasThrottledWithin(unhedgedPeriod) && !p.isUrgent(current) && client.getAge(current.uploadAt) > maxBaseAge
}
