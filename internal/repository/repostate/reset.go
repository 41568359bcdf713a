package repostate

import (
	"slices"
	"time"
)

// Reset replaces the state of a log whose stored slots no longer yield it. Only a repair or an erasure writes one, alone in
// its slot. It holds the whole state, so a reader can apply it to any earlier one. See journal/repair-by-reset.md.
type Reset struct {
	// State is a full checkpoint of the repaired history at the preceding slot.
	State *Checkpoint `cbor:"1,keyasint"`
	// Substitutes holds the slots in which the repaired history differs from the
	// stored one, including those of earlier Resets. It is sorted by slot.
	Substitutes []Substitute `cbor:"2,keyasint,omitempty"`
	// PackCopies holds a new key for each live pack that a collector with the lost state may delete.
	PackCopies []PackCopy `cbor:"3,keyasint,omitempty"`
	// IsErasure means that erasures replace the earlier slots.
	IsErasure bool `cbor:"4,keyasint,omitempty"`
	// LastErasureSlot is the slot of the last erasure before a repair, or 0.
	LastErasureSlot uint64 `cbor:"5,keyasint,omitempty"`
}

// ReserveSlot asks every writer to leave the next slot to a Reset, which a busy log would otherwise
// always outrun. It is advisory: no verdict depends on it.
type ReserveSlot struct {
	// LifetimeSeconds counts from the time of the slot.
	LifetimeSeconds uint8 `cbor:"1,keyasint"`
}

func (*ReserveSlot) evaluateOperation(*State, *Operation) Verdict { return Verdict{} }

func (r *ReserveSlot) apply(state draftState, _ *Operation) {
	state.SlotReservationSeconds = r.LifetimeSeconds
}

// GetNextSlotDelay returns how long after now a ReserveSlot keeps the next slot. No skew of now extends its lifetime.
func (m *Metadata) GetNextSlotDelay(now time.Time) time.Duration {
	return max(0, time.Duration(m.SlotReservationSeconds)*time.Second-max(0, now.Sub(m.Time.ToTime())))
}

// Substitute is the record that the history of a repaired log has in place of a stored slot.
type Substitute struct {
	Slot uint64 `cbor:"1,keyasint"`
	// Frame is an argument for DecodeRecord.
	Frame []byte `cbor:"2,keyasint"`
}

// PackCopy replaces the live pack SourceKey with an equal one under Key.
type PackCopy struct {
	SourceKey string `cbor:"1,keyasint"`
	Key       string `cbor:"2,keyasint"`
	Base      uint64 `cbor:"3,keyasint"`
}

// ResetSummary describes the last Reset of a log. It is the zero value if there was none.
type ResetSummary struct {
	Slot uint64 `cbor:"1,keyasint"`
	// SupersededSlots holds the slots of Reset.Substitutes.
	SupersededSlots []uint64 `cbor:"2,keyasint,omitempty"`
	// LastErasureSlot is the slot of the last erasure up to Slot, or 0.
	LastErasureSlot uint64 `cbor:"3,keyasint,omitempty"`
}

// SupersedesSlot reports whether the stored content of slot is not part of the history.
func (s ResetSummary) SupersedesSlot(slot uint64) bool {
	_, found := slices.BinarySearch(s.SupersededSlots, slot)
	return found
}

// InterruptsChainAt reports whether, in the repaired history, slot need not hold the hash of its predecessor.
func (s ResetSummary) InterruptsChainAt(slot uint64) bool {
	return s.SupersedesSlot(slot) || s.SupersedesSlot(slot-1) || s.ErasesSlot(slot)
}

// NewRecord returns the record of the slot after r.State, which holds r as an operation of actor.
func (r *Reset) NewRecord(actor string, stamp Stamp) *SlotRecord {
	slot := r.State.Metadata.Slot + 1
	return &SlotRecord{
		Slot: slot, Stamp: stamp, LastResetSlot: slot,
		Decisions: DecisionList{{Expiry: slot, Operation: &Operation{Actor: actor, ValidatedAt: slot - 1, Reset: r}}},
	}
}

// GetSummary returns the Metadata.LastReset of the states from r on.
func (r *Reset) GetSummary() ResetSummary {
	summary := ResetSummary{Slot: r.State.Metadata.Slot + 1, LastErasureSlot: r.LastErasureSlot}
	if r.IsErasure {
		summary.LastErasureSlot = summary.Slot
	}
	for _, substitute := range r.Substitutes {
		summary.SupersededSlots = append(summary.SupersededSlots, substitute.Slot)
	}
	return summary
}

// GetReset returns the Reset that the record holds, or nil.
func (r *SlotRecord) GetReset() *Reset {
	if len(r.Decisions) != 1 || !r.Decisions[0].Verdict.IsAccepted() {
		return nil
	}
	return r.Decisions[0].Operation.Reset
}

// GetLastResetSlot returns the slot of the last Reset up to the record, or 0.
func (r *SlotRecord) GetLastResetSlot() uint64 { return r.LastResetSlot }

func (*Reset) evaluateOperation(*State, *Operation) Verdict {
	return reject(Invalid, "a reset cannot be proposed")
}

// apply raises both floors to its own slot, which no floor of a lost slot exceeds. No delta checkpoint spans it.
func (r *Reset) apply(state draftState, _ *Operation) {
	next := new(State).ApplyCheckpoint(r.State).beginSlot(state.Slot, state.Stamp, state.Hash)
	next.Sequence, next.hasEarlierVersion = next.Sequence+1, state.hasEarlierVersion
	next.Floor, next.ValidationFloor = next.Slot, next.Slot
	next.raiseDeltaHorizon()
	next.LastReset = r.GetSummary()
	next.dissolveCohorts() // The slot of a Seal may be superseded.
	next.replaceWithCopies(r.PackCopies)
	next.dropLiveRefFile()
	if r.IsErasure {
		next.applyErasure()
	}
	*state.State = *next.State
}

// replaceWithCopies keeps the order of the live packs, and retains the pinned sources for the forks that name them.
func (s draftState) replaceWithCopies(copies []PackCopy) {
	copiesBySource := make(map[string]*PackCopy, len(copies))
	for index := range copies {
		copiesBySource[copies[index].SourceKey] = &copies[index]
	}
	s.removePacks(s.Packs, func(pack *Pack) bool { return copiesBySource[pack.Key] != nil })
	s.Packs = slices.Clone(s.Packs)
	for index, source := range s.Packs {
		if packCopy := copiesBySource[source.Key]; packCopy != nil {
			pack := *source
			pack.Key, pack.Base, pack.Contents = packCopy.Key, packCopy.Base, source.getContents()
			pack.RestoredAt = s.Sequence // Earlier pins do not cover the copy.
			s.Packs[index] = &pack
		}
	}
}
