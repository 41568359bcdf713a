package logreader

import (
	"time"

	"github.com/veltrane/packlog/internal/repository/logruntime"
)

// An instance sees only a share of a burst. It assumes that the burst lasts until
// maxPushAge after its last push, and until maxBusySyncAge after a sync that found the log busy.
const (
	maxPushAge     logruntime.RoundTrips = 16
	maxBusySyncAge logruntime.RoundTrips = 32
)

// A burst has at least minBurstDecisionCount decisions within about decisionCountPeriod.
const (
	minBurstDecisionCount                       = 1.5
	decisionCountPeriod   logruntime.RoundTrips = 4
)

// minBackToBackDecisionCount is the Position.decisionCount from which a combiner writes a slot every round trip.
const minBackToBackDecisionCount = 5

// Activity estimates the traffic of a log from its position and from the requests that arrive. The estimates affect only latency and cost.
type Activity struct {
	*dependencies
	applied *appliedLog
	throttleHistory
}

// ExpectPush makes the next syncs spend requests to save a round trip, because a push waits for them.
func (a *Activity) ExpectPush() {
	a.applied.withPosition(func(current *Position) { current.pushAt = time.Now() })
}

// observeRead leaves the last read of a push out of Position.ReadAt, because that push's upload probably follows.
func (a *Activity) observeRead() {
	a.applied.withPosition(func(current *Position) {
		readAt := time.Now()
		if a.isUrgent(*current) {
			readAt, current.pushReadAt = current.pushReadAt, readAt
		} else {
			current.FetchAt = readAt
		}
		if readAt.After(current.ReadAt) {
			current.ReadAt = readAt
		}
	})
}

// HasActiveCombiner reports whether some instance probably writes the next slots.
func (a *Activity) HasActiveCombiner() bool {
	current, _ := a.applied.watchPosition()
	return current.State.Combining && time.Since(current.WrittenAt) < current.SlotInterval+a.runtime.ToDuration(logruntime.RecentAge)
}

// hasBackToBackSlots reports whether a combiner probably writes a slot every round trip, or as often as it paces them.
func (a *Activity) hasBackToBackSlots(current Position) bool {
	return a.HasActiveCombiner() && current.decisionCount >= minBackToBackDecisionCount
}

// needsSyncForUpload is false if the author's probes for its verdict will read the same slots.
func (a *Activity) needsSyncForUpload(current Position) bool {
	return !current.IsPaced() && !a.hasBackToBackSlots(current)
}

// EstimateSlotsBefore returns how many slots a combiner has probably written after the applied one until instant.
func (a *Activity) EstimateSlotsBefore(instant time.Time) uint64 {
	current, _ := a.applied.watchPosition()
	if !a.hasBackToBackSlots(current) {
		return 0
	}
	return uint64(max(0, instant.Sub(current.WrittenAt)) / max(current.SlotInterval, a.runtime.ToDuration(1)))
}

// GetQuietTime returns how long the newest slot had been the newest at the last sync.
func (a *Activity) GetQuietTime() time.Duration {
	current, _ := a.applied.watchPosition()
	return current.FreshAt.Sub(current.WrittenAt)
}

// IsBusy reports whether slots have probably followed the cached state.
func (a *Activity) IsBusy() bool {
	current, _ := a.applied.watchPosition()
	return a.isBusy(current)
}

// HasBurst reports whether the last sync found several decisions within a few round trips.
func (a *Activity) HasBurst() bool {
	current, _ := a.applied.watchPosition()
	return a.isBusy(current) && current.State.Combining && current.decisionCount >= minBurstDecisionCount
}

// HasPushTraffic reports whether pushes are probably in progress, on any instance.
func (a *Activity) HasPushTraffic() bool {
	current, _ := a.applied.watchPosition()
	return a.runtime.GetAge(current.pushAt) < maxPushAge || a.isBusy(current) && a.runtime.GetAge(current.FreshAt) < maxBusySyncAge
}

func (a *Activity) isBusy(current Position) bool {
	return current.State.Slot > 0 && a.listener.ExpectsSlotAfter(current.State) && a.runtime.ToRoundTrips(current.FreshAt.Sub(current.WrittenAt)) < busyAge
}

func (a *Activity) isUrgent(current Position) bool {
	return a.runtime.GetAge(current.pushAt) < 1
}

func (a *Activity) isThrottled() bool {
	throttledAt := a.throttledAt.Load()
	return throttledAt != nil && a.runtime.GetAge(*throttledAt) < throttledPeriod
}
