package ingest_test

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/commit"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/ingest"
)

func TestLeaseFromAFastClockDelaysAPushOnlyForItsLifetime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const name, refName = "acme/app", "refs/heads/topic"
		store, tip := objstore.NewMemory(), maintenancetest.NewCommit("base")
		instance := maintenancetest.StartInstance(t, store)
		instance.Push(name, "main", maintenancetest.Commit{}, tip)
		logs := repolog.NewClient(store, repolog.Options{ReadWallClock: func() time.Time { return time.Now().Add(time.Minute) }})
		defer logs.Close()
		reserve := repostate.Operation{ValidatedAt: 1, ReserveRef: &repostate.ReserveRef{Ref: refName, LifetimeSeconds: 10}}
		_, err := commit.NewCommitter(logs.Open(name), logs.Open).CommitUpload(t.Context(), commit.Upload{Operation: reserve})
		require.NoError(t, err)
		require.Len(t, instance.Sync(name).RefLeases, 1)

		startedAt := time.Now()
		result, err := instance.Node.Ingester.Push(t.Context(), instance.Open(name), ingest.Request{Updates: []repostate.RefUpdate{{Name: refName, New: tip.ID}}})
		require.NoError(t, err)
		require.Zero(t, result.Verdict)
		require.InDelta(t, 10, time.Since(startedAt).Seconds(), 1)
	})
}

func TestPushThatWaitsForALeaseIsValidatedAgainAfterAPruning(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const name, refName = "acme/app", "refs/heads/topic"
		store, garbage := objstore.NewMemory(), maintenancetest.NewCommit("garbage")
		instance, other := maintenancetest.StartInstance(t, store), maintenancetest.StartInstance(t, store)
		other.Push(name, "main", maintenancetest.Commit{}, maintenancetest.NewCommit("base"))
		other.Push(name, "garbage", maintenancetest.Commit{}, garbage)
		other.Push(name, "garbage", garbage, maintenancetest.Commit{})
		other.Submit(name, repostate.Operation{ValidatedAt: other.Sync(name).Slot, ReserveRef: &repostate.ReserveRef{Ref: refName, LifetimeSeconds: 30}})
		require.Len(t, instance.Sync(name).RefLeases, 1)

		var pushing sync.WaitGroup
		var result repolog.Result
		pushing.Go(func() {
			var err error
			result, err = instance.Node.Ingester.Push(t.Context(), instance.Open(name), ingest.Request{Updates: []repostate.RefUpdate{{Name: refName, New: garbage.ID}}})
			assert.NoError(t, err)
		})
		time.Sleep(time.Second)
		other.RequireCollect(name, maintenance.Policy{Exhaustive: true})
		require.False(t, other.HasObject(name, garbage.ID))
		pushing.Wait()
		assert.Equal(t, repostate.Invalid, result.Verdict.Code, result.Verdict.Message)
		maintenancetest.RequireIntact(t, store, name)
	})
}
