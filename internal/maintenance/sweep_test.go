package maintenance_test

import (
	"context"
	"fmt"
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

func createRepositories(c *cluster, count int) []reponame.Name {
	names := make([]reponame.Name, count)
	for index := range names {
		names[index] = reponame.Name(fmt.Sprint("fleet/repository-", index))
		c.Push(names[index], "main", noCommit, baseCommit)
	}
	return names
}

// limitPageSize makes every listing short, as a store may.
type limitPageSize struct{ objstore.Store }

func (s limitPageSize) List(ctx context.Context, query objstore.ListQuery) (objstore.ListPage, error) {
	if query.Prefix == keys.UploadsRoot || query.Prefix == keys.DueRoot {
		query.MaxKeys = 5
	}
	return s.Store.List(ctx, query)
}

func TestQuietRepositorySettlesInTwoVisits(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		pushBranches(c, 3)
		sweeper := c.runSweeps(3 * time.Hour)
		c.assertSettled(project)
		assert.Len(t, c.Sync(project).Packs, 1)
		assert.LessOrEqual(t, sweeper.GetStats().CollectionCount, int64(3))
		assert.Equal(t, []string{keys.Checkpoint{Slot: c.Sync(project).Slot}.GetKey(project)}, c.listKeys(keys.GetCheckpointsPrefix(project)))
	})
}

func TestIdleRepositoriesCostSweepsNothing(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		createRepositories(c, 10)
		c.runSweeps(3 * time.Hour)
		first, later := c.startInstance(), c.startInstance()
		require.NoError(t, first.Sweep(t.Context(), defaultPolicy, 24*time.Hour))
		require.NoError(t, later.Sweep(t.Context(), defaultPolicy, 24*time.Hour))
		assert.Equal(t, map[objstore.Kind]int{objstore.KindList: 6, objstore.KindCreate: 1, objstore.KindAbort: 1}, first.Recorder.GetStats().Counts)
		assert.Equal(t, map[objstore.Kind]int{objstore.KindList: 1, objstore.KindGet: 1}, later.Recorder.GetStats().Counts)
	})
}

func TestInstancesThatLoseAClaimListLessOften(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		const instanceCount, pageCount = 20, 20
		createRepositories(c, 5*pageCount-1)
		var listingCount atomic.Int64
		store := objstore.Intercept(limitPageSize{c.store}, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
			if request.Kind == objstore.KindList && request.Key == keys.UploadsRoot {
				listingCount.Add(1)
				time.Sleep(time.Second)
			}
			return send(ctx)
		})
		var sweeps sync.WaitGroup
		for range instanceCount {
			instance := maintenancetest.StartInstance(t, store)
			sweeps.Go(func() {
				assert.NoError(t, instance.Sweep(t.Context(), defaultPolicy, maintenance.DefaultSweepInterval))
			})
		}
		sweeps.Wait()
		assert.GreaterOrEqual(t, listingCount.Load(), int64(pageCount))
		assert.Less(t, listingCount.Load(), int64(instanceCount*pageCount/3))
	})
}

func TestInstancesDivideASweep(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		names := append(createRepositories(c, 39), project)
		time.Sleep(maintenance.DefaultGrace)
		instances := make([]*maintenancetest.Instance, 6)
		var sweeps sync.WaitGroup
		for index := range instances {
			instances[index] = maintenancetest.StartInstance(t, limitPageSize{c.store})
			sweeps.Go(func() {
				assert.NoError(t, instances[index].Sweep(t.Context(), defaultPolicy, maintenance.DefaultSweepInterval))
			})
		}
		sweeps.Wait()
		assert.Equal(t, maintenance.Stats{CollectionCount: int64(len(names)), MergeCount: int64(len(names))}, sumStats(instances))
		for _, instance := range instances {
			assert.Less(t, instance.GetStats().CollectionCount, int64(len(names)))
		}
	})
}

