package repolog

import (
	"bytes"
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/knownbug"
	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/logstore"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// clearSlotSuffix overwrites all but the first intactByteCount bytes of slot with zeros.
func clearSlotSuffix(t *testing.T, store objstore.Store, slot uint64, intactByteCount int) {
	t.Helper()
	frame, err := store.Get(t.Context(), keys.GetSlotKey(testRepository, slot), objstore.Range{})
	require.NoError(t, err)
	frame = bytes.Clone(frame)
	clear(frame[intactByteCount:])
	require.NoError(t, store.Put(t.Context(), keys.GetSlotKey(testRepository, slot), objstore.NewBody(frame)))
}

func TestPushAfterUndetectedSlotDamageIsReadableByAColdInstance(t *testing.T) {
	for _, checkpointSlot := range []uint64{0, logstore.CheckpointInterval} {
		for _, test := range []struct {
			slot            uint64
			intactByteCount int
		}{{1, 0}, {2, 0}, {3, repostate.RecordPrefixSize}, {4, repostate.RecordPrefixSize}, {5, repostate.RecordPrefixSize}} {
			synctest.Test(t, func(t *testing.T) {
				memory, warm := newHistory(t, int(checkpointSlot)+5)
				clearSlotSuffix(t, memory, checkpointSlot+test.slot, test.intactByteCount)
				createBranches(t, warm, 101, 101)
				state, err := openLog(t, memory, Options{}).ReadState(t.Context(), Fresh)
				require.NoError(t, err, "%+v", test)
				assert.Equal(t, int(checkpointSlot)+6, state.Refs.Len())
			})
		}
	}
}

func TestPushCoversASlotWithAppendedBytes(t *testing.T) {
	for slot := uint64(1); slot <= 5; slot++ {
		synctest.Test(t, func(t *testing.T) {
			memory, warm := newHistory(t, 5)
			frame := append(bytes.Clone(warm.Store.Frames.GetFrame(slot)), 0)
			require.NoError(t, memory.Put(t.Context(), keys.GetSlotKey(testRepository, slot), objstore.NewBody(frame)))
			createBranches(t, warm, 6, 6)
			assert.Equal(t, 6, syncLog(t, openLog(t, memory, Options{})).Refs.Len())
		})
	}
}

func TestPushWithADueCheckpointCoversDamageBeforeItsResult(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory := objstore.NewMemory()
		warm, _ := openRecordedLog(t, objstore.Intercept(memory, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
			if request.Kind == objstore.KindPut && strings.HasPrefix(request.Key, keys.GetCheckpointsPrefix(testRepository)) {
				time.Sleep(time.Second)
			}
			return send(ctx)
		}))
		createBranches(t, warm, 1, logstore.CheckpointInterval-1)
		time.Sleep(time.Minute)
		clearSlotSuffix(t, memory, 3, 0)
		createBranches(t, warm, 101, 101)
		assert.Equal(t, logstore.CheckpointInterval, syncLog(t, openLog(t, memory, Options{})).Refs.Len())
	})
}

func TestPushCoversASlotThatTheStoreFailsToRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		damagedAt := time.Now().Add(time.Minute)
		store := failReads(objstore.NewMemory(), func(key string) bool {
			return key == keys.GetSlotKey(testRepository, 2) && time.Now().After(damagedAt)
		})
		warm, _ := openRecordedLog(t, store)
		createBranches(t, warm, 1, 5)
		time.Sleep(time.Minute)
		startedAt := time.Now()
		createBranches(t, warm, 6, 6)
		assert.Less(t, time.Since(startedAt), 2*time.Second)
		assert.Equal(t, 6, syncLog(t, openLog(t, store, Options{})).Refs.Len())
	})
}

func newHistoryWithLargeSlot(t *testing.T) (objstore.Store, *Log) {
	t.Helper()
	memory, warm := newHistory(t, 1)
	pushLargeSlot(t, warm)
	return memory, warm
}

func pushLargeSlot(t *testing.T, log *Log) {
	t.Helper()
	updates := make([]repostate.RefUpdate, maxDeltaRefCount)
	for index := range updates {
		updates[index] = newBranchUpdate(newID(index), object.ID{}, newID(-index))
	}
	_, err := submitPush(t.Context(), log, updates...)
	require.NoError(t, err)
	time.Sleep(time.Second)
}

func newHistoryWithDamagedLargeSlot(t *testing.T) (objstore.Store, *Log) {
	t.Helper()
	memory, warm := newHistoryWithLargeSlot(t)
	clearSlotSuffix(t, memory, warm.Reader.GetState().Slot, repostate.RecordPrefixSize)
	return memory, warm
}

// startCombiner stores the next slot of follower as a combiner does, and lets follower apply it.
func startCombiner(t *testing.T, store objstore.Store, follower *Log) {
	t.Helper()
	combined := repostate.SlotRecord{Slot: follower.Reader.GetState().Slot + 1, Stamp: repostate.Stamp{Time: repostate.NewTimestamp(time.Now()), Combining: true}}
	combined.PredecessorHash = follower.Reader.GetState().Hash
	require.NoError(t, store.Create(t.Context(), keys.GetSlotKey(testRepository, combined.Slot), combined.Encode()))
	syncLog(t, follower)
	require.True(t, follower.Activity.HasActiveCombiner())
}

