package repostate

import "slices"

// State.Checks, State.RequestIndex and State.RequestKeys are expiring tables. A delta checkpoint holds only their new records. They lose
// records only by a horizon, the slot through which all are dropped, so no checkpoint lists removals. See journal/queue-and-checks.md.

// RecordHorizons holds the horizon of each expiring table.
type RecordHorizons struct {
	Checks       uint64 `cbor:"1,keyasint,omitempty"`
	RequestIndex uint64 `cbor:"2,keyasint,omitempty"`
	RequestKeys  uint64 `cbor:"180,keyasint,omitempty"`
}

// ExpireRecords drops the records of the expiring tables through a slot. Collection submits it, because no rule may read a time.
type ExpireRecords struct {
	ThroughSlot uint64 `cbor:"1,keyasint"`
	// KeysThroughSlot replaces ThroughSlot for State.RequestKeys, which expire sooner.
	KeysThroughSlot uint64 `cbor:"180,keyasint,omitempty"`
}

func (e *ExpireRecords) evaluateOperation(state *State, _ *Operation) Verdict {
	if e.ThroughSlot == 0 { // State.RequestKeys has records in every status.
		return Verdict{}
	}
	return state.checkActive()
}

func (e *ExpireRecords) apply(state draftState, _ *Operation) {
	horizon := min(e.ThroughSlot, state.Slot-1) // Later operations of the slot add records.
	state.expireChecks(horizon)
	state.expireRequests(horizon)
	state.expireRequestKeys(min(e.KeysThroughSlot, state.Slot-1))
}

// CountExpiringRecords returns the number of records in the expiring tables.
func (s *State) CountExpiringRecords() int {
	return s.Checks.Len() + s.RequestIndex.Len() + s.RequestKeys.Len()
}

// ListExpiringRecordSlots returns, in ascending order, the distinct slots in State.Checks and State.RequestIndex.
func (s *State) ListExpiringRecordSlots() []uint64 {
	return sortDistinct(append(listRecordSlots(s.Checks), listRecordSlots(s.RequestIndex)...))
}

func sortDistinct(slots []uint64) []uint64 {
	slices.Sort(slots)
	return slices.Compact(slots)
}

func listRecordSlots[T Entry](table Map[T]) []uint64 {
	slots := make([]uint64, 0, table.Len())
	for record := range table.All() {
		slots = append(slots, record.getSlot())
	}
	return slots
}

// findEvictionHorizon returns the horizon that drops the oldest quarter of table. It spares the records of currentSlot.
func findEvictionHorizon[T Entry](table Map[T], currentSlot uint64) uint64 {
	slots := listRecordSlots(table)
	slices.Sort(slots)
	return min(slots[len(slots)/4], currentSlot-1)
}

// dropRecordsThrough modifies table, which belongs to the unpublished state of slot.
func dropRecordsThrough[T Entry](table *Map[T], slot, horizon uint64) {
	var kept Map[T]
	for _, chunk := range table.chunks {
		for _, record := range chunk.entries {
			if (*record).getSlot() > horizon {
				kept.set(slot, record)
			}
		}
	}
	*table = kept
}

// applyTableChanges sets the expiring tables of s to those of checkpoint. It shares the records of previous unless sharedSlot is 0.
func (s draftState) applyTableChanges(previous *State, checkpoint *Checkpoint, sharedSlot uint64) {
	if sharedSlot != 0 {
		s.Checks, s.RequestIndex, s.RequestKeys = previous.Checks, previous.RequestIndex, previous.RequestKeys
	}
	if s.RecordHorizons.Checks > previous.RecordHorizons.Checks {
		dropRecordsThrough(&s.Checks, s.Slot, s.RecordHorizons.Checks)
	}
	if s.RecordHorizons.RequestIndex > previous.RecordHorizons.RequestIndex {
		dropRecordsThrough(&s.RequestIndex, s.Slot, s.RecordHorizons.RequestIndex)
	}
	if s.RecordHorizons.RequestKeys > previous.RecordHorizons.RequestKeys {
		dropRecordsThrough(&s.RequestKeys, s.Slot, s.RecordHorizons.RequestKeys)
	}
	setChangedEntries(&s.RequestKeys, s.Slot, checkpoint.RequestKeys, sharedSlot)
	setChangedEntries(&s.Checks, s.Slot, checkpoint.Checks, sharedSlot)
	setChangedEntries(&s.RequestIndex, s.Slot, checkpoint.RequestIndex, sharedSlot)
}
