package repostate

import (
	"slices"
	"strings"

	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

// LFSObject is one Git LFS object, stored under the key LFSPrefix + OID.
type LFSObject struct {
	_    struct{} `cbor:",toarray"`
	OID  string
	Size int64
	// LFSPrefix is a result of keys.GetLFSKeyStem.
	LFSPrefix string
	// Slot is the slot that added the object.
	Slot uint64
}

func (o LFSObject) getKey() string { return o.OID }

func (o LFSObject) getSlot() uint64 { return o.Slot }

// GetStoreKey returns the key of the content.
func (o LFSObject) GetStoreKey() string { return o.LFSPrefix + o.OID }

// GetDirectory returns the Pack.Key of the LFS prefix that protects the object.
func (o LFSObject) GetDirectory() string {
	return o.LFSPrefix[:strings.LastIndexByte(o.LFSPrefix, '/')+1]
}

// NewLFSObject returns the object that an upload stores and registers after s, a state of name.
func (s *State) NewLFSObject(name reponame.Name, oid string, size int64) LFSObject {
	return LFSObject{OID: oid, Size: size, LFSPrefix: keys.GetLFSKeyStem(name, s.CreatedSlot, s.LFSFloor)}
}

// HasLFSKey reports whether the repository has an object under key.
func (s *State) HasLFSKey(key keys.LFSKey) bool {
	registered, isRegistered := s.LFSObjects.Get(key.OID)
	return isRegistered && registered.LFSPrefix == keys.GetLFSKeyStem(key.Repository, key.CreatedSlot, key.Base)
}

// ListProtectedLFSPrefixes returns the keys of the LFS prefixes that are live or pinned. One may repeat.
func (s *State) ListProtectedLFSPrefixes() (prefixes []string) {
	for _, protected := range s.ListPackEntries() {
		if protected.IsLFSPrefix() {
			prefixes = append(prefixes, protected.Key)
		}
	}
	return prefixes
}

// ListPinsOfLFSPrefix returns the pins that may have been placed while prefix was live.
func (s *State) ListPinsOfLFSPrefix(prefix string) []Pin {
	periods := copyWithout(s.Retained, func(retained RetainedPack) bool { return retained.Pack.Key != prefix })
	for _, live := range s.LFSPrefixes {
		if live.Key == prefix {
			periods = append(periods, RetainedPack{Pack: live, RemovedAt: s.Sequence})
		}
	}
	return copyWithout(s.Pins, func(pin Pin) bool { return pin.Kind != ReplacementPin && !slices.ContainsFunc(periods, pin.Covers) })
}

// AddLFSObjects registers stored Git LFS objects, which are results of NewLFSObject on the state at Operation.ValidatedAt.
type AddLFSObjects struct {
	Objects []LFSObject `cbor:"1,keyasint"`
}

func (a *AddLFSObjects) evaluateOperation(state *State, operation *Operation) Verdict {
	return getFirstRejection(state.checkActive(), state.checkValidation(operation), state.checkLFSKeys(a.Objects))
}

func (a *AddLFSObjects) apply(state draftState, _ *Operation) {
	for _, lfsObject := range a.Objects {
		if index, isCondemned := slices.BinarySearch(state.CondemnedLFSObjects, lfsObject.OID); isCondemned {
			state.CondemnedLFSObjects = slices.Concat(state.CondemnedLFSObjects[:index], state.CondemnedLFSObjects[index+1:])
		}
		// Only a RetireLFSObjects may take a key from the repository, because a pinned state may have it.
		if registered, isRegistered := state.LFSObjects.Get(lfsObject.OID); isRegistered && state.LFSFloor > 0 {
			lfsObject = registered
		}
		state.addLFSObjects([]LFSObject{lfsObject})
		if !slices.ContainsFunc(state.LFSPrefixes, func(lfsPrefix *Pack) bool { return lfsPrefix.Key == lfsObject.GetDirectory() }) {
			state.addPack(&Pack{Key: lfsObject.GetDirectory()}, state.Sequence)
		}
	}
}

func (s draftState) addLFSObjects(lfsObjects []LFSObject) {
	for _, lfsObject := range lfsObjects {
		lfsObject.Slot = s.Slot
		s.LFSObjects.set(s.Slot, &lfsObject)
	}
}
