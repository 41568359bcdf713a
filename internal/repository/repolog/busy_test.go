package repolog

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// newBusyStore returns a store with one paced slot, which adds minBusyPackCount packs.
func newBusyStore(t *testing.T) objstore.Store {
	record := &repostate.Record{Slot: 1, Stamp: repostate.Stamp{Time: repostate.NewTimestamp(time.Now())}, IntervalMilliseconds: 150}
	for index := range minBusyPackCount {
		record.Decisions = append(record.Decisions, repostate.Decision{Operation: &repostate.Operation{
			Pack: &repostate.Pack{Key: fmt.Sprint(index)},
			Push: &repostate.Push{Updates: []repostate.RefUpdate{newBranchUpdate(-index, object.ID{}, newID(index))}},
		}})
	}
	store := objstore.NewMemory()
	require.NoError(t, store.Create(t.Context(), keys.GetSlotKey(testRepository, 1), record.Encode()))
	return store
}

func TestSyncOfStalledPacedLogSendsOneProbe(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const syncCount = 40
		log, recorder := openRecordedLog(t, newBusyStore(t))
		for range 2 {
			recorder.Reset()
			for range syncCount {
				log.ExpectPush()
				syncLog(t, log)
			}
		}
		assert.Equal(t, syncCount, recorder.GetStats().Counts[objstore.KindGet])
	})
}

func TestLogWithManyPacksWritesAndReadsFewCheckpoints(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, checkpointPrefix := newBusyStore(t), keys.GetPrefix(keys.LogRoot, testRepository)+"checkpoints/"
		reader, writer := openLog(t, store, Options{}), openLog(t, store, Options{})
		syncLog(t, reader)
		createBranches(t, writer, 2, busyCheckpointInterval-1)
		time.Sleep(time.Minute)
		assert.Empty(t, listKeys(t, store, checkpointPrefix))

		createBranches(t, writer, busyCheckpointInterval, busyCheckpointInterval)
		time.Sleep(time.Minute)

		assert.Len(t, listKeys(t, store, checkpointPrefix), 1)
		state := syncLog(t, reader)
		assert.Len(t, state.Packs, reader.CountRecentPushes(), "the reader must apply every slot")
	})
}
