package repolog

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/logwriter"
)

// newHistoryWithLostLatest returns a log of slotCount slots whose latest checkpoint is that of a lost slot 8.
func newHistoryWithLostLatest(t *testing.T, slotCount int) objstore.Store {
	memory, _ := newHistory(t, 8)
	latestKey := keys.GetLatestKey(testRepository)
	lostLatest, err := memory.Get(t.Context(), latestKey, objstore.Range{})
	require.NoError(t, err)
	require.NoError(t, memory.Delete(t.Context(), append(listCheckpointKeys(t, memory), latestKey)...))
	deleteNewestSlots(t, memory, 3)
	createBranches(t, openLog(t, memory, Options{Strategy: logwriter.Group}), 106, 100+slotCount)
	time.Sleep(time.Minute)
	require.NoError(t, memory.Put(t.Context(), latestKey, objstore.NewBody(lostLatest)))
	return memory
}

func TestLogThatLoadedALostLatestCheckpointFailsAndTheNextOneLoads(t *testing.T) {
	for name, slotCount := range map[string]int{"before a slot": 9, "before a full checkpoint": 25, "before a delta": 290} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				memory := newHistoryWithLostLatest(t, slotCount)
				cold, _ := openRecordedLog(t, memory)
				cold.Activity.ExpectPush()
				validated, err := cold.ReadState(t.Context(), Loaded)
				require.NoError(t, err)
				require.Equal(t, uint64(8), validated.Slot)
				time.Sleep(time.Second)
				_, err = cold.ReadState(t.Context(), Fresh)
				require.ErrorContains(t, err, "has lost slot 8")

				state := syncLog(t, openLog(t, memory, Options{}))
				assert.Equal(t, uint64(slotCount), state.Slot)
				_, isFound := state.MustViewRefs().Get("refs/heads/8")
				assert.False(t, isFound)
			})
		})
	}
}
