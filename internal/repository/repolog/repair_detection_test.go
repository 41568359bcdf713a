package repolog

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/knownbug"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

func deleteEveryCheckpoint(t *testing.T, store objstore.Store) {
	t.Helper()
	require.NoError(t, store.Delete(t.Context(), append(listCheckpointKeys(t, store), keys.GetLatestKey(testRepository))...))
}

// simulateRepair rebuilds slot with its first decisionCount decisions, and deletes the checkpoints.
func simulateRepair(t *testing.T, store objstore.Store, slot uint64, decisionCount int) {
	t.Helper()
	record, err := openLog(t, store, Options{}).ReadRecord(t.Context(), slot)
	require.NoError(t, err)
	rebuilt := repostate.Record{Slot: slot, Stamp: repostate.Stamp{Time: record.Time}, Decisions: record.Decisions[:decisionCount]}
	require.NoError(t, store.Put(t.Context(), keys.GetSlotKey(testRepository, slot), objstore.NewBody(rebuilt.Encode())))
	deleteEveryCheckpoint(t, store)
}

func TestReplayedRepairIsNotReportedAsALostSlot(t *testing.T) {
	// The second repair rebuilds an earlier slot, the same slot or a later slot.
	for _, secondRepairedSlot := range []uint64{2, 3, 4} {
		synctest.Test(t, func(t *testing.T) {
			memory, _ := newHistory(t, 30)
			simulateRepair(t, memory, 3, 1)
			require.NoError(t, openLog(t, memory, Options{}).Settle(t.Context()))
			for _, key := range append(listCheckpointKeys(t, memory), keys.GetLatestKey(testRepository)) {
				require.NoError(t, memory.Put(t.Context(), key, objstore.NewBody([]byte("damaged"))))
			}
			restarted := openLog(t, memory, Options{})
			require.NoError(t, restarted.Settle(t.Context()))
			require.NotEmpty(t, listCheckpointKeys(t, memory))

			simulateRepair(t, memory, secondRepairedSlot, 0)
			require.ErrorContains(t, restarted.Settle(t.Context()), "has lost slot")
			require.Empty(t, listCheckpointKeys(t, memory))
		})
	}
}

func TestRepairBeforeALoadedCheckpointIsNotReportedAsALostSlot(t *testing.T) {
	var violation error
	synctest.Test(t, func(t *testing.T) {
		memory, _ := newHistory(t, 30)
		simulateRepair(t, memory, 3, 1)
		require.NoError(t, openLog(t, memory, Options{}).Settle(t.Context()))
		restarted := openLog(t, memory, Options{})
		syncLog(t, restarted)
		deleteEveryCheckpoint(t, memory)
		violation = restarted.Settle(t.Context())
	})
	knownbug.ExpectFailure(t, violation, "has lost slot 3 ")
}
