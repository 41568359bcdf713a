package commitpolicy

import "slices"

// contender is the role of an instance that knows of no combiner. On a quiet log it writes its
// own uploads directly. At any sign of contention it lists the first uploads, which shows
// whether others wait and, since keys hold manifests, also gives it its first batch.
type contender struct {
	lostRaceCount int
	// ranking is the last one, until a direct write uses it up.
	ranking *Ranking
	// claimedSlot is that of the last write that claims the combiner's role, or 0.
	claimedSlot uint64
	// isClaimEmpty means that this write precedes the first upload.
	isClaimEmpty bool
	// rankedSlot is the slot that was next at the start of the last ranking.
	rankedSlot uint64
}

func (c *contender) chooseSuccessor(s *step) role {
	if s.expectsCombiner() {
		return &follower{}
	}
	if s.Log.Slot == c.claimedSlot && s.Log.IsOwn && s.Log.Mark.IsTakeover {
		if c.isClaimEmpty {
			return newTentativeCombiner(s)
		}
		return newCombiner(s, s.tuning.MinDuplicatedRate, s.tuning.MaxConcurrentListings)
	}
	if s.isRankingOverdue() {
		return &challenger{slot: s.Log.Slot + 1}
	}
	if c.ranking == nil {
		return nil
	}
	isCrowded := c.ranking.IsTruncated && !s.Log.IsOwn
	switch {
	case isCrowded && s.inFlight.hasSlot(Write, s.Log.Slot+1):
		return nil
	case isCrowded && c.ranking.Rank >= s.tuning.LeadingCount:
		return &follower{deferredAt: s.Now}
	case isCrowded && !c.ranking.IsOwnListed: // The page holds only decided uploads, so every instance would lead.
		return &challenger{slot: s.Log.Slot + 1}
	case c.ranking.IsTruncated:
		return newCombiner(s, float64(s.Queue.FoundCount), 1)
	case !s.Queue.isEmpty() || c.lostRaceCount >= s.tuning.MaxLostRaceCount:
		return newCombiner(s, float64(s.Queue.FoundCount), s.tuning.MaxConcurrentListings)
	default:
		return nil
	}
}

func (c *contender) chooseAction(s *step) *Action {
	isRanking, isWriting := s.inFlight.countKind(Rank) > 0, s.inFlight.hasSlot(Write, s.Log.Slot+1)
	isContended := c.lostRaceCount > 0 || !s.Log.IsOwn && s.isWithin(s.tuning.ContendedAge, s.Log.WrittenAt)
	switch {
	case s.Backlog.StoredCount == 0 && c.claimedSlot == 0 && s.canWrite() && s.expectsBurst():
		c.claimedSlot, c.isClaimEmpty = s.Log.Slot+1, true
		return &Action{Kind: Write, Slot: c.claimedSlot, Mark: s.newTakeoverMark(), IsEmpty: true}
	case s.Backlog.StoredCount == 0 && (isRanking || isWriting && c.isClaimEmpty):
		return nil
	case s.Backlog.StoredCount == 0:
		return &Action{Kind: Stop}
	case s.hasOutdatedView():
		return s.chooseCatchUp()
	case s.Log.isBehind() && c.lostRaceCount == 0:
		return s.prober.chooseProbe(s)
	case c.claimsRole(s) && s.canWrite():
		c.claimedSlot, c.isClaimEmpty = s.Log.Slot+1, false
		return &Action{Kind: Write, Slot: c.claimedSlot, Mark: s.newTakeoverMark()}
	case c.claimsRole(s):
		return s.prober.chooseProbe(s)
	case c.ranking == nil && !isRanking && !isWriting && (isContended || s.suspectsContention()),
		s.Log.IsOwn && s.isCrowded() && s.canWrite() && c.rankedSlot <= s.Log.Slot: // A balancer may have begun to use further instances.
		c.rankedSlot = s.Log.Slot + 1
		return s.newRankAction(isContended)
	case s.canWrite() && (!isContended || c.ranking != nil):
		c.ranking = nil
		return &Action{Kind: Write, Slot: s.Log.Slot + 1}
	case s.Log.isBehind() || isRanking && !s.Log.IsOwn:
		return s.prober.chooseProbe(s)
	default:
		return nil
	}
}

