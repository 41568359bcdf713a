package repostate

// maxTombstoneCount bounds the deletions that delta checkpoints can express.
const maxTombstoneCount = 512

// Tombstone records the deletion of a ref.
type Tombstone struct {
	_    struct{} `cbor:",toarray"`
	Name string
	Slot uint64
	// RequestIDs is that of the ref, after the deletion's.
	RequestIDs string
}

// removeRef deletes the existing ref name for the request with fingerprint, which may be empty.
func (s draftState) removeRef(name, fingerprint string) {
	ref, _ := s.Refs.get(name)
	s.Refs.remove(s.Slot, name)
	s.Tombstones = append(s.Tombstones, Tombstone{Name: name, Slot: s.Slot, RequestIDs: joinRequestIDs(fingerprint, ref.RequestIDs)})
	if len(s.Tombstones) > maxTombstoneCount {
		s.DeltaHorizon, s.Tombstones = max(s.DeltaHorizon, s.Tombstones[0].Slot), s.Tombstones[1:]
	}
}
