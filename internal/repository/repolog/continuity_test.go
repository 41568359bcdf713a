package repolog

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/objstore/storetest"
	"github.com/veltrane/packlog/internal/process/frame"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/logguard"
	"github.com/veltrane/packlog/internal/repository/logruntime"
	"github.com/veltrane/packlog/internal/repository/logstore"
	"github.com/veltrane/packlog/internal/repository/logwriter"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

func deleteNewestSlots(t *testing.T, store objstore.Store, slotCount int) {
	t.Helper()
	assert.NoError(t, store.Delete(t.Context(), listKeys(t, store, keys.GetSlotsPrefix(testRepository))[:slotCount]...))
}

// newSilentLoss returns a Log that has just written 6 slots, and its store, which has lost the last lostCount without failing a request.
func newSilentLoss(t *testing.T, lostCount int) (objstore.Store, *Log) {
	t.Helper()
	memory := objstore.NewMemory()
	busy := openLog(t, storetest.NewRecorder(memory, testLatency), Options{Strategy: logwriter.Group})
	createBranches(t, busy, 1, 6)
	time.Sleep(2 * testLatency)
	deleteNewestSlots(t, memory, lostCount)
	return memory, busy
}

func TestConflictingPushesAcrossASilentLossOfSlots(t *testing.T) {
	for lostCount := 1; lostCount <= 3; lostCount++ {
		for laterCount := 1; laterCount <= 4; laterCount++ {
			synctest.Test(t, func(t *testing.T) {
				memory, busy := newSilentLoss(t, lostCount)
				createBranches(t, openLog(t, memory, Options{Strategy: logwriter.Group}), 7, 6+laterCount)
				_, err := submitPush(t.Context(), busy, newBranchUpdate(7, object.ID{}, newID("conflicting")))
				require.ErrorContains(t, err, "has lost slot")
				assert.Len(t, countDecisions(t, memory), 6-lostCount+laterCount)
			})
		}
	}
}

func TestReaderAppliesNoSlotOntoALostOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory, busy := newSilentLoss(t, 1)
		createBranches(t, openLog(t, memory, Options{Strategy: logwriter.Group}), 101, 102)
		_, err := busy.ReadState(t.Context(), Fresh)
		require.ErrorContains(t, err, "has lost slot 6")
	})
}

func TestPolledReaderDetectsAReplacedLastSlot(t *testing.T) {
	for _, interval := range []time.Duration{testLatency, time.Second} { // They select probes and listings.
		synctest.Test(t, func(t *testing.T) {
			memory, warm := newHistory(t, 3)
			syncLog(t, warm)
			deleteNewestSlots(t, memory, 1)
			createBranches(t, openLog(t, memory, Options{Strategy: logwriter.Group}), 101, 101)
			for range int(logruntime.MaxProbeAge) {
				time.Sleep(interval)
				_, _ = warm.ReadState(t.Context(), Fresh)
			}
			assert.True(t, warm.IsOutdated(), interval)
		})
	}
}

func TestDetachedSlotIsNotAppliedToAnotherHistory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory, _ := writeSlotAcrossALoss(t, 1, func(store objstore.Store, _ *Log) {
			createBranches(t, openLog(t, store, Options{Strategy: logwriter.Group}), 7, 7)
		})
		_, err := openLog(t, memory, Options{}).ReadState(t.Context(), Fresh)
		require.ErrorIs(t, err, repostate.ErrDamaged)
		require.ErrorContains(t, err, "slot 7 follows a lost slot 6")
	})
}

func TestWritesStopAfterTwoDetachedSlots(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory, writer := newHistory(t, 3)
		var isLost atomic.Bool
		log := openLog(t, storetest.NewRecorder(objstore.Intercept(memory, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
			if request.Kind == objstore.KindCreate && !isLost.Swap(true) {
				assert.NoError(t, memory.Delete(ctx, keys.GetSlotKey(testRepository, 3), writer.Reader.GetState().Packs[2].Key))
			} else if isLost.Load() && request.Key == keys.GetSlotKey(testRepository, 3) {
				time.Sleep(10 * testLatency)
			}
			return send(ctx)
		}), testLatency), Options{Strategy: logwriter.Backoff})
		syncLog(t, log)
		var pushes sync.WaitGroup
		for branch := range 4 {
			pushes.Go(func() { _, _ = submitPush(t.Context(), log, newBranchUpdate(100+branch, object.ID{}, newID(branch))) })
		}
		pushes.Wait()
		time.Sleep(2 * time.Second)
		assert.Len(t, listKeys(t, memory, keys.GetSlotsPrefix(testRepository)), 2+logguard.MaxDetachedSlotCount)
	})
}

func TestLogThatAnEarlierReleaseContinuedAfterADetachedSlotIsServed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory := objstore.NewMemory()
		for slot, predecessorDigest := range map[uint64]uint32{1: 0, 2: 1, 3: 0} {
			require.NoError(t, memory.Create(t.Context(), keys.GetSlotKey(testRepository, slot), encodeVersion2Slot(slot, predecessorDigest)))
		}
		assert.EqualValues(t, 3, syncLog(t, openLog(t, memory, Options{})).Slot)
	})
}

func TestDetachedSlotGetsNoLatestCheckpoint(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, busy := writeSlotAcrossALoss(t, 1, func(store objstore.Store, _ *Log) {
			createBranches(t, openLog(t, store, Options{Strategy: logwriter.Group}), 101, 101)
		})
		require.ErrorContains(t, busy.checkpointer.writeLatest(t.Context(), busy.Reader.GetState()), "has lost slot 6")
	})
}

func TestDamagedSlotThatACheckpointCoversBlocksNoPush(t *testing.T) {
	for _, isUnreadable := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			store, _ := newHistory(t, logstore.CheckpointInterval+1)
			if damagedKey := keys.GetSlotKey(testRepository, logstore.CheckpointInterval); isUnreadable {
				store = failReads(store, func(key string) bool { return key == damagedKey })
			} else {
				require.NoError(t, store.Put(t.Context(), damagedKey, objstore.NewBody(make([]byte, 200))))
			}
			createBranches(t, openLog(t, store, Options{Strategy: logwriter.Group}), 101, 103)
		})
	}
}

func TestPolledReaderDetectsThatItsLastSlotIsDetached(t *testing.T) {
	for _, interval := range []time.Duration{testLatency, time.Second} { // They select probes and listings.
		synctest.Test(t, func(t *testing.T) {
			memory, writer := newHistory(t, 3)
			warm, _ := openRecordedLog(t, memory)
			syncLog(t, warm)
			deleteNewestSlots(t, memory, 1)
			createBranches(t, openLog(t, memory, Options{Strategy: logwriter.Group}), 101, 101)
			detached := writer.Reader.GetState().Decide(nil, repostate.Stamp{WriterID: 1})
			require.NoError(t, memory.Create(t.Context(), keys.GetSlotKey(testRepository, detached.Slot), detached.Encode()))
			for range int(logruntime.MaxProbeAge) {
				_, _ = warm.ReadState(t.Context(), Fresh)
				time.Sleep(interval)
			}
			assert.True(t, warm.IsOutdated(), interval)
		})
	}
}

// encodeVersion2Slot returns a slot without decisions. A predecessorDigest of 0 is absent, as in release 0.2.0.
func encodeVersion2Slot(slot uint64, predecessorDigest uint32) []byte {
	data := (&repostate.SlotRecord{Slot: slot, Stamp: repostate.Stamp{WriterID: 1}, Version2Digest: predecessorDigest}).Encode()
	return frame.Encode("PLSL", 2, data[5:len(data)-4])
}
