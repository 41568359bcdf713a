package repostate

import (
	"bytes"
	"cmp"
	"slices"
)

// Checkpoint is the state at Metadata.Slot, as a difference from the state at
// BaseSlot. It is a pure function of the log and those two numbers.
type Checkpoint struct {
	Metadata Metadata `cbor:"1,keyasint"`
	// BaseSlot is 0 for a full checkpoint.
	BaseSlot uint64 `cbor:"2,keyasint,omitempty"`
	// Refs and LFSObjects hold the entries that changed after BaseSlot.
	Refs       RefTable        `cbor:"6,keyasint"`
	LFSObjects []*LFSObject    `cbor:"4,keyasint,omitempty"`
	Decided    []DecidedUpload `cbor:"5,keyasint,omitempty"`
	// Deletions holds, oldest first, the ref deletions after the BaseSlot of a delta that Metadata.Tombstones lacks.
	Deletions []RefDeletion `cbor:"9,keyasint,omitempty"`
	// RemovedLFSObjects is that of the State if hasRemovedLFSObjects, and otherwise empty.
	RemovedLFSObjects []uint64 `cbor:"190,keyasint,omitempty"`
	// RefCount is the number of all refs, and Head is the default branch, if it exists, encoded as a block.
	RefCount uint32 `cbor:"7,keyasint,omitempty"`
	Head     []byte `cbor:"8,keyasint,omitempty"`
	// Checks, RequestIndex and RequestKeys hold the records that changed after BaseSlot.
	Checks       []*Check          `cbor:"160,keyasint,omitempty"`
	RequestIndex []*IndexedRequest `cbor:"161,keyasint,omitempty"`
	RequestKeys  []*IndexedRequest `cbor:"180,keyasint,omitempty"`
	// RefFile may be set in a full checkpoint. Refs and DeletedRefNames then hold only the differences from it.
	RefFile         *RefFile `cbor:"215,keyasint,omitempty"`
	DeletedRefNames []string `cbor:"216,keyasint,omitempty"`
	// PackedPins is how many Metadata.Pins are stored. Decoding converts it.
	PackedPins []byte `cbor:"217,keyasint,omitempty"`
	// Version1Refs is how format version 1 stores Refs. Decoding converts it.
	Version1Refs []Ref `cbor:"3,keyasint,omitempty"`
	// isVersion1 means that RefCount and Head are not set.
	isVersion1 bool
	// hasEarlierVersion is that of the State.
	hasEarlierVersion bool
}

// NewCheckpoint returns s as a difference from baseSlot, or as a full
// checkpoint if baseSlot is 0 or s does not know all ref deletions after it.
func (s *State) NewCheckpoint(baseSlot uint64) *Checkpoint {
	if !s.CanProduceDelta(baseSlot) {
		baseSlot = 0
	}
	checkpoint := s.newCheckpointWithoutRefs(baseSlot)
	if baseSlot == 0 {
		checkpoint.Refs = newRefTable(s.Slot, s.Refs.iterateRange(NewPrefixRange("")), s.Refs.Len())
	} else {
		changed := s.Refs.listChangedAfter(baseSlot)
		checkpoint.Refs, checkpoint.Deletions = newRefTable(s.Slot, slices.Values(changed), len(changed)), s.evicted.listDeletionsAfter(baseSlot)
	}
	return checkpoint
}

// CanProduceDelta reports whether NewCheckpoint returns a delta for baseSlot.
func (s *State) CanProduceDelta(baseSlot uint64) bool {
	return baseSlot != 0 && baseSlot >= s.evicted.horizon
}

func (s *State) newCheckpointWithoutRefs(baseSlot uint64) *Checkpoint {
	checkpoint := &Checkpoint{
		Metadata:   s.Metadata,
		BaseSlot:   baseSlot,
		RefCount:   uint32(s.Refs.Len()),
		LFSObjects: listChangedEntries(s.LFSObjects, baseSlot),
		Decided:    s.decided.listUnexpired(s.Slot),

		Checks: listChangedEntries(s.Checks, baseSlot), RequestIndex: listChangedEntries(s.RequestIndex, baseSlot),
		RequestKeys: listChangedEntries(s.RequestKeys, baseSlot),

		hasEarlierVersion: s.hasEarlierVersion,
	}
	if checkpoint.hasRemovedLFSObjects() {
		checkpoint.RemovedLFSObjects = s.RemovedLFSObjects
	}
	head, _ := s.Refs.get(s.Head)
	checkpoint.Head = encodeSingleRef(head)
	return checkpoint
}

