package repolog

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/logstore"
	"github.com/veltrane/packlog/internal/repository/logwriter"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

func overwriteWithZeros(t *testing.T, store objstore.Store, key string) {
	t.Helper()
	content, err := store.Get(t.Context(), key, objstore.Range{})
	require.NoError(t, err)
	require.NoError(t, store.Put(t.Context(), key, objstore.NewBody(make([]byte, len(content)))))
}

func TestWarmInstanceContinuesAfterADamagedSlotThatACheckpointCovers(t *testing.T) {
	for _, test := range []struct{ slotCount, damagedSlot int }{{8, 7}, {8, 8}, {9, 8}, {7, 4}} { // The last one needs a new checkpoint.
		synctest.Test(t, func(t *testing.T) {
			memory, warm := newHistory(t, test.slotCount)
			overwriteWithZeros(t, memory, keys.GetSlotKey(testRepository, uint64(test.damagedSlot)))
			createBranches(t, warm, 101, 103)
			time.Sleep(2 * time.Second)
			assert.Equal(t, test.slotCount+3, syncLog(t, openLog(t, memory, Options{})).Refs.Len())
		})
	}
}

func TestListingSyncAcceptsADamagedLastSlotOnlyIfACheckpointCoversIt(t *testing.T) {
	for _, profile := range append(slices.Clone(unsyncedProfiles), objstore.AWSProfile) {
		for slotCount, expected := range map[int]error{logstore.CheckpointInterval: nil, logstore.CheckpointInterval + 1: repostate.ErrDamaged} {
			synctest.Test(t, func(t *testing.T) {
				memory, _ := newHistory(t, slotCount)
				warm, _ := openRecordedLog(t, objstore.WithProfile(memory, profile))
				for range 2 { // The second listing records the ETag of the last slot.
					syncLog(t, warm)
					time.Sleep(time.Minute)
				}
				key := keys.GetSlotKey(testRepository, uint64(slotCount))
				require.NoError(t, memory.Delete(t.Context(), key))
				require.NoError(t, memory.Create(t.Context(), key, make([]byte, 100))) // Only Create sets an ETag.
				for range 3 {
					_, err := warm.ReadState(t.Context(), Fresh)
					require.ErrorIs(t, err, expected, "%s, %d slots", profile.Name, slotCount)
					time.Sleep(time.Minute)
				}
				if expected == nil {
					createBranches(t, warm, 101, 101)
					assert.Equal(t, slotCount+1, syncLog(t, openLog(t, memory, Options{})).Refs.Len())
				}
			})
		}
	}
}

func TestPushAfterADamagedSlotThatColdReadersNeedFails(t *testing.T) {
	for _, damagedSlot := range []uint64{9, 10} {
		synctest.Test(t, func(t *testing.T) {
			memory, warm := newHistory(t, 10)
			overwriteWithZeros(t, memory, keys.GetSlotKey(testRepository, damagedSlot))
			_, err := submitPush(t.Context(), warm, newBranchUpdate(101, object.ID{}, newID(101)))
			require.ErrorIs(t, err, repostate.ErrDamaged)
			require.ErrorContains(t, err, "packlog verify")
		})
	}
}

func TestCheckpointOfAnotherHistoryDoesNotCoverADamagedSlot(t *testing.T) {
	for _, slotCount := range []int{7, 8} {
		synctest.Test(t, func(t *testing.T) {
			memory, warm := newHistory(t, slotCount)
			deleteNewestSlots(t, memory, 1)
			require.NoError(t, memory.Delete(t.Context(), append(listCheckpointKeys(t, memory), keys.GetLatestKey(testRepository))...))
			createBranches(t, openLog(t, memory, Options{Strategy: logwriter.Group}), 100+slotCount, 100+logstore.CheckpointInterval)
			time.Sleep(time.Second)
			overwriteWithZeros(t, memory, keys.GetSlotKey(testRepository, uint64(slotCount)))
			_, err := warm.ReadState(t.Context(), Fresh)
			require.ErrorContains(t, err, "has lost slot")
		})
	}
}

