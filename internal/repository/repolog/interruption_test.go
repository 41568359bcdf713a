package repolog

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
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
	"github.com/veltrane/packlog/internal/repository/logwriter"
)

// newRestartingStore returns a store with retries. In place of the first attempt that isTrigger selects, it calls restartStore and fails.
func newRestartingStore(memory objstore.Store, isTrigger func(objstore.Request) bool, restartStore func()) objstore.Store {
	var hasRestarted atomic.Bool
	restarting := objstore.Intercept(memory, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
		if !isTrigger(request) || hasRestarted.Swap(true) {
			return send(ctx)
		}
		restartStore()
		return objstore.Response{}, objstore.ErrTransient
	})
	return new(objstore.Retrier).Wrap(storetest.NewRecorder(restarting, testLatency))
}

func TestPushAcrossABriefRestartConfirmsThePrecedingSlot(t *testing.T) {
	for _, kind := range []objstore.Kind{objstore.KindPut, objstore.KindCreate} {
		for _, outcome := range []string{"kept", "lost", "replaced"} {
			t.Run(fmt.Sprint(kind, " ", outcome), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					memory := objstore.NewMemory()
					var isArmed atomic.Bool
					log := openLog(t, newRestartingStore(memory, func(request objstore.Request) bool { return isArmed.Load() && request.Kind == kind }, func() {
						if outcome != "kept" {
							assert.NoError(t, memory.Delete(t.Context(), keys.GetSlotKey(testRepository, 3)))
						}
						if outcome == "replaced" {
							createBranches(t, openLog(t, memory, Options{Strategy: logwriter.Group}), 4, 4)
						}
					}), Options{})
					createBranches(t, log, 1, 3)
					isArmed.Store(true)

					_, err := submitPush(t.Context(), log, newBranchUpdate(4, object.ID{}, newID("conflicting")))
					if outcome == "kept" {
						require.NoError(t, err)
						return
					}
					require.ErrorIs(t, err, ErrOutcomeUnknown)
					require.ErrorContains(t, err, "lost slot 3")
					assert.NotContains(t, listKeys(t, memory, keys.LogRoot), keys.GetSlotKey(testRepository, 4))
				})
			})
		}
	}
}

func TestVerdictOfASlowSlotWriteWaitsForThePrecedingSlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory, writer := newHistory(t, 3)
		log, _ := openRecordedLog(t, interceptOnce(memory, objstore.KindCreate, func(send func() error) error {
			time.Sleep(3 * time.Second)
			assert.NoError(t, memory.Delete(t.Context(), keys.GetSlotKey(testRepository, 3), writer.Reader.GetState().Packs[2].Key))
			return send()
		}))
		_, err := submitPush(t.Context(), log, newBranchUpdate(4, object.ID{}, newID(4)))
		require.ErrorIs(t, err, ErrOutcomeUnknown)
	})
}

func TestProbeAcrossABriefRestartDetectsTheRollback(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory, _ := newHistory(t, 3)
		isProbe := func(request objstore.Request) bool { return request.Key == keys.GetSlotKey(testRepository, 4) }
		log := openLog(t, newRestartingStore(memory, isProbe, func() { replaceThirdSlot(t, memory) }), Options{})
		syncLog(t, log)
		_, err := log.ReadState(t.Context(), Fresh)
		require.ErrorContains(t, err, "lost slot 3")
	})
}

func TestRetriedCheckpointDoesNotHideLostSlots(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory := objstore.NewMemory()
		log := openLog(t, newRestartingStore(memory, func(request objstore.Request) bool {
			return strings.HasPrefix(request.Key, keys.GetCheckpointsPrefix(testRepository))
		}, func() {
			assert.NoError(t, memory.Delete(t.Context(), keys.GetSlotKey(testRepository, logstore.CheckpointInterval)))
		}), Options{})
		createBranches(t, log, 1, logstore.CheckpointInterval)
		time.Sleep(time.Second)
		assert.True(t, log.IsOutdated())
		assert.Empty(t, listCheckpointKeys(t, memory))
	})
}

func TestUploadThatARestartLostIsStoredAgainBeforeTheVerdict(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory := objstore.NewMemory()
		log := openLog(t, newRestartingStore(memory, func(request objstore.Request) bool { return request.Kind == objstore.KindCreate }, func() {
			assert.NoError(t, memory.Delete(t.Context(), listKeys(t, memory, keys.UploadsRoot)...))
		}), Options{})
		createBranches(t, log, 1, 1)
		assert.Equal(t, []string{log.Reader.GetState().Packs[0].Key}, listKeys(t, memory, keys.UploadsRoot))
	})
}

func TestRetriedSlotWriteDoesNotFillAGap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory, _ := newHistory(t, 1)
		log := openLog(t, newRestartingStore(memory, func(request objstore.Request) bool { return request.Kind == objstore.KindCreate }, func() {
			createBranches(t, openLog(t, memory, Options{Strategy: logwriter.Group}), 2, 3)
			assert.NoError(t, memory.Delete(t.Context(), keys.GetSlotKey(testRepository, 2)))
		}), Options{Strategy: logwriter.Group})
		_, err := submitPush(t.Context(), log, newBranchUpdate(3, object.ID{}, newID("conflicting")))
		require.ErrorIs(t, err, ErrOutcomeUnknown)
		assert.NotContains(t, listKeys(t, memory, keys.LogRoot), keys.GetSlotKey(testRepository, 2))
	})
}
