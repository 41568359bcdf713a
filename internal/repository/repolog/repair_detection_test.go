package repolog

import (
	"crypto/rand"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

func deleteEveryCheckpoint(t *testing.T, store objstore.Store) {
	t.Helper()
	require.NoError(t, store.Delete(t.Context(), append(listCheckpointKeys(t, store), keys.GetLatestKey(testRepository))...))
}

// simulateRepair rebuilds slot with its first decisionCount decisions, deletes the checkpoints and stores the marker.
func simulateRepair(t *testing.T, store objstore.Store, slot uint64, decisionCount int) {
	t.Helper()
	record, err := openLog(t, store, Options{}).ReadRecord(t.Context(), slot)
	require.NoError(t, err)
	rebuilt := repostate.Record{Slot: slot, Stamp: repostate.Stamp{Time: record.Time}, Decisions: record.Decisions[:decisionCount]}
	require.NoError(t, store.Put(t.Context(), keys.GetSlotKey(testRepository, slot), objstore.NewBody(rebuilt.Encode())))
	deleteEveryCheckpoint(t, store)
	require.NoError(t, store.Put(t.Context(), keys.GetRepairMarkerPrefix(testRepository)+rand.Text(), objstore.NewBody(nil)))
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
			require.ErrorIs(t, restarted.Settle(t.Context()), errRepaired)
			require.True(t, restarted.IsRolledBack())
			require.Empty(t, listCheckpointKeys(t, memory))
		})
	}
}

func TestRepairBeforeALoadedCheckpointIsNotReportedAsALostSlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory, _ := newHistory(t, 30)
		simulateRepair(t, memory, 3, 1)
		require.NoError(t, openLog(t, memory, Options{}).Settle(t.Context()))
		restarted, recorder := openRecordedLog(t, memory)
		syncLog(t, restarted)
		deleteEveryCheckpoint(t, memory)
		recorder.Reset()
		require.NoError(t, restarted.Settle(t.Context()))
		require.False(t, restarted.IsRolledBack())
		require.Less(t, len(recorder.GetStats().Requests), checkpointInterval, "the requests must not grow with the log")
	})
}

func TestRunningInstanceLeavesNoTailAfterARepair(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory, warm := newHistory(t, 30)
		simulateRepair(t, memory, 2, 0)
		for range 2 { // The first write precedes the detection, and the second follows it.
			warm.tail.writeTail(t.Context(), logTail{lastSlot: 30, frames: warm.frames.listFramesBefore(31)})
			syncLog(t, warm)
			time.Sleep(time.Second)
			require.Empty(t, listKeys(t, memory, keys.GetTailKey(testRepository)))
		}
	})
}
