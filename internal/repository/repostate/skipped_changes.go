package repostate

import (
	"iter"
	"slices"
)

// FindSkippedSlots returns the slots that s has skipped by a checkpoint, and that may show a merge which record rejects to have
// only fast-forwarded sources. record follows s. firstSlot exceeds lastSlot if there are none.
func (s *State) FindSkippedSlots(record *SlotRecord) (firstSlot, lastSlot uint64) {
	lastSlot = s.recent.alignTo(s.Slot).horizon
	firstSlot = lastSlot + 1
	for _, decision := range record.Decisions {
		merges, verdict := decision.Operation.Merges, decision.Verdict
		if merges == nil || verdict.Code != Stale || decision.Operation.GetObservedSlot() < s.LastReset.Slot {
			continue
		}
		if slices.ContainsFunc(merges.RequiredRefs, func(required RequiredRef) bool { return required.Name == verdict.Ref }) {
			firstSlot = min(firstSlot, decision.Operation.GetObservedSlot()+1)
		}
	}
	return firstSlot, lastSlot
}

// WithSkippedSlots returns a copy of s that knows the changes of records, which are those of a result of FindSkippedSlots, oldest first.
func (s *State) WithSkippedSlots(records iter.Seq2[*SlotRecord, error]) (*State, error) {
	var earlier recentChanges
	for record, err := range records {
		if err != nil {
			return nil, err
		}
		earlier = earlier.addRecord(record)
	}
	extended, later := *s, s.recent.alignTo(s.Slot)
	if earlier.lastSlot == later.horizon {
		extended.recent = recentChanges{slots: slices.Concat(earlier.slots, later.slots), horizon: earlier.horizon, lastSlot: s.Slot, size: earlier.size + later.size}
	}
	return &extended, nil
}
