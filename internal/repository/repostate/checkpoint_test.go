package repostate

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// drawPush returns a valid push that sets or deletes a range of branches, and applies it to model.
func drawPush(t *rapid.T, model map[string]byte) Operation {
	first, count := rapid.IntRange(0, 900).Draw(t, "first"), rapid.SampledFrom([]int{1, 5, 300, 700}).Draw(t, "count")
	value := rapid.ByteRange(0, 3).Draw(t, "value")
	var updates []RefUpdate
	for index := first; index < first+count; index++ {
		branch := fmt.Sprint("b", index)
		updates = append(updates, newUpdate(branch, model[branch], value))
		if model[branch] = value; value == 0 {
			delete(model, branch)
		}
	}
	return newPush(updates...)
}

func TestCheckpointsAndReplayAgreeWithAModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		machine, model := newMachine(t), map[string]byte{}
		states := []*State{machine.state}
		var encodings [][]byte
		for range rapid.IntRange(1, 8).Draw(t, "slot count") {
			if machine.state.Exists() && rapid.IntRange(0, 9).Draw(t, "kind") == 0 {
				machine.accept(Operation{Delete: &Delete{}}, "")
				clear(model)
			} else {
				machine.accept(drawPush(t, model), fmt.Sprint("pack", machine.state.Slot))
			}
			states, encodings = append(states, machine.state), append(encodings, machine.state.NewCheckpoint(0).Encode())
		}
		var branches []string
		for ref := range machine.state.MustViewRefs().All() {
			branches = append(branches, ref.Name[len(branchPrefix):])
			require.Equal(t, newID(model[ref.Name[len(branchPrefix):]]), ref.ID)
		}
		require.Equal(t, slices.Sorted(maps.Keys(model)), branches)
		require.Equal(t, len(model), machine.state.Refs.Len())

		lastSlot := machine.state.Slot
		written := machine.state.NewCheckpoint(rapid.Uint64Range(0, lastSlot-1).Draw(t, "base slot"))
		checkpoint, err := DecodeCheckpoint(written.Encode(), lastSlot, written.BaseSlot)
		require.NoError(t, err)
		reader := states[rapid.Uint64Range(checkpoint.BaseSlot, lastSlot-1).Draw(t, "reader slot")]
		require.Equal(t, encodings[lastSlot-1], reader.ApplyCheckpoint(checkpoint).NewCheckpoint(0).Encode())
		for index, encoding := range encodings {
			require.Equal(t, encoding, states[index+1].NewCheckpoint(0).Encode(), "state %d was modified", index+1)
		}
	})
}

func TestCheckpointWithoutPacksDoesNotDependOnItsWriter(t *testing.T) {
	machine := newMachine(t)
	machine.accept(Operation{Create: &Create{}}, "")
	replayed := machine.state.NewCheckpoint(0)
	require.Equal(t, replayed.Encode(), (&State{}).ApplyCheckpoint(replayed).NewCheckpoint(0).Encode())
}
