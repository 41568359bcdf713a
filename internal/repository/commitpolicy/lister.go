package commitpolicy

import (
	"cmp"
	"time"
)

// lister schedules the listings of a combiner.
type lister struct {
	// arrivalRate is the moving average of the uploads found per round trip.
	arrivalRate   float64
	nextListingAt time.Time
	startedCount  uint64
	// minPacedCount is the startedCount from which the newest PacedRecentSlotCount slots are paced ones, and so span enough time.
	minPacedCount uint64
	// concurrencyLimit grows by one with each completed listing, up to MaxConcurrentListings.
	concurrencyLimit int
	// listedSlot is the Action.Slot of the newest completed listing of the whole window.
	listedSlot uint64
	// hasListedWindow is false while listedSlot has its initial value.
	hasListedWindow bool
	// backlogEndSlot is one window after the last slot with a TimeoutExtension.
	backlogEndSlot uint64
	lastEndAt      time.Time
	// lastStartAt and lastDuration describe the newest completed listing. An older one that it has overtaken is an outlier.
	lastStartAt  time.Time
	lastDuration time.Duration
	// minDuration is that of the fastest listing.
	minDuration time.Duration
}

func (l *lister) chooseListing(s *step, isAtOnset bool) *Action {
	isPaced := s.getSlotInterval() > 0
	if s.Log.Mark.TimeoutExtension > 0 {
		l.backlogEndSlot = s.Log.Slot + WindowLength
	}
	if l.isCongested(s) {
		l.concurrencyLimit = 1
	}
	if count := s.inFlight.countKind(List); count >= min(l.concurrencyLimit, s.tuning.MaxConcurrentListings) || isPaced && count >= 2 {
		return nil
	}
	// While the next slot waits for manifests, more listings would only compete with their reads.
	if l.listedSlot > s.Log.Slot && l.startedCount > 0 && s.Queue.IsThrottled && !s.drainsInTime() {
		return nil
	}
	if s.Now.Before(l.nextListingAt) {
		s.wakeBy(l.nextListingAt)
		return nil
	}
	interval := l.getInterval(s)
	if isAtOnset {
		interval /= 2
	}
	action := &Action{Kind: List, Slot: s.Log.Slot + 1, listingInterval: RoundTrips(interval) / RoundTrips(s.Latency.GetRoundTrip())}
	action.IsOverlapping = !isPaced && s.inFlight.countKind(List) > 0
	action.IsBacklogged = l.isBacklogged(s)
	action.IncludesShards = s.Log.Mark.LastShardedSlot > 0
	action.coversWindow = l.startedCount%s.tuning.WindowListingPeriod == 0 ||
		!isPaced && (s.countWindowUploads() <= 2*s.tuning.RankedCount || action.Slot >= l.listedSlot+s.tuning.WindowListingPeriod)
	switch {
	case action.coversWindow:
		action.Ranges = s.splitListing(l.countWindowSlots(s))
	case isPaced && l.startedCount >= l.minPacedCount:
		action.Ranges = s.splitListing(s.tuning.PacedRecentSlotCount)
	default:
		action.Ranges = s.splitListing(s.tuning.RecentSlotCount)
	}
	l.startedCount++
	if !isPaced {
		l.minPacedCount = l.startedCount + s.tuning.PacedRecentSlotCount
	}
	l.nextListingAt = s.Now.Add(interval)
	return action
}

// isBacklogged reports whether a slot of the window was late, and listings repeat many decided uploads.
func (l *lister) isBacklogged(s *step) bool {
	return s.Log.Slot < l.backlogEndSlot && !s.Queue.IsThrottled && s.Log.DecidedCount >= s.tuning.MinPacedUploadCount
}

// countWindowSlots returns the number of newest slots whose uploads a listing of the window includes. Under a backlog it
// omits those that the last one covered, because their decided uploads would delay the slots that expire them. An upload
// that is stored too late for that is found once slots stop, or is uploaded again with an expiry that every listing includes.
func (l *lister) countWindowSlots(s *step) uint64 {
	if !l.isBacklogged(s) || !l.hasListedWindow || s.Log.Slot < l.listedSlot {
		return WindowLength
	}
	return min(WindowLength, s.Log.Slot-l.listedSlot+s.tuning.PacedRecentSlotCount)
}

