package commitpolicy

import (
	"math/bits"
	"time"
)

// combiner is the role of an instance that writes the uploads of all instances into
// slots. Its listings and writes overlap. It writes an empty slot only to renew or end an exclusive period.
type combiner struct {
	lister lister
	// startSlot is the slot at which the role began.
	startSlot uint64
	// activeAt is the last time at which an upload waited.
	activeAt    time.Time
	lastWriteAt time.Time
	nextWriteAt time.Time
	// isTentative means that the role began with an empty slot, and no second upload is known. It then ends with the next slot.
	isTentative bool
	// tentativeUntil, unless zero, is the earliest time for that slot.
	tentativeUntil time.Time
	// lastSlot is that of the write that ends the role, or 0.
	lastSlot uint64
}

// newCombiner expects arrivalRate uploads per round trip. A listingLimit of 1 suits a start at which
// listings may be long or queued, because overlapping ones would then delay each other.
func newCombiner(s *step, arrivalRate float64, listingLimit int) *combiner {
	return &combiner{
		lister:    lister{arrivalRate: arrivalRate, concurrencyLimit: listingLimit, listedSlot: s.Log.Slot + 1},
		startSlot: s.Log.Slot, activeAt: s.Now, lastWriteAt: s.Now,
	}
}

// newTentativeCombiner follows an empty claim. Its listings during the read-back of that show whether a burst has begun.
func newTentativeCombiner(s *step) *combiner {
	c := newCombiner(s, s.tuning.MinDuplicatedRate, s.tuning.MaxConcurrentListings)
	c.isTentative, c.lister.nextListingAt = true, s.Now.Add(s.Latency.Read)
	if s.Backlog.UploadingCount+s.Backlog.StoredCount == 0 { // The first uploads are still to come.
		c.tentativeUntil = s.Now.Add(s.ReadBackDuration)
	}
	return c
}

// chooseSuccessor gives way to another combiner's batch. It outlasts takeovers: if the
// store is slow for all, it is further ahead, and its listings and reads stay useful.
func (c *combiner) chooseSuccessor(s *step) role {
	if s.Log.Slot > c.startSlot && s.Log.isBatch() && !s.Log.IsOwn {
		return &follower{}
	}
	if c.lastSlot > 0 && s.Log.Slot >= c.lastSlot {
		return &contender{}
	}
	if s.inFlight.countKind(List) > 0 && s.hasWaitedTooLongSince(getLater(c.lister.lastEndAt, c.lastWriteAt)) { // A takeover needs no listing.
		return &challenger{slot: s.Log.Slot + 1}
	}
	return nil
}

func (c *combiner) chooseAction(s *step) *Action {
	if s.Backlog.StoredCount > 0 || !s.Queue.isEmpty() {
		c.activeAt = s.Now
	}
	if s.Log.Slot > c.startSlot || s.Queue.FoundCount+s.Backlog.UploadingCount+s.Backlog.StoredCount > 1 {
		c.isTentative = false
	}
	if s.Now.Sub(c.activeAt) >= max(s.Latency.ToDuration(s.tuning.CombinerIdleTimeout+s.getIdleExtension()), s.tuning.MinCombinerIdleTimeout)+s.getTimeoutAllowance() {
		switch {
		case s.holdsPeriod() && s.canWrite():
			return c.newLastWrite(s, true)
		case s.inFlight.countKind(List) > 0, s.holdsPeriod() && s.inFlight.countKind(Write) > 0:
			return nil
		default:
			return &Action{Kind: Stop}
		}
	}
	if action := c.chooseWrite(s); action != nil {
		return action
	}
	if s.Queue.CanRead {
		return &Action{Kind: ReadManifests}
	}
	if !c.isTentative || c.lastSlot == 0 && s.inFlight.countKind(List) == 0 {
		if action := c.lister.chooseListing(s, c.isAtOnset(s) && s.Log.IsOwn); action != nil {
			return action
		}
	}
	isStalled := c.activeAt.Sub(c.lastWriteAt) > s.Latency.toTimeout(s.tuning.SlotTimeout)+s.getSlotInterval()+s.ReadBackDuration
	isRacing := !s.Log.IsOwn && s.Backlog.StoredCount > 0
	if s.Log.isBehind() || isStalled || isRacing {
		return s.prober.chooseProbe(s)
	}
	if s.Backlog.StoredCount > 0 && s.canWrite() { // It then probes, which shows whether the store answers anything but listings.
		s.wakeBy(s.Now.Add(s.tuning.MaxBatchWait))
	}
	return nil
}

