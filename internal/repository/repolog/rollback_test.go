package repolog

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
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
)

func TestLogFailsOnceTheStoreHasLostItsSlot(t *testing.T) {
	// Other instances write none of the slots again, the lost one, or enough for a checkpoint.
	for _, laterCount := range []int{0, 1, 2, 20} {
		synctest.Test(t, func(t *testing.T) {
			memory, warm := newHistory(t, 3)
			lostKeys := append(listKeys(t, memory, keys.UploadsRoot), keys.GetSlotKey(testRepository, 3))
			require.NoError(t, memory.Delete(t.Context(), lostKeys...))
			createBranches(t, openLog(t, memory, Options{}), 101, 100+laterCount)
			time.Sleep(time.Second)

			_, err := submitPush(t.Context(), warm, newBranchUpdate(3, newID(3), newID("next")))
			require.ErrorIs(t, err, objstore.ErrUnavailable)
			_, err = warm.ReadState(t.Context(), Fresh)
			require.ErrorContains(t, err, "lost slot 3")
			assert.True(t, warm.IsOutdated())

			reopened := warm.client.Open(testRepository)
			assert.EqualValues(t, 2+laterCount, syncLog(t, reopened).Slot)
			result, err := submitPush(t.Context(), reopened, newBranchUpdate(3, object.ID{}, newID(3)))
			require.NoError(t, err)
			assert.True(t, result.Verdict.IsAccepted())
		})
	}
}

func TestSyncFindsARestoredBackupAfterItsSlotWasConfirmed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory, warm := newHistory(t, 3)
		syncLog(t, warm)
		time.Sleep(time.Second)
		assert.False(t, warm.IsOutdated())
		require.NoError(t, memory.Delete(t.Context(), keys.GetSlotKey(testRepository, 3), keys.GetSlotKey(testRepository, 2)))
		_, err := warm.ReadState(t.Context(), Fresh)
		require.ErrorContains(t, err, "lost slot 3")
	})
}

func TestSlotsThatACheckpointCoversAreNotWrittenAgain(t *testing.T) {
	for _, lostPrefix := range []string{keys.GetLatestKey(testRepository), keys.GetCheckpointsPrefix(testRepository)} {
		synctest.Test(t, func(t *testing.T) {
			memory, _ := newHistory(t, logstore.CheckpointInterval)
			lostKeys := slices.Concat(listKeys(t, memory, keys.GetSlotsPrefix(testRepository))[:2], listKeys(t, memory, lostPrefix))
			require.NoError(t, memory.Delete(t.Context(), lostKeys...))
			createBranches(t, openLog(t, memory, Options{}), 101, 103)
			assert.Equal(t, logstore.CheckpointInterval+3, syncLog(t, openLog(t, memory, Options{})).Refs.Len())
		})
	}
}

// replaceThirdSlot makes store lose slot 3, and lets another instance write the slots 3 and 4.
func replaceThirdSlot(t *testing.T, store objstore.Store) {
	t.Helper()
	lostKeys := append(listKeys(t, store, keys.UploadsRoot), keys.GetSlotKey(testRepository, 3))
	require.NoError(t, store.Delete(t.Context(), lostKeys...))
	createBranches(t, openLog(t, store, Options{}), 101, 102)
}

func TestRollbackIsDetectedAfterAFailedCheck(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory := objstore.NewMemory()
		var isFailing atomic.Bool
		warm, _ := openRecordedLog(t, objstore.Intercept(memory, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
			if isFailing.Load() && request.Key == keys.GetSlotKey(testRepository, 3) {
				return objstore.Response{}, errInjected
			}
			return send(ctx)
		}))
		createBranches(t, warm, 1, 3)
		time.Sleep(time.Second)
		replaceThirdSlot(t, memory)

		isFailing.Store(true)
		_, err := warm.ReadState(t.Context(), Fresh)
		require.ErrorIs(t, err, errInjected)
		require.ErrorIs(t, warm.Settle(t.Context()), errInjected)
		isFailing.Store(false)
		_, err = warm.ReadState(t.Context(), Fresh)
		require.ErrorContains(t, err, "lost slot 3")
		_, err = warm.ReadState(t.Context(), Bounded)
		require.ErrorContains(t, err, "lost slot 3")
		assert.Empty(t, listCheckpointKeys(t, memory))
	})
}

func TestRollbackIsDetectedByAProbeThatSpansTheOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory, _ := newHistory(t, 3)
		runOutage := sync.OnceFunc(func() {
			time.Sleep(5 * time.Second)
			replaceThirdSlot(t, memory)
		})
		warm, _ := openRecordedLog(t, objstore.Intercept(memory, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
			if request.Key == keys.GetSlotKey(testRepository, 4) {
				runOutage()
			}
			return send(ctx)
		}))
		syncLog(t, warm)
		_, err := warm.ReadState(t.Context(), Fresh)
		require.ErrorContains(t, err, "lost slot 3")
	})
}

func TestRollbackIsDetectedAfterATailReadThatSpansTheOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory, _ := newHistory(t, 3)
		warm, _ := openRecordedLog(t, objstore.Intercept(memory, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
			if request.Key == keys.GetTailKey(testRepository) {
				time.Sleep(5 * time.Second)
				replaceThirdSlot(t, memory)
			}
			return send(ctx)
		}))
		syncLog(t, warm)
		time.Sleep(time.Second)
		warm.Activity.ExpectPush()
		syncLog(t, warm)
		time.Sleep(10 * time.Second)
		_, err := warm.ReadState(t.Context(), Fresh)
		require.ErrorContains(t, err, "lost slot 3")
	})
}

// A suspect slot is read only after the first gap, so the second sync leaves the check to the skip by a checkpoint.
func TestPausedAuthorCommitsNoUploadThatReliesOnALostSlot(t *testing.T) {
	for lostCount := range 2 {
		synctest.Test(t, func(t *testing.T) {
			memory, _ := newHistory(t, 3)
			author, _ := openRecordedLog(t, interceptOnce(memory, objstore.KindPut, func(send func() error) error {
				time.Sleep(time.Second)
				deleteNewestSlots(t, memory, lostCount)
				createBranches(t, openLog(t, memory, Options{Strategy: logwriter.Group}), 201, 214)
				time.Sleep(time.Minute)
				return send()
			}))
			syncLog(t, author)
			time.Sleep(time.Minute)
			syncLog(t, author)
			_, err := submitPush(t.Context(), author, newBranchUpdate(101, object.ID{}, newID(101)))
			require.Equal(t, lostCount > 0, author.IsOutdated(), "the push returned: %v", err)
			require.Equal(t, 1-lostCount, countDecisions(t, memory)["refs/heads/101"])
		})
	}
}
