package repolog

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
)

// simulateRepairWithoutMarker is simulateRepair by release 0.2.0.
func simulateRepairWithoutMarker(t *testing.T, store objstore.Store, slot uint64, decisionCount int) {
	t.Helper()
	simulateRepair(t, store, slot, decisionCount)
	require.NoError(t, store.Delete(t.Context(), listKeys(t, store, keys.GetRepairMarkerPrefix(testRepository))...))
}

func TestEarlierRepairWithoutMarkerDoesNotBlockCheckpoints(t *testing.T) {
	for _, maxInlineRefCount := range []int{0, 4} {
		synctest.Test(t, func(t *testing.T) {
			memory, _ := newHistory(t, 30)
			options := Options{MaxInlineRefCount: maxInlineRefCount}
			simulateRepairWithoutMarker(t, memory, 3, 0)
			require.NoError(t, openLog(t, memory, options).Settle(t.Context()))
			restarted := openLog(t, memory, options)
			syncLog(t, restarted)
			deleteEveryCheckpoint(t, memory)
			require.NoError(t, restarted.Settle(t.Context()))
			require.False(t, restarted.IsRolledBack())
			require.NotEmpty(t, listCheckpointKeys(t, memory))
		})
	}
}

func TestPushThatDetectsARepairIsNotDecidedOnTheFormerState(t *testing.T) {
	for _, options := range []Options{{}, {MaxInlineRefCount: 4}} {
		synctest.Test(t, func(t *testing.T) {
			memory, _ := newHistory(t, 5)
			require.NoError(t, openLog(t, memory, options).Settle(t.Context()))
			warm := openLog(t, memory, options)
			syncLog(t, warm)
			simulateRepair(t, memory, 2, 0)
			time.Sleep(time.Minute)
			expectedKeys := listKeys(t, memory, "")
			_, err := submitPush(t.Context(), warm, newBranchUpdate(2, newID(2), newID(101)))
			require.ErrorIs(t, err, objstore.ErrUnavailable)
			require.NotErrorIs(t, err, ErrOutcomeUnknown)
			require.Equal(t, expectedKeys, listKeys(t, memory, ""))
		})
	}
}

func TestRepairDetectedDuringAnUploadPreventsTheSlotWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory := objstore.NewMemory()
		var isUploadDelayed atomic.Bool
		warm, _ := openRecordedLog(t, objstore.Intercept(memory, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
			if isUploadDelayed.Load() && request.Kind == objstore.KindPut && strings.HasPrefix(request.Key, keys.GetPrefix(keys.UploadsRoot, testRepository)) {
				time.Sleep(time.Minute)
			}
			return send(ctx)
		}))
		createBranches(t, warm, 1, 5)
		isUploadDelayed.Store(true)
		result := make(chan error)
		go func() {
			_, err := submitPush(t.Context(), warm, newBranchUpdate(2, newID(2), newID(101)))
			result <- err
		}()
		time.Sleep(30 * time.Second)
		simulateRepair(t, memory, 2, 0)
		syncLog(t, warm)
		require.ErrorIs(t, <-result, ErrOutcomeUnknown)
		require.EqualValues(t, 5, syncLog(t, openLog(t, memory, Options{})).Slot)
	})
}

func TestRepairThatPreservesTheStateFailsNoPush(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory, warm := newHistory(t, 30)
		simulateRepair(t, memory, 2, 1)
		time.Sleep(time.Minute)
		createBranches(t, warm, 101, 102)
		require.True(t, warm.IsRolledBack())
	})
}
