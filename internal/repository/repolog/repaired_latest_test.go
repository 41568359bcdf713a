package repolog

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/repository/keys"
)

// A repack that commits before a repair calls writeLatest, possibly after that repair.
func TestLatestCheckpointOfTheStateBeforeARepairIsNotWritten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory, warm := newHistory(t, 30)
		simulateRepair(t, memory, 2, 0)
		time.Sleep(warm.GetRepairCheckInterval() + time.Second)

		require.ErrorIs(t, warm.checkpointer.writeLatest(t.Context(), warm.getState()), errRepaired)
		require.Empty(t, listKeys(t, memory, keys.GetLatestKey(testRepository)))
	})
}