// isAtOnset reports whether a burst has just begun. Its first pushes lose time on cold instances and make
// its p99, so the combiner doubles its listings and writes for them. See journal/burst-onset.md.
func (c *combiner) isAtOnset(s *step) bool {
	return s.Log.Slot < c.startSlot+s.tuning.OnsetSlotCount && c.lister.arrivalRate >= s.tuning.MinDuplicatedRate &&
		s.getSlotInterval() == 0 && s.Log.Mark.TimeoutExtension == 0
}

func (c *combiner) handleResult(action *Action, result Result) {
	if action.Kind == List {
		c.lister.handleResult(action, result)
	}
}

func (c *combiner) chooseWrite(s *step) *Action {
	isEmpty := s.Backlog.StoredCount+s.Queue.ReadyCount == 0
	if c.isTentative {
		return c.chooseTentativeWrite(s, isEmpty)
	}
	needsRenewal := s.Log.EmptySlotCount < maxRenewalCount && c.lister.lastEndAt.After(c.lastWriteAt) && s.isRenewalDue()
	if !s.canWrite() || isEmpty && !needsRenewal || !c.lister.permitsWrite(s, c.lastWriteAt) || !s.drainsInTime() && !s.mustClaimRole() {
		return nil
	}
	if s.Now.Before(c.nextWriteAt) {
		s.wakeBy(c.nextWriteAt)
		return nil
	}
	mark := Mark{
		IsCombining: true, IsEstablished: s.Log.Slot >= c.startSlot+s.tuning.EstablishedSlotCount,
		SlotInterval: s.getSlotInterval(), LastShardedSlot: s.getLastShardedSlot(),
		ListingInterval: c.lister.getInterval(s), TimeoutExtension: c.getTimeoutExtension(s),
	}
	if s.Queue.FoundCount > 0 || c.lister.hasListedWindow { // If its listings fail, the others must win slots themselves.
		mark.ExclusivePeriod = s.getExclusivePeriod()
	}
	c.lastWriteAt, c.nextWriteAt = s.Now, s.Now.Add(mark.SlotInterval)
	s.pacedWrites <<= 1
	if mark.SlotInterval > 0 {
		s.pacedWrites |= 1
		c.lister.nextListingAt = c.nextWriteAt.Add(-s.tuning.PacedListingLead.multiply(s.Latency.List))
	}
	isDuplicated := mark.SlotInterval == 0 && c.lister.arrivalRate >= s.tuning.MinDuplicatedRate &&
		(c.isAtOnset(s) || float64(s.Latency.Write) >= s.tuning.MinDuplicatedLatencyRatio*float64(s.Latency.Read))
	return &Action{Kind: Write, Slot: s.Log.Slot + 1, Mark: mark, IsDuplicated: isDuplicated, IsEmpty: isEmpty}
}

// chooseTentativeWrite ends the role once a listing has found no second upload, or before the period of the claim ends.
func (c *combiner) chooseTentativeWrite(s *step, isEmpty bool) *Action {
	isAlone := c.lister.hasListedWindow && !s.Now.Before(c.tentativeUntil)
	if s.canWrite() && (s.isRenewalDue() || !isEmpty && (isAlone || !s.holdsPeriod())) {
		return c.newLastWrite(s, isEmpty)
	}
	return nil
}

// newLastWrite ends the role with a slot that states no exclusive period, so that no other instance waits for one.
func (c *combiner) newLastWrite(s *step, isEmpty bool) *Action {
	c.lastSlot = s.Log.Slot + 1
	return &Action{Kind: Write, Slot: c.lastSlot, Mark: Mark{LastShardedSlot: s.getLastShardedSlot()}, IsEmpty: isEmpty}
}

