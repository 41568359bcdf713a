package webhook_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/maintenance/repair"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/logevent"
	"github.com/veltrane/packlog/internal/repository/repolog"
)

func TestRepositoryWhoseCollectionFailsGetsItsMessages(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		server := f.startServer()
		f.setStatus(http.StatusServiceUnavailable)
		slots := f.pushBranches(f.startCommand(), 3)
		packKeys := slices.DeleteFunc(maintenancetest.ListKeys(t, f.store, keys.UploadsRoot), func(key string) bool { return !strings.HasSuffix(key, ".pack") })
		require.NoError(t, f.store.Delete(t.Context(), packKeys[0]))
		require.NoError(t, f.store.Delete(t.Context(), maintenancetest.ListKeys(t, f.store, keys.DerivedRoot)...))
		f.runSweeps(server, 24)
		_, err := server.TryCollect(t.Context(), project, defaultPolicy)
		require.Error(t, err)
		require.LessOrEqual(t, len(maintenancetest.ListKeys(t, f.store, keys.DueRoot)), 2)

		f.setStatus(http.StatusNoContent)
		f.runSweeps(server, 1)
		require.Equal(t, slots, f.listDeliveredSlots())
	})
}

func TestSingleInstanceJoinsEverySweep(t *testing.T) {
	const roundCount = 200
	runWithFixture(t, func(t *testing.T, f *fixture) {
		ctx, cancel := context.WithCancel(t.Context())
		server, done := f.startServer(), make(chan struct{})
		go func() {
			defer close(done)
			server.RunSweeps(ctx, defaultPolicy, sweepInterval)
		}()
		defer func() { <-done }()
		defer cancel()
		time.Sleep(time.Until(time.Now().Truncate(sweepInterval).Add(2 * sweepInterval)))
		for round := range roundCount {
			prefix := keys.GetSweepPrefix(time.Now())
			time.Sleep(sweepInterval)
			require.NotEmpty(t, maintenancetest.ListKeys(t, f.store, prefix), "round %d", round)
		}
	})
}

func TestResetFollowsEveryPositionOfTheLostHistory(t *testing.T) {
	const lastSlot = 7
	for _, lostSlots := range [][]uint64{{4}, {4, 7}, {4, 6, 7}, {2, 4, 5, 6, 7}} {
		t.Run(fmt.Sprint(lostSlots), func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				crashed := f.startCommand()
				f.pushBranches(crashed, lastSlot)
				crashed.Stop()
				lostKeys := maintenancetest.ListKeys(t, f.store, keys.DerivedRoot)
				for _, slot := range lostSlots {
					lostKeys = append(lostKeys, keys.GetSlotKey(project, slot))
				}
				require.NoError(t, f.store.Delete(t.Context(), lostKeys...))
				logs := repolog.NewClient(f.store, repolog.Options{})
				defer logs.Close()
				plan, err := repair.NewPlan(t.Context(), f.store, logs, project, nil)
				if lost, isLost := errors.AsType[*repair.LostHistoryError](err); isLost {
					plan, err = lost.Plan, nil
				}
				require.NoError(t, err)
				require.NoError(t, plan.Execute(t.Context()))

				server := f.startCommand()
				f.pushBranches(server, 2)
				page, err := logevent.ReadPage(t.Context(), server.Open(project).Log, logevent.GetEndOfSlot(lastSlot), server.Sync(project), 10)
				require.NoError(t, err)
				require.Len(t, page.Events, 3)
				require.Equal(t, "reset", page.Events[0].Kind)
				maintenancetest.RequireIntact(t, f.store, project)
			})
		})
	}
}

func TestDeliveryResumesAfterTheLogWasUnreadableForSeveralSweeps(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		var isUnreadable atomic.Bool
		server := f.startServerOn(objstore.Intercept(f.store, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
			if isUnreadable.Load() && strings.HasPrefix(request.Key, keys.LogRoot) {
				return objstore.Response{}, errors.New("unreadable")
			}
			return send(ctx)
		}))
		require.NoError(t, server.Node.Webhooks.Subscribe(t.Context()))
		sweepOnce := func() {
			time.Sleep(sweepInterval)
			require.NoError(t, server.Sweep(t.Context(), maintenance.Policy{Grace: 24 * time.Hour, Retention: maintenance.DefaultRetention}, sweepInterval))
		}
		slots := f.pushBranches(f.startCommand(), 3)
		isUnreadable.Store(true)
		for range 4 {
			sweepOnce()
		}
		require.Empty(t, f.listDeliveredSlots())
		isUnreadable.Store(false)
		sweepOnce()
		require.Equal(t, slots, f.listDeliveredSlots())
	})
}