// DeltaSize counts the entries of a delta checkpoint.
type DeltaSize struct{ RefCount, DeletionCount, LFSObjectCount, ExpiringRecordCount int }

// GetDeltaSize returns the size of c, which must be a delta.
func (c *Checkpoint) GetDeltaSize() DeltaSize {
	recordCount := len(c.Checks) + len(c.RequestIndex) + len(c.RequestKeys)
	return DeltaSize{RefCount: c.Refs.Len(), DeletionCount: len(c.Deletions), LFSObjectCount: len(c.LFSObjects), ExpiringRecordCount: recordCount}
}

// MeasureTableDelta counts the refs and deletions of a delta against the detached table of s, if s can produce one. It needs no block.
func (s *State) MeasureTableDelta() (size DeltaSize, isPossible bool) {
	tableSlot := s.Refs.GetTableSlot()
	for index := range s.Refs.partitions {
		for ref := range s.Refs.partitions[index].changes.iterateChunksAfter(tableSlot) {
			if ref.Slot > tableSlot {
				size.RefCount++
			}
		}
	}
	size.DeletionCount = len(s.evicted.listDeletionsAfter(tableSlot))
	return size, tableSlot >= s.evicted.horizon
}

// DetachRefs removes the blocks from a full checkpoint and returns them, to be stored under a key of their own.
func (c *Checkpoint) DetachRefs() (table []byte) {
	c.Refs.Excerpt, c.Refs.BlockExpiries = encodeRefs(c.Refs.getExcerpt()), c.computeBlockExpiries()
	table, c.Refs.Data = c.Refs.Data, nil
	return table
}

// AttachRefs is the inverse of DetachRefs.
func (c *Checkpoint) AttachRefs(table []byte) error {
	c.Refs.Data, c.Refs.Excerpt = table, nil
	return LoadBlocks(c.Refs.Blocks, table, 0)
}

// MatchesState reports whether c is a checkpoint of state, which must be loaded whole.
// Of a detached table it compares the checksums.
func (c *Checkpoint) MatchesState(state *State) bool {
	if state = state.CollapseCohorts(); c.RefFile != nil {
		return state.Refs.HasRefFile() && bytes.Equal(c.Encode(), state.NewFileCheckpoint().Encode())
	}
	expected := state.NewCheckpoint(c.BaseSlot)
	if c.Refs.IsDetached() {
		expected.DetachRefs()
		if !bytes.Equal(c.Refs.Excerpt, expected.Refs.Excerpt) { // The versions before 4 do not rank release branches.
			rankings := rankBranches(slices.Values(expected.Refs.getExcerpt()))
			expected.Refs.Excerpt = encodeRefs(sortRefs(append(rankings.newest, rankings.simplest...)))
		}
	}
	if c.Refs.BlockExpiries == nil { // The versions before 4 lack them.
		expected.Refs.BlockExpiries = nil
	} else if !c.Refs.IsDetached() {
		expected.Refs.BlockExpiries = expected.computeBlockExpiries()
	}
	if c.isVersion1 {
		expected.RefCount, expected.Head = 0, nil
	}
	return bytes.Equal(c.Encode(), expected.Encode())
}

