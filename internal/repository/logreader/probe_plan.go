package logreader

import (
	"slices"
	"time"

	"github.com/veltrane/packlog/internal/repository/logruntime"
	"github.com/veltrane/packlog/internal/repository/logstore"
)

const (
	// busyAge is the age of the newest slot up to which a new slot is expected every round trip.
	busyAge logruntime.RoundTrips = 4
	// A listing and the tail replace the probes from minTailAge on, where both cost about the same. From
	// minTailDecisionCount on, the slots are large, and minBurstTailAge applies. See journal/log-tail.md.
	minTailAge, minBurstTailAge logruntime.RoundTrips = 6, 3.5
	minTailDecisionCount                              = 5
	// probeMargin covers the error of a round trip that was measured on few requests.
	probeMargin = 1.25
	// Each count includes the slot that is being written, and the absent one that proves the head.
	minBusyProbeCount, minUrgentProbeCount = 2, 2.6
	// overdueAge is how long a slot has been due when every read in flight should find it.
	overdueAge logruntime.RoundTrips = 1.5
	// widenedProbeCount is the least number of slots to probe after every earlier probe found one.
	widenedProbeCount = 6
)

// The syncs of a Reader start minRoundInterval apart. On a busy log, they keep rateLimitedRoundInterval
// after repeated throttling until the log is paced, and at most roundsPerPacedSlot start in the interval of a paced slot.
const (
	minRoundInterval, rateLimitedRoundInterval logruntime.RoundTrips = 0.125, 2
	roundsPerPacedSlot                                               = 2
)

// At the onset of a large burst no slot states an interval yet. While minOverlappingRoundCount syncs are in flight, the next
// starts overlappingRoundInterval after the newest, if the Reader was just cold or the log has minCrowdedDecisionCount. See journal/large-bursts.md.
const (
	minOverlappingRoundCount                       = 2
	minCrowdedDecisionCount                        = 100
	overlappingRoundInterval logruntime.RoundTrips = 1
)

// isOverdue reports whether slot exists, or should by the recent rate.
func (a *Activity) isOverdue(slot uint64) bool {
	current, _ := a.applied.watchPosition()
	return slot <= current.Head || !current.IsPaced() && a.isBusy(current) && logruntime.RoundTrips(slot-current.Head)+overdueAge < a.getHeadAge(current)
}

// planProbes returns the number of slots to probe in each attempt before a listing. For a push, the
// first attempt covers every slot that may exist, also if a burst has begun since the last sync.
func (a *Activity) planProbes(current Position) []int {
	age, knownCount := a.getHeadAge(current), int(current.Head-current.State.Slot)
	isBusy, isUrgent := a.isBusy(current), a.isUrgent(current)
	switch {
	case knownCount > logstore.CheckpointInterval:
		return nil
	case current.IsPaced() && a.isThrottled() && current.CountDueSlots() <= logstore.BusyCheckpointInterval:
		return slices.Repeat([]int{1 + max(knownCount, current.CountDueSlots())}, throttledAttemptCount)
	case current.IsPaced() && (isBusy || isUrgent) && current.CountDueSlots() <= logstore.CheckpointInterval:
		return []int{1 + max(knownCount, current.CountDueSlots()), 2, widenedProbeCount}
	case a.runtime.GetAge(current.FreshAt) > logruntime.MaxProbeAge, a.prefersTail(current, age):
		return nil
	case isUrgent && a.listener.ExpectsSlotAfter(current.State):
		return []int{knownCount + int(minUrgentProbeCount+probeMargin*age), widenedProbeCount}
	case isBusy && !current.State.Combining && a.runtime.GetAge(current.pushAt) > maxPushAge: // The slots may be those of maintenance.
		return []int{1 + knownCount + int(age), widenedProbeCount}
	case isBusy:
		return slices.Repeat([]int{knownCount + int(minBusyProbeCount+probeMargin*age)}, 3)
	default:
		return []int{1 + knownCount, widenedProbeCount}
	}
}

// getHeadAge returns the time in which slots may have followed the head.
func (a *Activity) getHeadAge(current Position) logruntime.RoundTrips {
	return min(a.runtime.GetAge(current.FreshAt), a.runtime.GetAge(current.WrittenAt))
}

// prefersTail reports whether a listing and the tail should replace the probes for a head of that age.
// After throttling they always do, because they use one request of the log's rate.
func (a *Activity) prefersTail(current Position, age logruntime.RoundTrips) bool {
	switch {
	case !current.ExpectsTail():
		return false
	case a.isBusy(current) && a.isRateLimited():
		return true
	case a.store.Bucket.GetProfile().MayOmitKeys: // Probes would follow the listing.
		return false
	case a.isBusy(current) && current.State.Combining && current.decisionCount >= minTailDecisionCount:
		return age > minBurstTailAge
	default:
		return age > minTailAge && (a.isBusy(current) || a.isUrgent(current))
	}
}

// LimitsSyncs reports whether the store throttles the busy log, whose syncs then have a fixed rate however many requests share them.
func (a *Activity) LimitsSyncs() bool { return a.isRateLimited() && a.IsBusy() }

// getRoundInterval returns the least time between two syncs. Each needs a read that finds no slot, so with
// one for each request a busy log would exceed the rate of its prefix. See journal/syncs-per-slot.md.
func (a *Activity) getRoundInterval(runningRoundCount int) time.Duration {
	current, _ := a.applied.watchPosition()
	interval := a.runtime.ToDuration(minRoundInterval)
	wasCold := current.State.Slot == 0 || a.runtime.GetAge(current.LoadedAt) < logruntime.MaxProbeAge
	if runningRoundCount >= minOverlappingRoundCount && (wasCold || current.decisionCount >= minCrowdedDecisionCount) {
		interval = a.runtime.ToDuration(overlappingRoundInterval)
	}
	if !a.isBusy(current) {
		return interval
	}
	if a.isRateLimited() && (!current.IsPaced() || a.isThrottled()) { // Pacing usually ends the throttling of a burst's onset.
		interval = a.runtime.ToDuration(rateLimitedRoundInterval)
	}
	return max(interval, current.SlotInterval/roundsPerPacedSlot)
}
