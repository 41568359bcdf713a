package repostate

import "slices"

// An erasure is a Reset to a deleted repository without a history. It follows any state, so it
// can replace any earlier slot of a purged log. See journal/log-erasure.md.

// IsErasable reports whether the repository is deleted, and nothing can be restored from its log or depends on it.
func (s *State) IsErasable() bool {
	return (s.Status == Deleted || s.Status == Absent) && len(s.Pins)+len(s.Sources)+len(s.Retained) == 0
}

// NewErasure returns the erasure for the slot after s, which must be erasable.
func (s *State) NewErasure(stamp Stamp) *SlotRecord {
	record := s.newErasure(s.Slot+1, stamp, s.decided.listUnexpired(s.Slot), s.Receipts)
	record.GetReset().State.RequestKeys = listChangedEntries(s.RequestKeys, 0)
	return record
}

// EraseRecord returns the erasure that replaces record, an earlier slot of the log of s. It keeps the stamp and the IDs of
// uploads and requests, by which an instance recognizes that the slot is not lost, and that it has decided those.
func (s *State) EraseRecord(record *SlotRecord) *SlotRecord {
	if reset := record.GetReset(); reset != nil {
		return s.newErasure(record.Slot, record.Stamp, reset.State.Decided, reset.State.Metadata.Receipts)
	}
	var receipts Receipts
	for _, decision := range record.Decisions {
		if decision.Verdict.IsAccepted() && decision.EndsRequest() {
			receipts.Others = append(receipts.Others, Receipt{RequestID: decision.Operation.RequestID, Slot: record.Slot})
		}
	}
	return s.newErasure(record.Slot, record.Stamp, decidedSet{}.add(0, record.Decisions).listUnexpired(0), receipts)
}

func (s *State) newErasure(slot uint64, stamp Stamp, decided []DecidedUpload, receipts Receipts) *SlotRecord {
	// The IDs of pins are sequence numbers, and are never reused.
	erased := State{Metadata: Metadata{Slot: slot - 1, Sequence: s.Sequence, Status: Deleted, HasUploadShards: s.HasUploadShards, Receipts: receipts}}
	reset := &Reset{State: erased.NewCheckpoint(0), IsErasure: true}
	reset.State.Decided = decided
	return reset.NewRecord("", stamp)
}

// applyErasure dates every change to the current slot, so that no earlier precondition holds.
func (s draftState) applyErasure() {
	s.CreatedSlot, s.FirstSlot, s.DeletedSlot, s.ConfiguredSlot, s.PrunedThroughSlot = s.Slot, s.Slot, s.Slot, s.Slot, s.Slot
}

// MayHideVerdict reports whether a slot that r rebuilds or erases may have decided the upload of window. state follows r, which may be nil.
func (r *Reset) MayHideVerdict(state *State, window UploadWindow) bool {
	if r != nil && r.IsErasure {
		return slices.ContainsFunc(r.State.Decided, func(upload DecidedUpload) bool { return upload.ID == window.ID })
	}
	return r != nil && !state.NeedsDecision(window)
}

// IsErasure reports whether the operation replaces the history up to its slot.
func (o *Operation) IsErasure() bool { return o.Reset != nil && o.Reset.IsErasure }

// ListErasedRequests returns the accepted requests of the slot that the operation has replaced, if it is an erasure.
func (o *Operation) ListErasedRequests() (ids []RequestID) {
	if !o.IsErasure() {
		return nil
	}
	for _, receipt := range o.Reset.State.Metadata.Receipts.Others {
		if receipt.Slot > o.Reset.State.Metadata.Slot {
			ids = append(ids, receipt.RequestID)
		}
	}
	return ids
}

// IsErasure reports whether the record holds an erasure.
func (r *SlotRecord) IsErasure() bool { return r.GetReset() != nil && r.GetReset().IsErasure }

// ErasesSlot reports whether slot or its predecessor may have been replaced.
func (s ResetSummary) ErasesSlot(slot uint64) bool { return slot < s.LastErasureSlot }
