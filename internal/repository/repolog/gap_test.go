package repolog

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// newSilentLoss returns a Log that has just written 6 slots, and its store, which has lost the last 3 without failing a request.
func newSilentLoss(t *testing.T) (objstore.Store, *Log) {
	t.Helper()
	memory := objstore.NewMemory()
	busy, _ := openRecordedLog(t, memory)
	createBranches(t, busy, 1, 6)
	require.NoError(t, memory.Delete(t.Context(), listKeys(t, memory, keys.GetSlotsPrefix(testRepository))[:3]...))
	return memory, busy
}

func TestCheckpointWriterRefillsAGap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory, busy := newSilentLoss(t)
		createBranches(t, busy, 7, checkpointInterval)
		time.Sleep(2 * time.Second)
		assert.Len(t, countDecisions(t, memory), checkpointInterval)
		assert.False(t, busy.IsRolledBack())
	})
}

func TestCheckpointDoesNotHideAGapThatCannotBeRefilled(t *testing.T) {
	for name, blockRefill := range map[string]func(*testing.T, objstore.Store, *Log){
		"another push is in the gap": func(t *testing.T, store objstore.Store, _ *Log) {
			t.Helper()
			createBranches(t, openLog(t, store, Options{Strategy: Group}), 101, 101)
		},
		"a pack is lost too": func(t *testing.T, store objstore.Store, busy *Log) {
			t.Helper()
			require.NoError(t, store.Delete(t.Context(), busy.getState().Packs[4].Key))
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			memory, busy := newSilentLoss(t)
			blockRefill(t, memory, busy)
			createBranches(t, busy, 7, checkpointInterval)
			time.Sleep(2 * time.Second)
			assert.True(t, busy.IsRolledBack(), name)
			_, err := openLog(t, memory, Options{}).ReadState(t.Context(), Fresh)
			require.ErrorIs(t, err, repostate.ErrDamaged, name)
		})
	}
}

func TestLostSlotsThatACheckpointCoversAreRefilled(t *testing.T) {
	for _, slotCount := range []int{checkpointInterval, checkpointInterval + 1} {
		synctest.Test(t, func(t *testing.T) {
			memory, writer := newHistory(t, slotCount)
			require.NoError(t, memory.Delete(t.Context(), listKeys(t, memory, keys.GetSlotsPrefix(testRepository))[:3]...))
			_, err := writer.ReadState(t.Context(), Fresh)
			assert.Equal(t, slotCount > checkpointInterval, err != nil, err)
			assert.Len(t, countDecisions(t, memory), checkpointInterval)
		})
	}
}