func TestPushAfterDamageOfAnUncachedSlotIsReadableByAColdInstance(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory, warm := newHistoryWithDamagedLargeSlot(t)
		createBranches(t, warm, 101, 101)
		syncLog(t, openLog(t, memory, Options{}))
	})
}

func TestSmallPushesAfterALargeSlotStoreNoCheckpoint(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory, _ := newHistoryWithLargeSlot(t)
		expectedKeys := listCheckpointKeys(t, memory)
		for index := 101; index <= 104; index++ {
			instance, _ := openRecordedLog(t, memory)
			syncLog(t, instance)
			time.Sleep(time.Minute)
			createBranches(t, instance, index, index)
			require.Equal(t, expectedKeys, listCheckpointKeys(t, memory))
		}
	})
}

func TestPushBesideACombinerCoversADamagedSlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory := objstore.NewMemory()
		follower, _ := openRecordedLog(t, memory)
		createBranches(t, follower, 1, 3)
		time.Sleep(time.Minute)
		clearSlotSuffix(t, memory, 2, repostate.RecordPrefixSize)
		startCombiner(t, memory, follower)
		createBranches(t, follower, 5, 5)
		assert.Less(t, syncLog(t, openLog(t, memory, Options{})).Slot, uint64(logstore.CheckpointInterval))
	})
}

func TestPushAfterCheckpointLossDoesNotWaitForAScanOfTheLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory, writer := newHistory(t, 5*logstore.CheckpointInterval+1)
		warm, _ := openRecordedLog(t, objstore.Intercept(memory, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
			if request.Key == keys.GetSlotKey(testRepository, 3) {
				_ = ctxtime.Sleep(ctx, 5*time.Second)
			}
			return send(ctx)
		}))
		syncLog(t, warm)
		pushLargeSlot(t, writer)
		syncLog(t, warm)
		for _, key := range listCheckpointKeys(t, memory) {
			require.NoError(t, memory.Delete(t.Context(), key))
		}
		time.Sleep(time.Minute)
		_, err := warm.guard.Reads.ListLog(t.Context())
		require.NoError(t, err)
		startedAt := time.Now()
		createBranches(t, warm, 101, 101)
		require.Less(t, time.Since(startedAt), 5*time.Second, "the push waited for a read of slot 3")
	})
}

// pushAfterDamageAboveOneMebibyte returns the error of a cold reader.
func pushAfterDamageAboveOneMebibyte(t *testing.T, profile objstore.Profile) (violation error) {
	synctest.Test(t, func(t *testing.T) {
		memory, _ := newHistory(t, 1)
		warm, _ := openRecordedLog(t, objstore.WithProfile(memory, profile))
		updates := make([]repostate.RefUpdate, maxDeltaRefCount)
		for index := range updates {
			updates[index] = newBranchUpdate(strings.Repeat(newID(index).String(), 4), object.ID{}, newID(-index))
		}
		_, err := submitPush(t.Context(), warm, updates...)
		require.NoError(t, err)
		time.Sleep(time.Second)
		clearSlotSuffix(t, memory, 2, repostate.RecordPrefixSize)
		createBranches(t, warm, 101, 101)
		_, violation = openLog(t, memory, Options{}).ReadState(t.Context(), Fresh)
	})
	return violation
}

func TestPushCoversADamagedSlotAboveOneMebibyte(t *testing.T) {
	for _, profile := range unsyncedProfiles {
		require.NoError(t, pushAfterDamageAboveOneMebibyte(t, profile), profile.Name)
	}
}

// pushBesideACombinerAfterDamage returns the error of a cold reader, if the damaged slot was last read slotAge before the push.
func pushBesideACombinerAfterDamage(t *testing.T, slotAge time.Duration) (err error) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		memory, follower := newHistoryWithDamagedLargeSlot(t)
		time.Sleep(slotAge - time.Second)
		startCombiner(t, memory, follower)
		createBranches(t, follower, 101, 101)
		_, err = openLog(t, memory, Options{}).ReadState(t.Context(), Fresh)
	})
	return err
}

func TestPushBesideACombinerCoversAnUncachedSlot(t *testing.T) {
	require.NoError(t, pushBesideACombinerAfterDamage(t, 3*time.Second))
}

func TestPushBesideACombinerCoversASlotThatWasJustDamaged(t *testing.T) {
	knownbug.ExpectFailure(t, pushBesideACombinerAfterDamage(t, time.Second), "slot 2 .*damaged")
}

func TestPushBesideACombinerCoversAnUncachedSlotOfALogWithManyPacks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory := newBusyStore(t)
		follower, _ := openRecordedLog(t, memory)
		require.True(t, logstore.HasLargeCheckpoint(syncLog(t, follower)))
		createBranches(t, follower, 1, 1)
		updates := make([]repostate.RefUpdate, 2000)
		for index := range updates {
			updates[index] = newBranchUpdate(strings.Repeat(newID(index).String(), 4), object.ID{}, newID(-index))
		}
		result, err := submitPush(t.Context(), follower, updates...)
		require.NoError(t, err)
		time.Sleep(3 * time.Second)
		require.Nil(t, follower.Store.Frames.GetFrame(result.Slot))
		clearSlotSuffix(t, memory, result.Slot, repostate.RecordPrefixSize)
		startCombiner(t, memory, follower)
		createBranches(t, follower, 101, 101)
		_, err = openLog(t, memory, Options{}).ReadState(t.Context(), Fresh)
		require.NoError(t, err)
	})
}
