package repostate

import (
	"slices"
	"strconv"

	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

// A purge removes Git LFS objects in three operations, between which it may pause for any time. See journal/lfs-removal.md.

// MaxLFSObjectsPerRemoval bounds the OIDs of one operation, to about 400 KB.
const MaxLFSObjectsPerRemoval = 4096

// CondemnLFSObjects makes writes treat objects as missing, while reads still serve them. It replaces the marks of an earlier one.
// Without OIDs it only raises the floors, after which no upload in flight can register its key.
type CondemnLFSObjects struct {
	OIDs []string `cbor:"1,keyasint,omitempty"`
}

func (*CondemnLFSObjects) evaluateOperation(state *State, _ *Operation) Verdict {
	return state.checkExists()
}

func (c *CondemnLFSObjects) apply(state draftState, _ *Operation) {
	state.CondemnedLFSObjects = slices.Sorted(slices.Values(c.OIDs))
	state.LFSFloor, state.ValidationFloor = state.Slot, state.Slot
}

// RetireLFSObjects unregisters those of OIDs that are still condemned, and clears all marks.
// No live pack may have had a pointer to one of them at Operation.ValidatedAt.
type RetireLFSObjects struct {
	OIDs []string `cbor:"1,keyasint,omitempty"`
}

func (*RetireLFSObjects) evaluateOperation(state *State, operation *Operation) Verdict {
	return getFirstRejection(state.checkExists(), state.checkValidation(operation))
}

func (r *RetireLFSObjects) apply(state draftState, _ *Operation) {
	var removed []uint64
	for _, oid := range r.OIDs {
		if state.IsLFSObjectCondemned(oid) {
			state.LFSObjects.remove(state.Slot, oid)
			removed = append(removed, abbreviateOID(oid))
		}
	}
	state.addRemovedLFSObjects(removed)
	state.CondemnedLFSObjects, state.LFSFloor, state.ValidationFloor = nil, state.Slot, state.Slot
	state.raiseDeltaHorizon()
}

// ReleaseLFSKeys precedes the deletion of keys that no repository has or can gain. It is valid in every Status.
// A backup keeps each key of a protected prefix that the log has ever registered, until this operation.
type ReleaseLFSKeys struct {
	Keys []string `cbor:"1,keyasint"`
	// FormerUsers, in the log that owns the prefix, holds the other logs that may have had one of the keys.
	FormerUsers []LogSlot `cbor:"2,keyasint,omitempty"`
}

// LogSlot is a slot of the log of Name.
type LogSlot struct {
	_    struct{} `cbor:",toarray"`
	Name reponame.Name
	Slot uint64
}

func (*ReleaseLFSKeys) evaluateOperation(*State, *Operation) Verdict { return Verdict{} }

// apply changes the state only after a repair has omitted an earlier step, and would otherwise leave a deleted key registered.
func (r *ReleaseLFSKeys) apply(state draftState, _ *Operation) {
	var removed []uint64
	for _, storeKey := range r.Keys {
		if key, ok := keys.ParseLFSObjectKey(storeKey); ok && state.HasLFSKey(key) {
			state.LFSObjects.remove(state.Slot, key.OID)
			removed = append(removed, abbreviateOID(key.OID))
			state.raiseDeltaHorizon()
		}
	}
	state.addRemovedLFSObjects(removed)
}

// addRemovedLFSObjects adds results of abbreviateOID, in any order, to a copy of RemovedLFSObjects.
func (s draftState) addRemovedLFSObjects(abbreviatedOIDs []uint64) {
	if len(abbreviatedOIDs) > 0 {
		merged := slices.Concat(s.RemovedLFSObjects, abbreviatedOIDs)
		slices.Sort(merged)
		s.RemovedLFSObjects = slices.Compact(merged)
	}
}

// hasRemovedLFSObjects reports whether State.RemovedLFSObjects may differ from its value at BaseSlot.
func (c *Checkpoint) hasRemovedLFSObjects() bool {
	return c.BaseSlot == 0 || c.BaseSlot < c.Metadata.CreatedSlot
}

// CountEntries returns the number of refs, of registered and removed Git LFS objects and of expiring records, all of which a full checkpoint stores.
func (s *State) CountEntries() int {
	return s.Refs.Len() + s.LFSObjects.Len() + len(s.RemovedLFSObjects) + s.CountExpiringRecords()
}

// IsLFSObjectCondemned reports whether a write that needs the object oid must upload it again.
func (s *State) IsLFSObjectCondemned(oid string) bool {
	_, isCondemned := slices.BinarySearch(s.CondemnedLFSObjects, oid)
	return isCondemned
}

// HasUsableLFSObject reports whether a new pointer may rely on the object oid.
func (s *State) HasUsableLFSObject(oid string) bool {
	_, isRegistered := s.LFSObjects.Get(oid)
	return isRegistered && !s.IsLFSObjectCondemned(oid)
}

// HasPurgedLFSObjects is false if IsLFSObjectPurged is for every object.
func (s *State) HasPurgedLFSObjects() bool {
	return len(s.CondemnedLFSObjects)+len(s.RemovedLFSObjects) > 0
}

// IsLFSObjectPurged reports whether a purge is removing the object oid, or has removed it, and no upload has followed.
// A client may have been told before that purge that the repository has the object.
func (s *State) IsLFSObjectPurged(oid string) bool {
	_, isRemoved := slices.BinarySearch(s.RemovedLFSObjects, abbreviateOID(oid))
	return s.IsLFSObjectCondemned(oid) || isRemoved && !s.HasUsableLFSObject(oid)
}

// abbreviateOID returns the first 64 bits of oid, or 0 if those are malformed.
func abbreviateOID(oid string) uint64 {
	prefix, _ := strconv.ParseUint(oid[:min(len(oid), 16)], 16, 64)
	return prefix
}

// IsLFSKeyFenced reports whether no upload can register key after s, a state of key.Repository.
func (s *State) IsLFSKeyFenced(key keys.LFSKey) bool {
	if s.Exists() && key.CreatedSlot == s.CreatedSlot {
		return key.Base < s.LFSFloor
	}
	return key.CreatedSlot <= s.Slot
}

// checkLFSKeys rejects the registration of a key that a purge may delete.
func (s *State) checkLFSKeys(lfsObjects []LFSObject) Verdict {
	for index := 0; index < len(lfsObjects) && s.LFSFloor > 0; index++ {
		if key, ok := keys.ParseLFSObjectKey(lfsObjects[index].GetStoreKey()); ok && key.Base < s.LFSFloor {
			return reject(Revalidate, "Git LFS key base %d is below floor %d", key.Base, s.LFSFloor)
		}
	}
	return Verdict{}
}
