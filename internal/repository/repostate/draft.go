package repostate

import "slices"

// draftState is a State that is not published yet. Only it has methods that modify the state.
type draftState struct {
	*State
	// lookups is the Decision.RefLookups of the decision that is being applied. With isRecording, its effect fills that.
	lookups     *RefLookups
	isRecording bool
}

// beginSlot returns a copy of s whose appends cannot reach s.
func (s *State) beginSlot(slot uint64, stamp Stamp, hash SlotHash) draftState {
	next := draftState{State: new(*s)}
	next.Slot, next.Stamp, next.Hash, next.hasEarlierVersion = slot, stamp, hash, false
	next.HasUploadShards = s.HasUploadShards || stamp.LastShardedSlot > 0
	next.Packs, next.LFSPrefixes, next.Retained = slices.Clip(s.Packs), slices.Clip(s.LFSPrefixes), slices.Clip(s.Retained)
	next.Pins, next.Sources, next.Tombstones = slices.Clip(s.Pins), slices.Clip(s.Sources), slices.Clip(s.Tombstones)
	next.Receipts = s.Receipts.clip()
	next.SlotReservationSeconds = 0
	next.dropExpiredLeases()
	return next
}

func (s draftState) applyDecision(decision Decision) {
	if decision.EndsRequest() {
		s.Receipts.addDecision(s.Slot, decision)
	}
	if !decision.Verdict.IsAccepted() {
		return
	}
	s.Sequence++
	s.lookups = decision.RefLookups
	change, _ := decision.Operation.getChange()
	inputs := s.findInputs(decision.Operation)
	if !s.isPushToOtherRefs(decision.Operation) {
		defer s.recordHeadChange(decision.Operation, s.GetHeadID())
	}
	spared := s.getSparedCopies(decision.Operation, inputs)
	change.apply(s, decision.Operation)
	s.dropUnusedRuns(decision.Operation, inputs)
	s.addRequestKeys(decision.Operation)
	s.Spared = spared
	if pack := decision.Operation.Pack; pack != nil {
		// Two instances may build the same bytes on the same base, and so under one key.
		isSame := func(live *Pack) bool { return live.Key == pack.Key && !isSealed(live) }
		if decision.Operation.Push == nil && slices.ContainsFunc(s.Packs, isSame) {
			s.Packs = s.removePacks(s.Packs, isSame)
		}
		origins := append(s.findSources(decision.Operation), inputs...)
		added := s.addPack(pack, s.Sequence)
		added.Contents, added.IsPromoted = s.getContentRange(origins), addsPromotedPack(decision.Operation, inputs)
		added.FirstSlot = s.findFirstSlot(origins)
	}
}

// isPushToOtherRefs reports whether operation leaves an existing default branch unchanged, without a lookup of that ref.
func (s draftState) isPushToOtherRefs(operation *Operation) bool {
	push := operation.Push
	return push != nil && push.Configure == nil && s.Exists() && !slices.ContainsFunc(push.Updates, func(update RefUpdate) bool { return update.Name == s.Head })
}
