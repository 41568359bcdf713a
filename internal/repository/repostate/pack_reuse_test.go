package repostate

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

// A Reset keeps the key and the slot of a pack, but may number the operations differently.
func TestCheckpointReusesOnlyAPackWithEqualSequences(t *testing.T) {
	known := &Pack{Key: "packs/acme/app/1", Slot: 5, AddedAt: 5}
	state := &State{Metadata: Metadata{Slot: 5, Packs: []*Pack{known}}}
	for _, stored := range []Pack{{AddedAt: 5}, {AddedAt: 6}, {AddedAt: 5, RestoredAt: 6}, {AddedAt: 5, Contents: SequenceRange{First: 1, Last: 4}}} {
		stored.Key, stored.Slot = known.Key, known.Slot
		applied := state.ApplyCheckpoint(&Checkpoint{Metadata: Metadata{Slot: 26, Packs: []*Pack{&stored}}}).Packs[0]
		assert.Equal(t, &stored, applied)
		assert.Equal(t, assert.ObjectsAreEqual(known, &stored), applied == known)
	}
}
