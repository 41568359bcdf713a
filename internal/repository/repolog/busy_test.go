package repolog

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/objstore/storetest"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/logstore"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// newBusyRecord returns a paced slot 1, which adds logstore.MinBusyPackCount packs.
func newBusyRecord() *repostate.SlotRecord {
	record := &repostate.SlotRecord{Slot: 1, Stamp: repostate.Stamp{Time: repostate.NewTimestamp(time.Now())}, IntervalMilliseconds: 150}
	for index := range logstore.MinBusyPackCount {
		record.Decisions = append(record.Decisions, repostate.Decision{Operation: &repostate.Operation{
			Pack: newFilteredPack(newID(index)),
			Push: &repostate.Push{Updates: []repostate.RefUpdate{newBranchUpdate(-index, object.ID{}, newID(index))}},
		}})
	}
	return record
}

func newBusyStore(t *testing.T) objstore.Store {
	store := objstore.NewMemory()
	require.NoError(t, store.Create(t.Context(), keys.GetSlotKey(testRepository, 1), newBusyRecord().Encode()))
	return store
}

func TestSyncOfStalledPacedLogSendsOneProbe(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const syncCount = 40
		log, recorder := openRecordedLog(t, newBusyStore(t))
		for range 2 {
			recorder.Reset()
			for range syncCount {
				log.Activity.ExpectPush()
				syncLog(t, log)
			}
		}
		probeCount, confirmationCount := countSlotReads(recorder)
		assert.Equal(t, syncCount, probeCount)
		assert.Equal(t, syncCount, confirmationCount)
	})
}

// countSlotReads divides the GETs on a store of newBusyStore into those of slot 1, which confirm it, and all others.
func countSlotReads(recorder *storetest.Recorder) (probeCount, confirmationCount int) {
	stats := recorder.GetStats()
	for _, request := range stats.Requests {
		if request.Key == keys.GetSlotKey(testRepository, 1) {
			confirmationCount++
		}
	}
	return stats.Counts[objstore.KindGet] - confirmationCount, confirmationCount
}

func TestLogWithManyPacksWritesAndReadsFewCheckpoints(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, checkpointPrefix := newBusyStore(t), keys.GetPrefix(keys.LogRoot, testRepository)+"checkpoints/"
		reader, writer := openLog(t, store, Options{}), openLog(t, store, Options{})
		appliedCount := 0
		reader.SetRecordHandler(func(*repostate.SlotRecord) { appliedCount++ })
		syncLog(t, reader)
		createBranches(t, writer, 2, logstore.BusyCheckpointInterval-1)
		time.Sleep(time.Minute)
		assert.Empty(t, listKeys(t, store, checkpointPrefix))

		createBranches(t, writer, logstore.BusyCheckpointInterval, logstore.BusyCheckpointInterval)
		time.Sleep(time.Minute)

		assert.Len(t, listKeys(t, store, checkpointPrefix), 1)
		state := syncLog(t, reader)
		assert.EqualValues(t, state.Slot, appliedCount, "the reader must apply every slot")
	})
}

func TestRecentPushCountFollowsTheRefCount(t *testing.T) {
	record := newBusyRecord()
	for refCount, expectedCount := range map[int]int{1: minRecentPushCount, 5000: 100_000, 1_000_000: maxRecentPushCount} {
		var recent RecentPushes
		for range 2 * maxRecentPushCount / len(record.Decisions) {
			recent.addRecordLocked(record, 0, refCount)
		}
		assert.InDelta(t, expectedCount, recent.CountPushes(), float64(len(record.Decisions)), "%d refs", refCount)
	}
}

func TestUploadOnPacedLogSendsNoProbe(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log, recorder := openRecordedLog(t, newBusyStore(t))
		syncLog(t, log)
		time.Sleep(2 * testLatency)
		recorder.Reset()
		log.Reader.ExpectUpload()
		time.Sleep(time.Second)
		assert.Empty(t, recorder.GetStats().Requests)
	})
}
