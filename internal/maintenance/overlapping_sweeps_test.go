package maintenance_test

import (
	"context"
	"crypto/sha256"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

const (
	shortSweepInterval = 10 * time.Second
	orphanCount        = 1500
)

// storeOrphanUploads stores orphanCount uploads of project that no slot has decided, and a marker that is due at once.
func (c *cluster) storeOrphanUploads() {
	for index := range orphanCount {
		upload := keys.Upload{Expiry: 1, Hash: sha256.Sum256(fmt.Append(nil, index)), HasPack: true}
		require.NoError(c.t, c.store.Put(c.t.Context(), upload.GetKey(project), objstore.NewBody([]byte("orphan"))))
	}
	require.NoError(c.t, c.PutDueMarker(c.t.Context(), c.Open(project), time.Now()))
}

// startOverlappingSweeps starts the sweeps of sweepCount consecutive intervals, each on a new instance.
func (c *cluster) startOverlappingSweeps(store objstore.Store, sweepCount int) (instances []*maintenancetest.Instance, waitForSweeps func()) {
	var sweeps sync.WaitGroup
	for range sweepCount {
		instance := maintenancetest.StartInstance(c.t, store)
		instances = append(instances, instance)
		sweeps.Go(func() { assert.NoError(c.t, instance.Sweep(c.t.Context(), defaultPolicy, shortSweepInterval)) })
		time.Sleep(shortSweepInterval)
	}
	return instances, sweeps.Wait
}

// delayUploadDeletions delays each deletion of uploads. It closes isReached at the first one.
func delayUploadDeletions(store objstore.Store, delay time.Duration) (_ objstore.Store, isReached <-chan struct{}) {
	reached := make(chan struct{})
	reportReached := sync.OnceFunc(func() { close(reached) })
	return objstore.Intercept(store, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
		if request.Kind == objstore.KindDelete && strings.HasPrefix(request.Key, keys.UploadsRoot) {
			reportReached()
			select {
			case <-time.After(delay):
			case <-ctx.Done():
				return objstore.Response{}, ctx.Err()
			}
		}
		return send(ctx)
	}), reached
}

func sumDeletedKeys(instances []*maintenancetest.Instance) (keyCount int64) {
	for _, instance := range instances {
		keyCount += instance.GetStats().DeletedKeyCount
	}
	return keyCount
}

func TestOverlappingSweepsDeleteEachKeyOfALongListingOnce(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		c.storeOrphanUploads()
		time.Sleep(maintenance.DefaultGrace + time.Minute)
		store, _ := delayUploadDeletions(c.store, 3*time.Minute) // Every sweep begins while the listing is still long.

		instances, waitForSweeps := c.startOverlappingSweeps(store, 12)
		waitForSweeps()

		assert.InDelta(t, orphanCount, sumDeletedKeys(instances), 10)
		c.runSweeps(3 * time.Hour)
		c.assertSettled(project)
	})
}

func TestSweepTakesOverTheCollectionClaimOfACrashedInstance(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		c.storeOrphanUploads()
		time.Sleep(maintenance.DefaultGrace + time.Minute)
		store, isReached := delayUploadDeletions(c.store, time.Hour)
		crashed := maintenancetest.StartInstance(t, store)
		running := startTask(t, func(ctx context.Context) { _ = crashed.Sweep(ctx, defaultPolicy, shortSweepInterval) })
		<-isReached
		running.cancel()
		<-running.done

		instances, waitForSweeps := c.startOverlappingSweeps(c.store, 6)
		waitForSweeps()

		assert.GreaterOrEqual(t, sumDeletedKeys(instances), int64(orphanCount))
		c.requireIntact(project)
	})
}

func TestCollectionClaimDelaysNeitherAPruningNorACommand(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		c.storeOrphanUploads()
		pushAndDeleteBranch(c, topicCommit)
		time.Sleep(maintenance.DefaultGrace + time.Minute)
		store, isReached := delayUploadDeletions(c.store, time.Hour)
		holder := maintenancetest.StartInstance(t, store)
		running := startTask(t, func(ctx context.Context) { _ = holder.Sweep(ctx, defaultPolicy, shortSweepInterval) })
		<-isReached
		time.Sleep(shortSweepInterval)
		sweeper, shortRetention := c.startInstance(), maintenance.Policy{Grace: maintenance.DefaultGrace, Retention: time.Minute}

		require.NoError(t, sweeper.Sweep(t.Context(), shortRetention, shortSweepInterval))

		assert.False(t, c.HasObject(project, topicCommit.BlobID))
		assert.Zero(t, sweeper.GetStats().DeletedKeyCount)
		assert.NotEmpty(t, c.listKeys(keys.DueRoot))
		assert.GreaterOrEqual(t, c.RequireCollect(project, defaultPolicy).Deleted.KeyCount, orphanCount)
		running.cancel()
		<-running.done
		c.requireIntact(project)
	})
}

func TestOverlappingSweepsSkipTheRepositoriesThatAnotherHasCollected(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		c.runSweeps(3 * time.Hour)
		const repositoryCount = 160
		for index := range repositoryCount {
			require.NoError(t, c.PutDueMarker(t.Context(), c.Open(project+reponame.Name(fmt.Sprint(index))), time.Now()))
		}
		time.Sleep(time.Minute)
		slowListings := objstore.Intercept(c.store, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
			if request.Kind == objstore.KindList && strings.HasPrefix(request.Key, keys.PacksRoot) {
				time.Sleep(6 * time.Second)
			}
			return send(ctx)
		})

		instances, waitForSweeps := c.startOverlappingSweeps(slowListings, 6)
		waitForSweeps()

		assert.Empty(t, c.listKeys(keys.DueRoot))
		assert.Less(t, sumStats(instances).CollectionCount, int64(2*repositoryCount))
	})
}

// The store throttles 3% of the attempts. That limits a sweep to a few concurrent requests, and does not limit compaction.
func TestClaimedPruningScansTheLogConcurrentlyWhileSweepsAreLimited(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		preparePartialPruning(c)
		const slotCount = 1000
		for range slotCount / 2 {
			c.Push(project, "toggled", noCommit, maintenancetest.Commit{ID: baseCommit.ID})
			c.Push(project, "toggled", baseCommit, noCommit)
		}
		var attemptCount atomic.Int64
		store := new(objstore.Retrier).Wrap(objstore.NewLimiter().Wrap(objstore.Intercept(c.store,
			func(ctx context.Context, _ objstore.Request, send objstore.Sender) (objstore.Response, error) {
				time.Sleep(100 * time.Millisecond)
				if attemptCount.Add(1)%30 == 0 {
					return objstore.Response{}, objstore.ErrThrottled
				}
				return send(ctx)
			})))
		start := time.Now()

		require.NoError(t, pruneLikeSweep(objstore.WithSweepPriority(t.Context()), maintenancetest.StartInstance(t, store), project, backlogSegmentLimit))

		assert.False(t, c.HasObject(project, topicCommit.BlobID))
		assert.Less(t, time.Since(start), 25*time.Second)
	})
}