func TestAllInstancesTogetherClaimAtMostTheSweepRate(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		const pageCount, pageTime = 8, 5 * time.Second / 250
		createRepositories(c, 5*pageCount-1)
		time.Sleep(maintenance.DefaultGrace)
		var sweeps sync.WaitGroup
		for range 20 {
			instance := maintenancetest.StartInstance(t, limitPageSize{c.store})
			sweeps.Go(func() { assert.NoError(t, instance.Sweep(t.Context(), defaultPolicy, 24*time.Hour)) })
		}
		sweeps.Wait()
		claims, err := c.store.List(t.Context(), objstore.ListQuery{Prefix: keys.SweepsRoot})
		require.NoError(t, err)
		require.Len(t, claims.Objects, pageCount)
		for index, older := range claims.Objects[1:] {
			assert.GreaterOrEqual(t, claims.Objects[index].ModifiedAt.Sub(older.ModifiedAt), pageTime)
		}
	})
}

func TestRunSweepsSettlesAndDeletesOldClaims(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		ctx, cancel := context.WithTimeout(t.Context(), 12*time.Hour)
		defer cancel()
		var sweeps sync.WaitGroup
		for range 3 {
			instance := c.startInstance()
			sweeps.Go(func() { instance.RunSweeps(ctx, defaultPolicy, maintenance.DefaultSweepInterval) })
		}
		sweeps.Wait()
		c.assertSettled(project)
		assert.LessOrEqual(t, len(c.listKeys(keys.SweepsRoot)), 10)
	})
}

func TestBusyRepositoryKeepsBoundedGarbage(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		c.Node.CompactsInBackground.Store(true)
		const pushesPerHour = 4
		for index := range 24 * pushesPerHour {
			branch := fmt.Sprint("branch-", index)
			c.Push(project, branch, noCommit, maintenancetest.NewCommit(branch, baseCommit))
			c.runSweeps(maintenance.DefaultSweepInterval)
			require.Less(t, len(c.listKeys(keys.UploadsRoot)), 8+4*pushesPerHour)
		}
		c.requireIntact(project)
	})
}

func TestCollectActiveWithShortPeriodsIgnoresDueTimes(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		names := append(createRepositories(c, 12), project)
		discardTopic(c)
		c.RequireCollect(project, zeroGrace)
		require.Len(t, c.listKeys(keys.DueRoot), 1)
		observer := maintenance.Observer{OnReport: func(_ maintenance.Report, err error) { assert.NoError(t, err) }}
		_, err := maintenancetest.StartInstance(t, limitPageSize{c.store}).CollectActive(t.Context(), maintenance.Policy{}, observer)
		require.NoError(t, err)
		assert.False(t, c.HasObject(project, topicCommit.ID))
		c.assertSettled(names...)
	})
}

func TestDamagedClaimStopsOnlyItsSweep(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		key := keys.GetSweepClaimKey(time.Now().Truncate(time.Hour), 0)
		require.NoError(t, c.store.Create(t.Context(), key, []byte(`PLSW 1 0 0 "~" 00000000`)))
		assert.ErrorContains(t, c.Sweep(t.Context(), defaultPolicy, time.Hour), "damaged")
		time.Sleep(time.Hour)
		assert.NoError(t, c.Sweep(t.Context(), defaultPolicy, time.Hour))
	})
}

func TestPausedSweepEndsIfItsClaimsWereDeleted(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		require.NoError(t, c.Sweep(t.Context(), defaultPolicy, time.Hour))
		paused, done := c.startInstance(), make(chan error)
		pause := paused.PauseBefore(func(request objstore.Request) bool { return request.Kind == objstore.KindGet })
		go func() { done <- paused.Sweep(t.Context(), defaultPolicy, time.Hour) }()
		<-pause.Reached
		time.Sleep(24 * time.Hour)
		require.NoError(t, c.Sweep(t.Context(), defaultPolicy, time.Hour))
		pause.Resume()
		require.NoError(t, <-done)
	})
}

func TestBusyRepositoryIsVisitedIfPinnedUploadsFillThePage(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		pushBranches(c, 6)
		c.Fork(project, fork)
		c.runSweeps(3 * time.Hour)
		time.Sleep(30 * 24 * time.Hour)
		pinnedKeys := c.listKeys(keys.UploadsRoot)

		c.Push(project, "topic", noCommit, topicCommit)
		c.store = limitPageSize{c.store}
		c.runSweeps(4 * time.Hour)
		assert.Equal(t, pinnedKeys, c.listKeys(keys.UploadsRoot))
	})
}