func (l *lister) handleResult(action *Action, result Result) {
	// The average spans at least 2 round trips, or a few empty listings in a row would end the onset.
	sampleWeight := min(0.25, float64(action.listingInterval)/2)
	l.arrivalRate += sampleWeight * (float64(result.FoundCount)/float64(action.listingInterval) - l.arrivalRate)
	l.lastEndAt = result.EndedAt
	if action.startedAt.After(l.lastStartAt) {
		l.lastStartAt, l.lastDuration = action.startedAt, result.EndedAt.Sub(action.startedAt)
	}
	l.minDuration = min(cmp.Or(l.minDuration, l.lastDuration), l.lastDuration)
	l.concurrencyLimit++
	if action.coversWindow && action.Slot >= l.listedSlot {
		l.listedSlot, l.hasListedWindow = action.Slot, true
	}
}

// getDuration returns lastDuration, or the age of the next listing if that is greater.
func (l *lister) getDuration(s *step) time.Duration {
	for _, action := range s.inFlight {
		if action.Kind == List && action.startedAt.After(l.lastStartAt) {
			return max(l.lastDuration, s.Now.Sub(action.startedAt))
		}
	}
	return l.lastDuration
}

// isCongested reports whether listings queue in the store, where overlapping ones would delay each other to list the same keys.
func (l *lister) isCongested(s *step) bool {
	return l.minDuration > 0 && l.getDuration(s) > 2*l.minDuration+s.Latency.toTimeoutWithoutListings(1)
}

// getInterval returns the time in which about one upload arrives, which bounds the listings per push.
func (l *lister) getInterval(s *step) time.Duration {
	if interval := s.getSlotInterval(); interval > 0 {
		return interval
	}
	interval := min(max(RoundTrips(1/l.arrivalRate), s.tuning.MinListingInterval), s.tuning.MaxListingInterval)
	return max(s.Latency.ToDuration(interval), s.tuning.MinListingInterval.multiply(s.Latency.List))
}

// permitsWrite keeps slots from running ahead of the listings, where they would close the windows of unlisted uploads.
func (l *lister) permitsWrite(s *step, lastWriteAt time.Time) bool {
	if !s.Log.IsOwn && !s.Log.Mark.IsCombining && s.Log.Slot+1 >= l.listedSlot+s.tuning.MaxUnlistedSlotCount {
		return true // A writer that does not list closes those windows anyway.
	}
	isLagging := s.Log.Mark.IsTakeover || l.getDuration(s) > s.Latency.toTimeoutWithoutListings(s.tuning.RankingTimeout)
	needsListing := s.getSlotInterval() > 0 && (s.Queue.ReadyCount < s.tuning.MinPacedUploadCount || s.Log.Mark.IsTakeover) ||
		isLagging && s.Queue.ReadyCount == 0
	return s.Log.Slot+1 < l.listedSlot+s.tuning.MaxUnlistedSlotCount && (!needsListing || l.lastEndAt.After(lastWriteAt))
}

func (s *step) countWindowUploads() int { return max(s.Log.DecidedCount, s.Queue.FoundCount) }

// splitListing returns the ranges of the uploads whose base is among the newest slotCount
// slots. Pages are sequential, so a long listing is split by expiry, unless that takes requests from the manifest reads.
func (s *step) splitListing(slotCount uint64) (ranges []ExpiryRange) {
	newestExpiry := s.Log.Slot + WindowLength
	expiry := newestExpiry + 1 - slotCount
	hasUncountedBacklog := s.Log.Mark.IsTakeover && s.Log.Mark.SlotInterval > 0
	isSplit := (s.countWindowUploads() >= s.tuning.MinSplitUploadCount || hasUncountedBacklog) && !s.Queue.IsThrottled
	for ; isSplit && expiry < newestExpiry; expiry++ {
		ranges = append(ranges, ExpiryRange{Expiry: expiry})
	}
	return append(ranges, ExpiryRange{Expiry: expiry, IncludesLater: true})
}