// claimsRole reports whether the next slot elects the combiner. With serial listings, the
// rankings of all contenders would delay its first batches. See journal/minio-bursts.md.
// It needs a sign of contention: if the store overwrites one claim by another, both winners write the next slot, which damages the log.
func (c *contender) claimsRole(s *step) bool {
	expectsOthers := c.lostRaceCount > 0 || c.claimedSlot > s.Log.Slot || s.suspectsContention()
	return s.ListingsAreSerial && expectsOthers && s.Backlog.HasPush && !s.Log.IsOwn && s.Log.Slot > 0 && c.lostRaceCount < s.tuning.MaxLostRaceCount
}

func (c *contender) handleResult(action *Action, result Result) {
	switch {
	case action.Kind == Rank:
		c.ranking = &result.Ranking
	case result.IsWon:
		c.lostRaceCount = 0
	case action.Kind == Write:
		c.lostRaceCount++
	}
}

func (s *step) hasOutdatedView() bool {
	maxAge := s.tuning.MaxViewAge
	if s.Log.hasForeignCombiner() {
		maxAge = s.tuning.MaxBusyViewAge
	}
	return s.Backlog.Since.Sub(s.Log.FreshAt) > s.Latency.toTimeout(maxAge)
}

// isRankingOverdue detects a store on which listings queue. Until a slot names a combiner, every new push would add one.
func (s *step) isRankingOverdue() bool {
	timeout := s.Latency.toTimeoutWithoutListings(s.tuning.RankingTimeout) + s.getTakeoverDelay()
	return s.Backlog.StoredCount > 0 && s.canWrite() &&
		slices.ContainsFunc(s.inFlight, func(action *Action) bool { return action.Kind == Rank && s.Log.FreshAt.Sub(action.startedAt) > timeout })
}

// suspectsContention reports whether the instance's own traffic justifies a listing beside a direct write.
// Without it, a burst gets its combiner a round trip later, and an instance with a steady backlog wins every slot.
func (s *step) suspectsContention() bool {
	switch {
	case s.Backlog.UploadingCount+s.Backlog.StoredCount > 1, s.mayWinEveryRace():
		return true
	case (s.Log.Slot+1)%WindowLength == 0 && s.Now.Sub(s.Log.WrittenAt) < s.tuning.MaxTimeoutExtension:
		return true // A slower instance loses every race, even to slots that are far apart. Its doubled window is in the listed range.
	case s.Log.IsOwn:
		return s.isWithin(s.tuning.BackToBackAge, s.Log.WrittenAt)
	default:
		return s.Backlog.HasPush && s.isWithin(s.tuning.SharedUseAge, s.Log.ReadAt)
	}
}

// mayWinEveryRace reports whether other instances may still be reading back the last slot, which this one wrote and so began to read back first.
// It must then list their uploads. See journal/bugs/large-push-waits-for-window-on-minio.md.
func (s *step) mayWinEveryRace() bool {
	return s.ReadBackDuration > 0 && s.Log.IsOwn && s.isWithin(s.tuning.ReadBackLeadAge, s.Log.WrittenAt.Add(s.ReadBackDuration))
}

// newRankAction skips the older uploads, which may be the decided ones of an earlier burst, unless mayWinEveryRace.
func (s *step) newRankAction(isContended bool) *Action {
	expiry := s.Log.Slot + WindowLength
	switch {
	case s.mayWinEveryRace():
		expiry = s.Log.Slot + 1
	case isContended || s.isWithin(s.tuning.MaxViewAge, s.Log.WrittenAt):
		expiry -= s.tuning.PacedRecentSlotCount
	}
	return &Action{Kind: Rank, Ranges: []ExpiryRange{{Expiry: expiry, IncludesLater: true}}, MaxCount: s.tuning.RankedCount}
}
