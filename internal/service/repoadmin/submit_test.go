package repoadmin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/repository/repostate"
)

// In a state of format version 1, DeletedSlot is an upper bound that may follow the creation.
func TestDeletionIsAcceptedWithItsEarliestObservedSlot(t *testing.T) {
	for _, deletedSlot := range []uint64{0, 2, 7} {
		state := &repostate.State{Metadata: repostate.Metadata{Slot: 9, Status: repostate.Active, CreatedSlot: 3, DeletedSlot: deletedSlot}}
		deletion := repostate.Operation{ValidatedAt: state.Slot, Delete: &repostate.Delete{}}
		deletion.SetObservedSlot(chooseObservedSlot(state, deletion))
		require.True(t, state.EvaluateOperation(&deletion).IsAccepted(), deletedSlot)
	}
}