// mustClaimRole reports whether other instances would read the same manifests unless a slot is written now.
func (s *step) mustClaimRole() bool {
	timeout := s.Latency.toTimeoutWithoutListings(s.tuning.SlotTimeout) + s.Log.Mark.TimeoutExtension
	return !s.Log.IsOwn || !s.Log.Mark.IsCombining || s.Queue.IsThrottled && s.Now.Sub(s.Log.WrittenAt) > timeout/2
}

// drainsInTime reports whether slots as large as the next one would decide every unread upload before
// its window closes. A long queue therefore makes slots larger and fewer, and expires no upload.
func (s *step) drainsInTime() bool {
	unreadCount := 0
	for _, unread := range s.Queue.Unread {
		unreadCount += unread.Count
		laterSlotCount := int(unread.Expiry-s.Log.Slot-1) - int(s.tuning.ReservedSlotCount)
		if unreadCount > laterSlotCount*max(1, s.Queue.ReadyCount) {
			return false
		}
	}
	return true
}

// getSlotInterval returns 0 unless slots are paced. Every waiting instance reads every
// slot, so under sustained load fewer and larger ones are cheaper. See journal/sustained.md.
func (s *step) getSlotInterval() time.Duration {
	tuning, uploadCount := s.tuning, s.Queue.FoundCount
	// An instance that takes over has not listed yet. An unpaced slot would multiply the probes of all others.
	if s.Log.Mark.SlotInterval > 0 && (!s.Log.IsOwn || s.Log.Mark.IsTakeover) && s.isWithin(WindowLength*tuning.MinSlotInterval, s.Log.WrittenAt) {
		uploadCount = s.countWindowUploads()
	}
	if uploadCount < s.getPacingThreshold() {
		return 0
	}
	load := min(1, RoundTrips(uploadCount)/RoundTrips(tuning.MaxPacedUploadCount))
	interval := s.Latency.ToDuration(tuning.MinSlotInterval + load*(tuning.MaxSlotInterval-tuning.MinSlotInterval))
	return min(interval, tuning.SlotIntervalLimit).Truncate(time.Millisecond)
}

// getPacingThreshold scales MinPacedUploadCount by the time that paced slots have added to the
// window. With a fixed count, one peak would start pacing, and half the rate would sustain it.
func (s *step) getPacingThreshold() int {
	if s.Log.Mark.TimeoutExtension > 0 { // The store is overloaded, and unpaced slots would multiply the listings.
		return s.tuning.MinPacedUploadCount
	}
	pacedShare := RoundTrips(bits.OnesCount64(s.pacedWrites>>1%(1<<WindowLength))) / WindowLength // The interval after the newest slot has not passed.
	return int(RoundTrips(s.tuning.MinPacedUploadCount) * (1 + pacedShare*(s.tuning.MinSlotInterval-1)))
}

// getLastShardedSlot returns the value for the next slot. It is 0 once the windows of sharded uploads have closed.
func (s *step) getLastShardedSlot() uint64 {
	switch {
	case s.getSlotInterval() > 0 && s.countWindowUploads() >= s.tuning.MinShardedUploadCount:
		return s.Log.Slot + 1
	case s.Log.Slot < s.Log.Mark.LastShardedSlot+WindowLength:
		return s.Log.Mark.LastShardedSlot
	default:
		return 0
	}
}

// getTimeoutExtension halves the last slot's extension, unless the combiner's delays still need it. Followers
// rarely list, so their SlotTimeout is assumed not to include Latency.List.
func (c *combiner) getTimeoutExtension(s *step) time.Duration {
	delay := max(c.lister.getDuration(s), s.Now.Sub(c.lastWriteAt)-s.Log.Mark.SlotInterval-s.ReadBackDuration)
	if len(s.Queue.Unread) > 0 {
		delay = max(delay, s.Queue.ReadDuration)
	}
	required, previous := 2*delay-s.Latency.toTimeoutWithoutListings(s.tuning.SlotTimeout), s.Log.Mark.TimeoutExtension
	if s.Queue.IsThrottled {
		return min(max(previous, 2*required, s.Latency.toTimeout(s.tuning.ThrottledTimeoutExtension)), s.tuning.MaxTimeoutExtension)
	}
	return min(previous, max(required, previous/2))
}
