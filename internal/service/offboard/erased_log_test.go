package offboard_test

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/maintenance/repair"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repolog"
)

func pushBranches(server *maintenancetest.Instance, prefix string, branchCount int) {
	for index := range branchCount {
		pushBranch(server, erasedName, fmt.Sprint(prefix, index))
	}
}

func loseSlotAndRepair(t *testing.T, store objstore.Store, slot uint64) {
	require.NoError(t, store.Delete(t.Context(), keys.GetSlotKey(erasedName, slot), keys.GetTailKey(erasedName)))
	logs := repolog.NewClient(store, repolog.Options{})
	defer logs.Close()
	plan, err := repair.NewPlan(t.Context(), store, logs, erasedName, nil)
	require.NoError(t, err)
	require.NoError(t, plan.Execute(t.Context()))
	require.NotZero(t, plan.ResetSlot)
	maintenancetest.RequireIntact(t, store, erasedName)
}

// failSlotOverwrite returns a store that fails the overwrite of slot after those of the other slots have succeeded.
func failSlotOverwrite(store objstore.Store, slot uint64) objstore.Store {
	return objstore.Intercept(store, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
		if request.Kind == objstore.KindPut && request.Key == keys.GetSlotKey(erasedName, slot) {
			time.Sleep(time.Second)
			return objstore.Response{}, assert.AnError
		}
		return send(ctx)
	})
}

// Slot 7 is the last erasure. An unerasedSlot of 0 means that the erasure finishes.
func TestRepairRebuildsEachSlotOfAReusedName(t *testing.T) {
	for _, unerasedSlot := range []uint64{0, 3} {
		for lostSlot := uint64(1); lostSlot < 10; lostSlot++ {
			t.Run(fmt.Sprintf("unerased=%d,lost=%d", unerasedSlot, lostSlot), func(t *testing.T) {
				runWithRepository(t, func(t *testing.T, store objstore.Store, server *maintenancetest.Instance) {
					remainders := purgeNamespace(t, maintenancetest.StartInstance(t, failSlotOverwrite(store, unerasedSlot)), true)
					require.Equal(t, unerasedSlot != 0, len(remainders) > 0)
					pushBranches(server, "new", 3)
					loseSlotAndRepair(t, store, lostSlot)
					require.Equal(t, 3, maintenancetest.StartInstance(t, store).Sync(erasedName).Refs.Len())
				})
			})
		}
	}
}

// eraseWhilePolling syncs on server every second, so that it keeps its cached slots during the waits of the purge.
func eraseWhilePolling(t *testing.T, store objstore.Store, server *maintenancetest.Instance) {
	ctx, cancel := context.WithCancel(t.Context())
	var poller sync.WaitGroup
	defer poller.Wait()
	defer cancel()
	poller.Go(func() {
		for ctx.Err() == nil {
			_, err := server.Open(erasedName).Log.ReadState(t.Context(), repolog.Fresh)
			assert.NoError(t, err)
			ctxtime.Sleep(ctx, time.Second)
		}
	})
	require.Empty(t, purgeNamespace(t, maintenancetest.StartInstance(t, store), true))
}

func requireErasedHistory(t *testing.T, server *maintenancetest.Instance) {
	headSlot := server.Sync(erasedName).Slot
	for record, err := range server.Open(erasedName).Log.History.ReadCachedRecords(t.Context(), 1, headSlot) {
		require.NoError(t, err)
		require.False(t, bytes.Contains(record.Encode(), []byte(personalText)), "slot %d", record.Slot)
	}
}

func TestWarmInstanceServesNoErasedSlot(t *testing.T) {
	for _, laterSlotCount := range []int{1, 200} {
		t.Run(fmt.Sprint(laterSlotCount), func(t *testing.T) {
			runWithRepository(t, func(t *testing.T, store objstore.Store, server *maintenancetest.Instance) {
				eraseWhilePolling(t, store, server)
				pushBranches(maintenancetest.StartInstance(t, store), "new", laterSlotCount)
				requireErasedHistory(t, server)
			})
		})
	}
}

func TestWarmInstanceStoresNoErasedSlotInTheTail(t *testing.T) {
	runWithRepository(t, func(t *testing.T, store objstore.Store, server *maintenancetest.Instance) {
		eraseWhilePolling(t, store, server)
		pushBranches(maintenancetest.StartInstance(t, store), "other", 1)
		pushBranches(server, "new", 10)
		time.Sleep(time.Second)
		tail, err := store.Get(t.Context(), keys.GetTailKey(erasedName), objstore.Range{})
		require.NoError(t, err)
		require.False(t, bytes.Contains(tail, []byte(personalText)))
		maintenancetest.RequireIntact(t, store, erasedName)
	})
}

func TestErasureRemovesTheSubstitutesOfARepair(t *testing.T) {
	runWithRepository(t, func(t *testing.T, store objstore.Store, _ *maintenancetest.Instance) {
		loseSlotAndRepair(t, store, 2)
		server := maintenancetest.StartInstance(t, store)
		server.Sync(erasedName)
		_, err := server.Open(erasedName).Log.History.ReadRecord(t.Context(), 2)
		require.NoError(t, err)
		eraseWhilePolling(t, store, server)
		requireErased(t, store)
		requireErasedHistory(t, server)
		requireReusable(t, store, server)
	})
}
