package repostate

import (
	"cmp"
	"slices"

	"github.com/veltrane/packlog/internal/repository/reponame"
)

// RetainedPack is a pack or LFS prefix that stopped being live while a pin covered it.
type RetainedPack struct {
	_    struct{} `cbor:",toarray"`
	Pack *Pack
	// RemovedAt is the State.Sequence of the operation that removed the pack.
	RemovedAt uint64
}

func (r RetainedPack) getLiveSince() uint64 { return max(r.Pack.AddedAt, r.Pack.RestoredAt) }

// PinKind is the reason for a pin.
type PinKind uint8

// The values are stored in the bucket.
const (
	// ForkPin protects what a fork or a renamed repository inherited.
	ForkPin PinKind = iota
	// DeletionPin keeps a deleted repository restorable. It has no holder.
	DeletionPin
	// ReplacementPin stands for a ForkPin that a restored log lacks. It need not cover all that its holder inherited.
	ReplacementPin
)

// Pin protects from collection everything that was live when it was accepted.
type Pin struct {
	_ struct{} `cbor:",toarray"`
	// ID is the State.Sequence of the operation that placed the pin.
	ID uint64
	// Holder is the fork. It is empty in a DeletionPin.
	Holder reponame.Name
	// HolderSlot is the ValidatedAt of the Create operation in the holder's log.
	HolderSlot uint64
	Slot       uint64
	Time       Timestamp
	// IsLFSOnly means that the holder still uses Git LFS objects, but no pack.
	IsLFSOnly bool
	Kind      PinKind
	// SourceAddedAt is set in a ReplacementPin, instead of HolderSlot. It is the Source.AddedAt in the holder's state.
	SourceAddedAt uint64
	// KeptPacks, unless empty, holds the only packs that the holder still uses.
	KeptPacks PackSet
}

// Covers reports whether the pin protects retained.
func (p Pin) Covers(retained RetainedPack) bool {
	return retained.getLiveSince() <= p.ID && p.ID <= retained.RemovedAt && (retained.Pack.IsLFSPrefix() || !p.IsLFSOnly && p.keepsPack(retained.Pack))
}

// keepsPack applies KeptPacks. A placeholder may stand for any pack, and the members of a live cohort end together.
func (p Pin) keepsPack(pack *Pack) bool {
	return p.KeptPacks == "" || pack.IsCohort() || pack.Cohort != nil && !pack.Cohort.IsRetained() || p.KeptPacks.ContainsPack(pack)
}

// KeepsPacks reports whether the pin has not been narrowed to exclude one of packs.
func (p Pin) KeepsPacks(packs PackSet) bool {
	return p.KeptPacks == "" || p.KeptPacks.ContainsSet(packs)
}

// GetPin returns the pin with the given ID.
func (s *State) GetPin(id uint64) (Pin, bool) {
	if index, found := s.searchPins(id); found {
		return s.Pins[index], true
	}
	return Pin{}, false
}

// searchPins returns the index of the first pin with at least the given ID. addPin keeps the pins sorted by ID.
func (s *State) searchPins(id uint64) (index int, found bool) {
	return slices.BinarySearchFunc(s.Pins, id, func(pin Pin, id uint64) int { return cmp.Compare(pin.ID, id) })
}

// GetDeletedPacks returns the packs and LFS prefixes that were live when the Delete
// that placed pin pinID was accepted.
func (s *State) GetDeletedPacks(pinID uint64) []*Pack {
	var packs []*Pack
	for _, retained := range s.Retained {
		if retained.RemovedAt == pinID {
			packs = append(packs, retained.Pack)
		}
	}
	return packs
}

func (s *State) isPinned(retained RetainedPack) bool {
	first, _ := s.searchPins(retained.getLiveSince())
	for _, pin := range s.Pins[first:] {
		if pin.ID > retained.RemovedAt || pin.Covers(retained) {
			return pin.Covers(retained)
		}
	}
	return false
}

func (s draftState) addPin(pin Pin) {
	pin.ID, pin.Slot, pin.Time = s.Sequence, s.Slot, s.Time
	s.Pins = append(s.Pins, pin)
}

func (s draftState) removePin(id uint64) { (&Unpin{PinIDs: []uint64{id}}).apply(s, nil) }

func (s draftState) dropUnpinned() {
	s.Retained = copyWithout(s.Retained, func(retained RetainedPack) bool { return !s.isPinned(retained) })
	s.RetainedCohorts = copyWithout(s.RetainedCohorts, func(cohort *Cohort) bool { return !s.isPinned(cohort.newPlaceholder()) })
	s.dropUnusedRefFiles()
}

// AddPin pins the live packs and LFS prefixes for a fork. The pin's ID is the
// Sequence of the state right after the operation.
type AddPin struct {
	Holder        reponame.Name `cbor:"1,keyasint"`
	HolderSlot    uint64        `cbor:"2,keyasint,omitempty"`
	Kind          PinKind       `cbor:"3,keyasint,omitempty"`
	SourceAddedAt uint64        `cbor:"4,keyasint,omitempty"`
}

func (a *AddPin) evaluateOperation(state *State, _ *Operation) Verdict {
	if a.Holder == "" {
		return reject(Invalid, "pin has no holder")
	}
	return state.checkExists()
}

func (a *AddPin) apply(state draftState, _ *Operation) {
	state.addPin(Pin{Kind: a.Kind, Holder: a.Holder, HolderSlot: a.HolderSlot, SourceAddedAt: a.SourceAddedAt})
}

// Unpin removes pins. It is valid in every Status, and ignores unknown IDs.
type Unpin struct {
	PinIDs []uint64 `cbor:"1,keyasint"`
	// KeepsLFSPrefixes releases only the packs, and leaves the pins on the LFS prefixes.
	KeepsLFSPrefixes bool `cbor:"2,keyasint,omitempty"`
	// KeptPacks, with KeepsLFSPrefixes, narrows the pins to the packs that their holder used after HolderSlot of its log.
	KeptPacks  PackSet `cbor:"215,keyasint,omitzero"`
	HolderSlot uint64  `cbor:"216,keyasint,omitempty"`
}

func (*Unpin) evaluateOperation(*State, *Operation) Verdict { return Verdict{} }

func (u *Unpin) apply(state draftState, _ *Operation) {
	isReleased := make(map[uint64]bool, len(u.PinIDs))
	for _, id := range u.PinIDs {
		isReleased[id] = true
	}
	state.Pins = copyWithout(state.Pins, func(pin Pin) bool { return isReleased[pin.ID] && !u.KeepsLFSPrefixes })
	for index, pin := range state.Pins {
		if isReleased[pin.ID] {
			kept := u.KeptPacks.Intersect(cmp.Or(pin.KeptPacks, u.KeptPacks))
			if pin.IsLFSOnly {
				kept = ""
			}
			state.Pins[index].KeptPacks, state.Pins[index].IsLFSOnly = kept, kept == ""
		}
	}
	state.dropUnpinned()
}
