package maintenance_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/maintenance/purge"
	"github.com/veltrane/packlog/internal/maintenance/verify"
	"github.com/veltrane/packlog/internal/node"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

func TestCollectionDropsAPackWhoseReadsTheStoreFails(t *testing.T) {
	t.Parallel()
	for _, detectsCorruption := range []bool{false, true} {
		runOnCluster(t, func(t *testing.T, c *cluster) {
			corruptKey := c.Push(project, "topic", noCommit, topicCommit).Pack.Key
			c.Push(project, "topic", topicCommit, noCommit)
			c.Push(project, "topic", noCommit, topicCommit)
			store := failReadsOfKey(c.store, corruptKey)
			collector := maintenancetest.StartInstanceWithOptions(t, store, node.Options{Objects: odb.CacheOptions{DetectsCorruption: detectsCorruption}})

			_, err := collector.TryCollect(t.Context(), project, maintenance.Policy{Grace: maintenance.DefaultGrace, Exhaustive: true})

			assert.Equal(t, detectsCorruption, err == nil, "error: %v", err)
			assert.Equal(t, !detectsCorruption, repostate.NewKeySet(c.Sync(project).ListLiveAndPinnedPacks())[corruptKey])
			c.requireIntact(project)
		})
	}
}

func TestPurgeWaitsOnlyOnceForAPackWhoseReadsTheStoreFails(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		c.forkRepository(project, fork)
		corruptKey := c.Push(project, "topic", noCommit, topicCommit).Pack.Key
		c.Push(project, "topic", topicCommit, noCommit)
		purger := maintenancetest.StartInstanceWithOptions(t, failReadsOfKey(c.store, corruptKey), node.Options{Objects: odb.CacheOptions{DetectsCorruption: true}})
		start := time.Now()

		_, err := purger.PurgeStore(t.Context(), project, purge.Request{}, maintenance.Observer{})

		assert.NoError(t, err)
		assert.Empty(t, c.listPacksWithSecret())
		assert.Less(t, time.Since(start), 2*time.Minute)
	})
}

func failReadsOfKey(store objstore.Store, key string) objstore.Store {
	return new(objstore.Retrier).Wrap(objstore.Intercept(store, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
		response, err := send(ctx)
		if err == nil && request.Kind == objstore.KindGet && request.Key == key {
			return objstore.Response{}, objstore.ErrServerFailure
		}
		return response, err
	}))
}

func TestVerifyReportsAPackWhoseReadsTheStoreFailsAsDamaged(t *testing.T) {
	t.Parallel()
	for _, isLive := range []bool{true, false} {
		runOnCluster(t, func(t *testing.T, c *cluster) {
			corruptKey := c.Push(project, "topic", noCommit, topicCommit).Pack.Key
			if c.forkRepository(project, fork); !isLive {
				c.Submit(project, repostate.Operation{Delete: &repostate.Delete{}})
			}
			checker := maintenancetest.StartInstanceWithOptions(t, failReadsOfKey(c.store, corruptKey), node.Options{Objects: odb.CacheOptions{DetectsCorruption: true}}).Node

			report, err := verify.Check(t.Context(), project, verify.Options{Store: checker.Store, Logs: checker.Logs, Objects: checker.Objects, DetectsCorruption: true})

			require.NoError(t, err)
			require.Len(t, report.Problems, 1)
			assert.Equal(t, corruptKey, report.Problems[0].Subject)
		})
	}
}
