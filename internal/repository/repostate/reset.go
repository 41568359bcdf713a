package repostate

// Reset replaces the state of a log whose slots no longer yield one. Only a repair writes it, alone in its slot.
type Reset struct {
	// State is a full checkpoint of the repaired history at the preceding slot.
	State *Checkpoint `cbor:"1,keyasint"`
}

// ResetSummary describes the last Reset of a log. It is the zero value if there was none.
type ResetSummary struct {
	Slot uint64 `cbor:"1,keyasint"`
}

// GetReset returns the Reset that the record holds, or nil.
func (r *Record) GetReset() *Reset {
	if len(r.Decisions) != 1 || !r.Decisions[0].Verdict.IsAccepted() {
		return nil
	}
	return r.Decisions[0].Operation.Reset
}

func (*Reset) evaluateOperation(*State, *Operation) Verdict {
	return reject(Invalid, "a reset cannot be proposed")
}

// apply raises both floors to its own slot, which no floor of a lost slot exceeds.
func (r *Reset) apply(state *State, _ *Operation) {
	next := new(State).ApplyCheckpoint(r.State).beginSlot(state.Slot, state.Stamp, state.Hash)
	next.Sequence++
	next.Floor, next.ValidationFloor, next.DeltaHorizon = next.Slot, next.Slot, next.Slot
	next.LastReset = ResetSummary{Slot: next.Slot}
	*state = *next
}
