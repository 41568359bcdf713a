package repostate

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func newBranchDeletions(first, count int) Operation {
	var updates []RefUpdate
	for index := first; index < first+count; index++ {
		updates = append(updates, newUpdate(fmt.Sprint("agent/", index), 1, 0))
	}
	return newPush(updates...)
}

// A writer has loaded only the newest checkpoints, but verify compares its delta with a replay of the whole log.
func TestReplayReproducesEveryDeltaWithinTheDeletionLimit(t *testing.T) {
	const batchSize, batchCount = MaxDeltaDeletionCount / 4, 14
	states := []*State{nil, newStateWithBranches(batchSize * batchCount)}
	for batch := range batchCount {
		states = append(states, applyOperation(states[batch+1], newBranchDeletions(batch*batchSize, batchSize)))
		replayed := states[batch+2]
		require.LessOrEqual(t, replayed.evicted.length, 2*MaxDeltaDeletionCount)

		baseSlot := max(replayed.Slot, 5) - 4
		delta, err := DecodeCheckpoint(replayed.NewCheckpoint(baseSlot).Encode(), replayed.Slot, baseSlot)
		require.NoError(t, err)
		require.Len(t, delta.Deletions, int(replayed.Slot-baseSlot)*batchSize-maxTombstoneCount)
		reader := newLazyReader(t, states[baseSlot])
		reader.state = reader.state.ApplyCheckpoint(delta)
		require.True(t, reader.state.NewCheckpoint(baseSlot).MatchesState(replayed))
		reader.readRefs(RefView.RequireAll)
		require.True(t, reader.state.NewCheckpoint(0).MatchesState(replayed))
	}
	require.Zero(t, states[batchCount+1].NewCheckpoint(1).BaseSlot, "the state no longer knows the first deletions")
}

func TestNoDeltaSpansADeletionOfTheRepositoryOrAReset(t *testing.T) {
	state := applyOperation(newStateWithBranches(1000), newBranchDeletions(0, 600))
	for _, next := range []*State{
		applyOperation(state, Operation{Delete: &Delete{}}),
		state.Apply((&Reset{State: state.NewCheckpoint(0)}).NewRecord("repair", Stamp{})),
	} {
		next = applyOperation(next, newPush(newUpdate("later", 0, 1)))
		for _, loaded := range []*State{next, new(State).ApplyCheckpoint(next.NewCheckpoint(0))} {
			require.Zero(t, loaded.NewCheckpoint(state.Slot).BaseSlot)
			require.Equal(t, state.Slot+1, loaded.NewCheckpoint(state.Slot+1).BaseSlot)
		}
	}
}
