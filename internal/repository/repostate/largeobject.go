package repostate

import "slices"

// LargeObject is one Git LFS object, stored under the key LFSPrefix + OID.
type LargeObject struct {
	_         struct{} `cbor:",toarray"`
	OID       string
	Size      int64
	LFSPrefix string
	// Slot is the slot that added the object.
	Slot uint64
}

func (o LargeObject) getKey() string { return o.OID }

func (o LargeObject) getSlot() uint64 { return o.Slot }

// AddLargeObjects registers stored Git LFS objects. Their LFSPrefix must be the
// one for the CreatedSlot of the state at Operation.ValidatedAt.
type AddLargeObjects struct {
	Objects []LargeObject `cbor:"1,keyasint"`
}

func (*AddLargeObjects) evaluateOperation(state *State, operation *Operation) Verdict {
	return getFirstRejection(state.checkActive(), state.checkValidation(operation))
}

func (a *AddLargeObjects) apply(state draftState, _ *Operation) {
	state.addLargeObjects(a.Objects)
	for _, largeObject := range a.Objects {
		if !slices.ContainsFunc(state.LFSPrefixes, func(lfsPrefix *Pack) bool { return lfsPrefix.Key == largeObject.LFSPrefix }) {
			state.addPack(&Pack{Key: largeObject.LFSPrefix}, state.Sequence)
		}
	}
}

func (s draftState) addLargeObjects(largeObjects []LargeObject) {
	for _, largeObject := range largeObjects {
		largeObject.Slot = s.Slot
		s.LargeObjects.set(s.Slot, &largeObject)
	}
}
