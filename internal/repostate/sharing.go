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
	// KeepsVolumes releases only the packs, and leaves the pins on the volumes.
	KeepsVolumes bool `cbor:"2,keyasint,omitempty"`
}

func (*Unpin) judge(*State, *Operation) Verdict { return Verdict{} }

func (u *Unpin) apply(state *State) {
	for _, id := range u.PinIDs {
		if u.KeepsVolumes {
			state.narrowPin(id)
		} else {
			state.removePin(id)
		}
	}
}

// ReleaseSource forgets a Source. It follows the Unpin in the source's log,
// so that a crash between the two leaves the work discoverable.
type ReleaseSource struct {
	Source Source `cbor:"1,keyasint"`
	// KeepsVolumes is that of the Unpin. It keeps the Source, with IsVolumesOnly set.
	KeepsVolumes bool `cbor:"2,keyasint,omitempty"`
}

func (r *ReleaseSource) judge(state *State, _ *Operation) Verdict {
	if !state.CanReleaseSource(r.Source) || !r.KeepsVolumes && state.NeedsSource(r.Source) {
		return reject(Invalid, "packs of %s are still live or pinned", r.Source.Name)
	}
	return Verdict{}
}

func (r *ReleaseSource) apply(state *State) {
	isReleased := func(source Source) bool { return source.AddedAt == r.Source.AddedAt }
	if !r.KeepsVolumes {
		state.Sources = copyWithout(state.Sources, isReleased)
	} else if index := slices.IndexFunc(state.Sources, isReleased); index >= 0 {
		state.Sources = slices.Clone(state.Sources)
		state.Sources[index].IsVolumesOnly = true
	}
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
