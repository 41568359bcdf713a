package repolog

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/objstore/storetest"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/logstore"
	"github.com/veltrane/packlog/internal/repository/logwriter"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// writeSlotAcrossALoss returns a Log that has written 7 slots, and its store. During the last write, that
// has lost the lostCount slots before it without failing a request, and afterLoss has run.
func writeSlotAcrossALoss(t *testing.T, lostCount int, afterLoss func(objstore.Store, *Log)) (memory objstore.Store, busy *Log) {
	t.Helper()
	memory = objstore.NewMemory()
	loseSlots := sync.OnceFunc(func() {
		deleteNewestSlots(t, memory, lostCount)
		afterLoss(memory, busy)
	})
	busy = openLog(t, storetest.NewRecorder(objstore.Intercept(memory, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
		if request.Kind == objstore.KindCreate && request.Key == keys.GetSlotKey(testRepository, 7) {
			loseSlots()
		}
		return send(ctx)
	}), testLatency), Options{Strategy: logwriter.Group})
	createBranches(t, busy, 1, 7)
	return memory, busy
}

func TestWriterRefillsAGap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory, busy := writeSlotAcrossALoss(t, 3, func(objstore.Store, *Log) {})
		time.Sleep(2 * time.Second)
		assert.Len(t, countDecisions(t, memory), 7)
		createBranches(t, busy, 8, logstore.CheckpointInterval)
		time.Sleep(2 * time.Second)
		assert.Len(t, countDecisions(t, memory), logstore.CheckpointInterval)
		assert.False(t, busy.IsOutdated())
	})
}

// A writer confirms only the slots just before its own, so only the listing before a checkpoint shows the loss of slot 2.
func TestCheckpointWriterChecksAnOlderGap(t *testing.T) {
	for _, isPackLost := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			memory, busy := newSilentLoss(t, 0)
			require.NoError(t, memory.Delete(t.Context(), keys.GetSlotKey(testRepository, 2)))
			if isPackLost {
				require.NoError(t, memory.Delete(t.Context(), busy.Reader.GetState().Packs[1].Key))
			}
			createBranches(t, busy, 7, logstore.CheckpointInterval)
			time.Sleep(2 * time.Second)
			assert.Equal(t, isPackLost, busy.IsOutdated())
			if _, err := openLog(t, memory, Options{}).ReadState(t.Context(), Fresh); isPackLost {
				require.ErrorIs(t, err, repostate.ErrDamaged)
			} else {
				require.NoError(t, err)
				assert.Len(t, countDecisions(t, memory), logstore.CheckpointInterval)
			}
		})
	}
}

func TestCheckpointDoesNotHideAGapThatCannotBeRefilled(t *testing.T) {
	for name, blockRefill := range map[string]func(*testing.T, objstore.Store, *Log){
		"another push is in the gap": func(t *testing.T, store objstore.Store, _ *Log) {
			t.Helper()
			createBranches(t, openLog(t, store, Options{Strategy: logwriter.Group}), 101, 101)
		},
		"a pack is lost too": func(t *testing.T, store objstore.Store, busy *Log) {
			t.Helper()
			require.NoError(t, store.Delete(t.Context(), busy.Reader.GetState().Packs[4].Key))
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			memory, busy := writeSlotAcrossALoss(t, 3, func(store objstore.Store, busy *Log) { blockRefill(t, store, busy) })
			require.Error(t, busy.Settle(t.Context()), name)
			time.Sleep(2 * time.Second)
			assert.True(t, busy.IsOutdated(), name)
			_, err := openLog(t, memory, Options{}).ReadState(t.Context(), Fresh)
			require.ErrorIs(t, err, repostate.ErrDamaged, name)
		})
	}
}

func TestLostSlotsThatACheckpointCoversAreRefilled(t *testing.T) {
	for _, slotCount := range []int{logstore.CheckpointInterval, logstore.CheckpointInterval + 1} {
		synctest.Test(t, func(t *testing.T) {
			memory, writer := newHistory(t, slotCount)
			require.NoError(t, memory.Delete(t.Context(), listKeys(t, memory, keys.GetSlotsPrefix(testRepository))[:3]...))
			_, err := writer.ReadState(t.Context(), Fresh)
			assert.Equal(t, slotCount > logstore.CheckpointInterval, err != nil, err)
			assert.Len(t, countDecisions(t, memory), logstore.CheckpointInterval)
		})
	}
}

func TestGapIsRefilledIfTheLossIsFoundDuringTheNextWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory, _ := newHistory(t, 3)
		var writer *Log
		writer, _ = openRecordedLog(t, interceptOnce(memory, objstore.KindCreate, func(send func() error) error {
			deleteNewestSlots(t, memory, 1)
			writer.guard.Reads.StartLastSlotCheck()
			time.Sleep(8 * testLatency)
			return send()
		}))
		createBranches(t, writer, 101, 101)
		time.Sleep(time.Second)
		require.Equal(t, 4, syncLog(t, openLog(t, memory, Options{})).Refs.Len())
	})
}
