package repolog_test

import (
	"context"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

// delayRequests adds delay to each request for which isDelayed is true.
func delayRequests(store objstore.Store, delay time.Duration, isDelayed func(key string) bool) objstore.Store {
	return objstore.Intercept(store, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
		if isDelayed(request.Key) {
			ctxtime.Sleep(ctx, delay)
		}
		return send(ctx)
	})
}

func TestSlowPrefixOfOneRepositoryMakesNoInstanceSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := delayRequests(objstore.NewMemory(), time.Second, func(key string) bool { return strings.Contains(key, "throttled") })
		writer, reader := maintenancetest.StartInstance(t, store), maintenancetest.StartInstance(t, store)
		for round := range 10 {
			branch := strconv.Itoa(round)
			for index := range 8 {
				go reader.Sync("acme/throttled-" + reponame.Name(strconv.Itoa(index)))
			}
			writer.Push("acme/app", branch, maintenancetest.Commit{}, maintenancetest.NewCommit(branch))
			time.Sleep(3 * time.Second)
			reader.Sync("acme/app")
			assert.False(t, reader.Node.Logs.IsSlow(), "round %d", round)
		}
	})
}

func TestRecoveredInstanceIsHealthyAtTheSecondOfInfrequentHealthChecks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var hasRecovered atomic.Bool
		store := objstore.NewMemory()
		writer := maintenancetest.StartInstance(t, store)
		reader := maintenancetest.StartInstance(t, delayRequests(store, time.Second/2, func(string) bool { return !hasRecovered.Load() }))
		for round := 0; !reader.Node.Logs.IsSlow(); round++ {
			require.Less(t, round, 10)
			writer.Push("acme/app", strconv.Itoa(round), maintenancetest.Commit{}, maintenancetest.NewCommit(strconv.Itoa(round)))
			reader.Sync("acme/app")
		}
		hasRecovered.Store(true)
		time.Sleep(10 * time.Second)
		assert.True(t, reader.Node.Logs.CheckSlowness())

		time.Sleep(10 * time.Second)

		assert.False(t, reader.Node.Logs.CheckSlowness())
	})
}
