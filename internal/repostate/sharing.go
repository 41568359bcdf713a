package repostate

import (
	"slices"

	"github.com/veltrane/packlog/internal/reponame"
)

// AddPin pins the live packs and volumes for a fork. The pin's ID is the
// Sequence of the state right after the operation.
type AddPin struct {
	Holder     reponame.Name `cbor:"1,keyasint"`
	HolderSlot uint64        `cbor:"2,keyasint,omitempty"`
}

func (a *AddPin) judge(state *State, _ *Operation) Verdict {
	if a.Holder == "" {
		return reject(Invalid, "pin has no holder")
	}
	return state.checkExists()
}

func (a *AddPin) apply(state *State) { state.addPin(a.Holder, a.HolderSlot) }

func (s *State) addPin(holder reponame.Name, holderSlot uint64) {
	s.Pins = append(s.Pins, Pin{ID: s.Sequence, Holder: holder, HolderSlot: holderSlot, Slot: s.Slot, Time: s.Time})
}

// Unpin removes pins. It is valid in every Status, and ignores unknown IDs.
type Unpin struct {
	PinIDs []uint64 `cbor:"1,keyasint"`
}

func (*Unpin) judge(*State, *Operation) Verdict { return Verdict{} }

func (u *Unpin) apply(state *State) {
	for _, id := range u.PinIDs {
		state.removePin(id)
	}
}

// ReleaseSource forgets a Source. It follows the Unpin in the source's log,
// so that a crash between the two leaves the work discoverable.
type ReleaseSource struct {
	Source Source `cbor:"1,keyasint"`
}

func (r *ReleaseSource) judge(state *State, _ *Operation) Verdict {
	if state.NeedsSource(r.Source) {
		return reject(Invalid, "packs of %s are still live or pinned", r.Source.Name)
	}
	return Verdict{}
}

func (r *ReleaseSource) apply(state *State) {
	state.Sources = copyWithout(state.Sources, func(source Source) bool { return source == r.Source })
}

// AddLargeObjects registers stored Git LFS objects. Their Volume must be the
// one for the CreatedSlot of the state at Operation.ValidatedAt.
type AddLargeObjects struct {
	Objects []LargeObject `cbor:"1,keyasint"`
}

func (*AddLargeObjects) judge(state *State, operation *Operation) Verdict {
	return getFirstRejection(state.checkActive(), state.checkValidation(operation))
}

func (a *AddLargeObjects) apply(state *State) {
	state.addLargeObjects(a.Objects)
	for _, largeObject := range a.Objects {
		if !slices.ContainsFunc(state.Volumes, func(volume *Pack) bool { return volume.Key == largeObject.Volume }) {
			state.addPack(&Pack{Key: largeObject.Volume}, state.Sequence)
		}
	}
}

func (s *State) addLargeObjects(largeObjects []LargeObject) {
	for _, largeObject := range largeObjects {
		largeObject.Slot = s.Slot
		s.LargeObjects.set(s.Slot, &largeObject)
	}
}
