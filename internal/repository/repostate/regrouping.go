package repostate

// AdvanceRegrouping records that a regrouping has examined the segments before Sequence, and has left those that lose no blob as they are.
type AdvanceRegrouping struct {
	// Sequence bounds their Pack.AddedAt.
	Sequence uint64 `cbor:"1,keyasint"`
}

func (*AdvanceRegrouping) evaluateOperation(state *State, _ *Operation) Verdict {
	return state.checkActive()
}

func (a *AdvanceRegrouping) apply(state draftState, _ *Operation) {
	state.RegroupedSequence = max(state.RegroupedSequence, min(a.Sequence, state.Sequence))
}
