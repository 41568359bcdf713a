package repostate

import "slices"

const (
	// maxTombstoneCount bounds the deletions that every checkpoint holds, and so those that a rule can read.
	maxTombstoneCount = 512
	// MaxDeltaDeletionCount bounds Checkpoint.Deletions. A replayed state can reproduce any delta within it.
	MaxDeltaDeletionCount = 16384
	// bytesPerEvictedTombstone estimates the heap bytes of one, with its name.
	bytesPerEvictedTombstone = 80
)

// Tombstone records the deletion of a ref.
type Tombstone struct {
	_    struct{} `cbor:",toarray"`
	Name string
	Slot uint64
	// RequestIDs is that of the ref, after the deletion's.
	RequestIDs string
}

// RefDeletion is what a delta checkpoint keeps of a Tombstone that Metadata no longer holds.
type RefDeletion struct {
	_    struct{} `cbor:",toarray"`
	Name string
	Slot uint64
}

// removeRef deletes the existing ref name for the request with fingerprint, which may be empty.
func (s draftState) removeRef(name, fingerprint string) {
	requestIDs := joinRequestIDs(fingerprint, s.lookUpRequestIDs(name))
	s.Refs.remove(s.Slot, name)
	s.Tombstones = append(s.Tombstones, Tombstone{Name: name, Slot: s.Slot, RequestIDs: requestIDs})
	if oldest := s.Tombstones[0]; len(s.Tombstones) > maxTombstoneCount {
		s.TombstoneHorizon, s.Tombstones = max(s.TombstoneHorizon, oldest.Slot), s.Tombstones[1:]
		s.evicted.addDeletion(RefDeletion{Name: oldest.Name, Slot: oldest.Slot})
	}
}

// raiseDeltaHorizon keeps any delta checkpoint from spanning the slot. It follows a removal of entries that leaves no tombstones.
func (s draftState) raiseDeltaHorizon() {
	s.TombstoneHorizon, s.evicted = s.Slot, evictedTombstones{horizon: s.Slot}
}

// evictedTombstones is a persistent list of the deletions that precede Metadata.Tombstones. Its length
// depends on how the state was loaded, so no rule reads it. See journal/ref-deletions.md.
type evictedTombstones struct {
	newest *evictedTombstone
	length int
	// horizon is the lowest base slot of a delta: this list and Metadata.Tombstones hold every later deletion.
	horizon uint64
}

type evictedTombstone struct {
	RefDeletion
	previous *evictedTombstone
}

// newEvictedTombstones returns the list of deletions, which are ordered by slot.
func newEvictedTombstones(horizon uint64, deletions []RefDeletion) evictedTombstones {
	evicted := evictedTombstones{horizon: horizon}
	for _, deletion := range deletions {
		evicted.addDeletion(deletion)
	}
	return evicted
}

// addDeletion drops the older half of a list that exceeds twice MaxDeltaDeletionCount.
func (e *evictedTombstones) addDeletion(deletion RefDeletion) {
	e.newest, e.length = &evictedTombstone{deletion, e.newest}, e.length+1
	if e.length > 2*MaxDeltaDeletionCount {
		newestDropped := e.newest
		for range MaxDeltaDeletionCount {
			newestDropped = newestDropped.previous
		}
		*e = newEvictedTombstones(max(e.horizon, newestDropped.Slot), e.listDeletionsAfter(newestDropped.Slot))
	}
}

// listDeletionsAfter returns those after slot, oldest first.
func (e *evictedTombstones) listDeletionsAfter(slot uint64) (deletions []RefDeletion) {
	for node := e.newest; node != nil && node.Slot > slot; node = node.previous {
		deletions = append(deletions, node.RefDeletion)
	}
	slices.Reverse(deletions)
	return deletions
}

// EstimateEvictedTombstoneSize returns the heap bytes of the deletions that s retains for delta checkpoints.
func (s *State) EstimateEvictedTombstoneSize() int {
	return s.evicted.length * bytesPerEvictedTombstone
}
