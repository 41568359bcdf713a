package repostate

// maxTombstoneCount bounds the deletions that delta checkpoints can express.
const maxTombstoneCount = 512

// Tombstone records the deletion of a ref.
type Tombstone struct {
	_    struct{} `cbor:",toarray"`
	Name string
	Slot uint64
}

func (s *State) addTombstone(name string) {
	s.Tombstones = append(s.Tombstones, Tombstone{Name: name, Slot: s.Slot})
	if len(s.Tombstones) > maxTombstoneCount {
		s.DeltaHorizon, s.Tombstones = s.Tombstones[0].Slot, s.Tombstones[1:]
	}
}

// Checkpoint is the state at Metadata.Slot, as a difference from the state at
// BaseSlot. It is a pure function of the log and those two numbers.
type Checkpoint struct {
	Metadata Metadata `cbor:"1,keyasint"`
	// BaseSlot is 0 for a full checkpoint.
	BaseSlot uint64 `cbor:"2,keyasint,omitempty"`
	// Refs and LargeObjects hold the entries that changed after BaseSlot.
	Refs         []*Ref          `cbor:"3,keyasint,omitempty"`
	LargeObjects []*LargeObject  `cbor:"4,keyasint,omitempty"`
	Decided      []DecidedUpload `cbor:"5,keyasint,omitempty"`
}

// NewCheckpoint returns s as a difference from baseSlot, or as a full
// checkpoint if baseSlot is 0 or before DeltaHorizon.
func (s *State) NewCheckpoint(baseSlot uint64) *Checkpoint {
	if baseSlot < s.DeltaHorizon {
		baseSlot = 0
	}
	return &Checkpoint{
		Metadata:     s.Metadata,
		BaseSlot:     baseSlot,
		Refs:         listChangedEntries(s.Refs, baseSlot),
		LargeObjects: listChangedEntries(s.LargeObjects, baseSlot),
		Decided:      s.decided.listUnexpired(s.Slot),
	}
}

func listChangedEntries[T Entry](entries Map[T], baseSlot uint64) []*T {
	var changed []*T
	for _, chunk := range entries.chunks {
		for _, entry := range chunk.entries {
			if (*entry).getSlot() > baseSlot {
				changed = append(changed, entry)
			}
		}
	}
	return changed
}

// ApplyCheckpoint returns the state at the checkpoint's slot. s.Slot must be
// before it and not before its BaseSlot. The result shares with s every chunk
// and pack that did not change, so caches keyed by their addresses stay valid.
func (s *State) ApplyCheckpoint(checkpoint *Checkpoint) *State {
	next := &State{Metadata: checkpoint.Metadata, decided: decidedSet{newDecidedGroup(checkpoint.Decided)}}
	next.Packs = reusePacks(next.Packs, s.Packs)
	sharedSlot := uint64(0)
	if s.Slot >= next.DeltaHorizon {
		sharedSlot, next.Refs, next.LargeObjects = s.Slot, s.Refs, s.LargeObjects
	}
	for _, tombstone := range next.Tombstones {
		if tombstone.Slot > sharedSlot {
			next.Refs.remove(next.Slot, tombstone.Name)
		}
	}
	setChangedEntries(&next.Refs, next.Slot, checkpoint.Refs, sharedSlot)
	setChangedEntries(&next.LargeObjects, next.Slot, checkpoint.LargeObjects, sharedSlot)
	return next
}

func setChangedEntries[T Entry](target *Map[T], slot uint64, entries []*T, sharedSlot uint64) {
	for _, entry := range entries {
		if (*entry).getSlot() > sharedSlot {
			target.set(slot, entry)
		}
	}
}

// reusePacks returns packs with each one replaced by its equal in knownPacks, if it has one.
func reusePacks(packs, knownPacks []*Pack) []*Pack {
	knownByKey := make(map[string]*Pack, len(knownPacks))
	for _, pack := range knownPacks {
		knownByKey[pack.Key] = pack
	}
	reused := make([]*Pack, len(packs))
	for index, pack := range packs {
		reused[index] = pack
		if known := knownByKey[pack.Key]; known != nil && known.Condemned == pack.Condemned && known.Slot == pack.Slot {
			reused[index] = known
		}
	}
	return reused
}

// NeedsDecision is State.NeedsDecision for the state at the checkpoint's slot.
func (c *Checkpoint) NeedsDecision(ticket UploadWindow) bool {
	state := State{Metadata: c.Metadata, decided: decidedSet{{uploads: c.Decided}}}
	return state.NeedsDecision(ticket)
}