// CanApplyTo reports false for a delta of format version 1, which does not tell
// the ref count, and a state whose refs cannot be counted without their blocks.
func (c *Checkpoint) CanApplyTo(state *State) bool {
	return !c.isVersion1 || c.BaseSlot == 0 || state.Refs.GetTableSlot() == 0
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
// before it and not before its BaseSlot. The result shares with s every pack and, for
// a delta, every run of refs that did not change, so caches keyed by their addresses stay valid.
func (s *State) ApplyCheckpoint(checkpoint *Checkpoint) *State {
	next := draftState{State: &State{Metadata: checkpoint.Metadata, decided: decidedSet{newDecidedGroup(checkpoint.Decided)}}}
	next.Packs, next.hasEarlierVersion = reusePacks(next.Packs, s.Packs), checkpoint.hasEarlierVersion
	sharedSlot := uint64(0)
	if checkpoint.BaseSlot != 0 || s.Slot >= next.TombstoneHorizon { // No skipped slot has called raiseDeltaHorizon.
		sharedSlot, next.LFSObjects = s.Slot, s.LFSObjects
	}
	setChangedEntries(&next.LFSObjects, next.Slot, checkpoint.LFSObjects, sharedSlot)
	next.applyTableChanges(s, checkpoint, sharedSlot)
	if next.RemovedLFSObjects = s.RemovedLFSObjects; checkpoint.hasRemovedLFSObjects() {
		next.RemovedLFSObjects = checkpoint.RemovedLFSObjects
	}
	switch next.evicted.horizon = next.TombstoneHorizon; {
	case checkpoint.RefFile != nil:
		next.applyFileCheckpoint(checkpoint)
	case checkpoint.BaseSlot == 0:
		next.Refs = newRefMap(&checkpoint.Refs)
	default:
		next.applyRefDelta(s, checkpoint)
	}
	if next.Refs.GetTableSlot() != 0 {
		head, _ := parseSingleRef(checkpoint.Head) // Decoding has checked it.
		next.pinHead(head)
	}
	return next.State
}

// applyRefDelta sets the refs of s to those of previous with the changes in checkpoint.
func (s draftState) applyRefDelta(previous *State, checkpoint *Checkpoint) {
	s.Refs, s.evicted = previous.Refs, newEvictedTombstones(checkpoint.BaseSlot, checkpoint.Deletions)
	for _, deletion := range checkpoint.Deletions {
		if deletion.Slot > previous.Slot {
			s.Refs.override(s.Slot, Ref{Name: deletion.Name})
		}
	}
	for _, tombstone := range s.Tombstones {
		if tombstone.Slot > previous.Slot {
			s.Refs.override(s.Slot, Ref{Name: tombstone.Name})
		}
	}
	for ref := range checkpoint.Refs.iterateRefs() {
		if ref.Slot > previous.Slot {
			s.Refs.override(s.Slot, ref)
		}
	}
	s.Refs.length = int(checkpoint.RefCount)
	if checkpoint.isVersion1 {
		for range s.Refs.iterateRange(NewPrefixRange("")) {
			s.Refs.length++
		}
	}
}

// hasValidDeletions reports whether Deletions is ordered, and within the slots of the delta.
func (c *Checkpoint) hasValidDeletions() bool {
	return len(c.Deletions) == 0 || c.BaseSlot != 0 && c.Deletions[0].Slot > c.BaseSlot &&
		slices.IsSortedFunc(c.Deletions, func(left, right RefDeletion) int { return cmp.Compare(left.Slot, right.Slot) })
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
		if known := knownByKey[pack.Key]; known != nil && known.hasEqualHistory(pack) {
			reused[index] = known
		}
	}
	return reused
}

// hasEqualHistory compares the fields that the log assigns. After a Reset, a pack may have other sequences in the same slot.
func (p *Pack) hasEqualHistory(other *Pack) bool {
	return p.Condemned == other.Condemned && p.Slot == other.Slot && p.AddedAt == other.AddedAt && p.RestoredAt == other.RestoredAt &&
		p.Contents == other.Contents && p.FirstSlot == other.FirstSlot && p.IsPromoted == other.IsPromoted && p.Route == other.Route &&
		p.UnsealedSlot == other.UnsealedSlot && (p.Cohort == other.Cohort || p.Cohort != nil && other.Cohort != nil && *p.Cohort == *other.Cohort)
}

// NeedsDecision is State.NeedsDecision for the state at the checkpoint's slot.
func (c *Checkpoint) NeedsDecision(window UploadWindow) bool {
	state := State{Metadata: c.Metadata, decided: decidedSet{{uploads: c.Decided}}}
	return state.NeedsDecision(window)
}