func TestCombinerSkipsADamagedUploadAfterAStoreRestart(t *testing.T) {
	for _, isDamaged := range []bool{false, true} {
		for _, isWarm := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				memory, writer := newHistory(t, 1)
				combiner, _ := openRecordedLog(t, memory)
				if isWarm {
					syncLog(t, combiner)
				}
				createBranches(t, writer, 2, 2)
				lost, err := submitPush(t.Context(), writer, newBranchUpdate(3, object.ID{}, newID(3)))
				require.NoError(t, err)
				if isDamaged {
					overwriteWithZeros(t, memory, lost.UploadKey)
				}
				time.Sleep(2 * time.Second)
				deleteNewestSlots(t, memory, 1)
				createBranches(t, combiner, 101, 108)
				assert.Equal(t, isDamaged, countDecisions(t, memory)["refs/heads/3"] == 0, "isWarm: %t", isWarm)
			})
		}
	}
}

func TestCombinerSkipsAManifestWhosePackPrecedesAStoreRestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory, _ := newHistory(t, 2)
		pack := &repostate.Pack{Key: keys.GetPackKey(testRepository, 2, [32]byte{}), Base: 2}
		require.NoError(t, memory.Put(t.Context(), pack.Key, objstore.NewBody(make([]byte, 100))))
		combiner, _ := openRecordedLog(t, memory)
		assert.False(t, isOrphanAdopted(t, memory, repostate.Operation{Pack: pack, Replace: &repostate.Replace{}}, combiner))
	})
}

func TestReadProposalsOmitsADamagedUpload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory, writer := newHistory(t, 2)
		overwriteWithZeros(t, memory, writer.Reader.GetState().Packs[0].Key)
		proposals, err := writer.Writer.ReadProposals(t.Context(), &repostate.State{}, 2)
		require.NoError(t, err)
		require.Len(t, proposals, 1)
		assert.Equal(t, writer.Reader.GetState().Packs[1].Key, proposals[0].Operation.Pack.Key)
	})
}

func TestRepairedSlotDoesNotCountAsOneOfAnEarlierRelease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory, busy := writeSlotAcrossALoss(t, 1, func(store objstore.Store, _ *Log) {
			createBranches(t, openLog(t, store, Options{Strategy: logwriter.Group}), 101, 101)
		})
		repaired := busy.Reader.GetState().Decide(nil, repostate.Stamp{})
		require.NoError(t, memory.Create(t.Context(), keys.GetSlotKey(testRepository, repaired.Slot), repaired.Encode()))
		_, err := openLog(t, memory, Options{}).ReadState(t.Context(), Fresh)
		require.ErrorContains(t, err, "slot 7 follows a lost slot 6")
	})
}

func TestWarmInstanceSkipsADamagedNextSlotThatACheckpointCovers(t *testing.T) {
	for _, damagedSlots := range [][]uint64{{7}, {6, 7}} {
		for _, lastSlot := range []int{8, 18} {
			synctest.Test(t, func(t *testing.T) {
				memory, warm := newHistory(t, 6)
				writer, _ := openRecordedLog(t, memory)
				createBranches(t, writer, 7, lastSlot)
				time.Sleep(time.Second)
				require.NoError(t, memory.Delete(t.Context(), keys.GetTailKey(testRepository)))
				for _, slot := range damagedSlots {
					overwriteWithZeros(t, memory, keys.GetSlotKey(testRepository, slot))
				}
				state, err := warm.ReadState(t.Context(), Fresh)
				if len(damagedSlots) > 1 { // No slot links the cached state to the checkpoint.
					require.True(t, warm.IsOutdated(), "error: %v", err)
					state, err = warm.client.Open(testRepository).ReadState(t.Context(), Fresh)
				}
				require.NoError(t, err)
				assert.Equal(t, lastSlot, state.Refs.Len())
			})
		}
	}
}
