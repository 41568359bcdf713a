package maintenance_test

import (
	"context"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/objstore/storetest"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// newPurgedFork returns a bucket in which the log of fork can be erased.
func newPurgedFork(t *testing.T) objstore.Store {
	memory := objstore.NewMemory()
	owner := maintenancetest.StartInstance(t, memory)
	defer owner.Stop()
	owner.Push(fork, "main", noCommit, maintenancetest.NewCommit("old"))
	owner.Submit(fork, repostate.Operation{Delete: &repostate.Delete{}})
	owner.RequireCollect(fork, maintenance.Policy{Exhaustive: true})
	return memory
}

func hasNewBranch(t *testing.T, memory objstore.Store) bool {
	_, isFound := maintenancetest.StartInstance(t, memory).Sync(fork).MustViewRefs().Get("refs/heads/new")
	return isFound
}

func TestErasureFollowsNoSlotThatAPushHasOverwritten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory := newPurgedFork(t)
		rival := maintenancetest.StartInstance(t, memory)
		rejection, err := rival.Open(fork).Log.Submit(t.Context(), repostate.Operation{ValidatedAt: rival.Sync(fork).Slot, Delete: &repostate.Delete{}}, nil)
		require.NoError(t, err)
		rival.Stop()
		overwriteSlot := sync.OnceFunc(func() {
			assert.NoError(t, memory.Delete(t.Context(), keys.GetSlotKey(fork, rejection.Slot)))
			assert.Equal(t, rejection.Slot, maintenancetest.StartInstance(t, memory).Push(fork, "new", noCommit, baseCommit).Slot)
		})
		eraser := maintenancetest.StartInstance(t, objstore.Intercept(objstore.WithProfile(memory, objstore.CephProfile), func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
			if strings.HasPrefix(request.Key, keys.LinksRoot) { // This listing follows the sync.
				overwriteSlot()
			}
			return send(ctx)
		}))
		require.Error(t, eraser.EraseLog(t.Context(), fork))
		assert.True(t, hasNewBranch(t, memory), "the acknowledged push is lost")
		maintenancetest.RequireIntact(t, memory, fork)
	})
}

// The push reaches a cold instance, which claims the combiner's role. The store ignores every condition.
func TestErasureBesideAnExclusivePeriodLosesNoAcknowledgedPush(t *testing.T) {
	t.Parallel()
	const erasureDelay = time.Second
	for pushDelay := time.Duration(0); pushDelay < 2*erasureDelay; pushDelay += 23 * time.Millisecond {
		synctest.Test(t, func(t *testing.T) {
			memory := newPurgedFork(t)
			store := storetest.NewRecorder(storetest.IgnoreWriteConditions(objstore.WithProfile(memory, objstore.CephProfile)), 40*time.Millisecond)
			eraser, pusher := maintenancetest.StartInstance(t, store), maintenancetest.StartInstance(t, store)
			time.AfterFunc(erasureDelay, func() { _ = eraser.EraseLog(t.Context(), fork) }) // It fails if the push is first.
			time.Sleep(pushDelay)
			result, err := pusher.TryPush(t.Context(), fork, "new", noCommit, baseCommit)
			time.Sleep(time.Minute)
			assert.True(t, hasNewBranch(t, memory) || err != nil || !result.Verdict.IsAccepted(), "the acknowledged push is lost at pushDelay %s", pushDelay)
			maintenancetest.RequireIntact(t, memory, fork)
		})
	}
}
