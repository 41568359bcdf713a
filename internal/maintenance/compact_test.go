package maintenance_test

import (
	"context"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/odb"
)

func (c *cluster) startCompactingInstances(count int) []*maintenancetest.Instance {
	instances := make([]*maintenancetest.Instance, count)
	for index := range instances {
		instances[index] = c.startInstance()
		instances[index].Node.CompactsInBackground.Store(true)
	}
	return instances
}

func sumStats(instances []*maintenancetest.Instance) (total maintenance.Stats) {
	for _, instance := range instances {
		stats := instance.GetStats()
		total.MergeCount += stats.MergeCount
		total.SupersededMergeCount += stats.SupersededMergeCount
		total.CollectionCount += stats.CollectionCount
		total.FailureCount += stats.FailureCount
		total.PendingPackCount += stats.PendingPackCount
	}
	return total
}

// newLargeCommit returns a commit whose pack has about size bytes.
func newLargeCommit(size int, parents ...maintenancetest.Commit) maintenancetest.Commit {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	return maintenancetest.NewCommit(hex.EncodeToString(content), parents...)
}

func TestInstancesDoNotRepeatMerges(t *testing.T) {
	t.Parallel()
	for name, interval := range map[string]time.Duration{"quiet": 5 * time.Second, "steady": 100 * time.Millisecond, "burst": 5 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			runOnCluster(t, func(t *testing.T, c *cluster) {
				const pushCount = 120
				instances := c.startCompactingInstances(20)
				var pushes sync.WaitGroup
				for index := range pushCount {
					branch := fmt.Sprint("branch-", index)
					pushes.Go(func() {
						result, err := instances[index%len(instances)].TryPush(t.Context(), project, branch, noCommit, maintenancetest.NewCommit(branch, baseCommit))
						assert.NoError(t, err)
						assert.True(t, result.Verdict.IsAccepted())
					})
					time.Sleep(interval)
				}
				pushes.Wait()
				time.Sleep(time.Minute)

				stats := sumStats(instances)
				assert.Equal(t, maintenance.Stats{MergeCount: stats.MergeCount}, stats)
				assert.LessOrEqual(t, stats.MergeCount, int64(pushCount/7))
				assert.Less(t, len(c.Sync(project).Packs), 8)
				assert.Equal(t, 3+3*pushCount, maintenancetest.RequireIntact(t, c.store, project).ReachableObjectCount)
			})
		})
	}
}

func TestImportIsOptimizedByTheInstanceThatPushedIt(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		c.startCompactingInstances(1)[0].Push(project, "import", noCommit, newLargeCommit(300<<10, baseCommit))
		time.Sleep(time.Second)
		packs := c.Sync(project).Packs
		require.Len(t, packs, 1)
		assert.True(t, odb.IsOptimized(packs[0]))
		assert.True(t, strings.HasPrefix(packs[0].Key, keys.PacksRoot))
		c.requireIntact(project)
	})
}

func TestSupersededRepackStoresNothing(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		c.Push(project, "import", noCommit, newLargeCommit(300<<10, baseCommit))
		compactor := c.startInstance()
		state := compactor.Sync(project)
		pause := compactor.PauseBefore(func(request objstore.Request) bool { return request.Key == state.Packs[0].Key })
		compaction := startTask(t, func(ctx context.Context) { assert.NoError(t, compactor.Compact(ctx, project)) })
		<-pause.Reached
		c.RequireCollect(project, maintenance.Policy{Grace: time.Hour, Exhaustive: true})
		time.Sleep(time.Minute)
		pause.Resume()
		<-compaction.done
		assert.Zero(t, compactor.Recorder.GetStats().BytesWritten)
	})
}

func TestMergeOfCrashedOwnerIsTakenOver(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		pushBranches(c, 7)
		abandoned := c.Sync(project).Packs
		require.Len(t, abandoned, 8)
		pusher := c.startCompactingInstances(1)[0]
		for index := range 64 {
			assert.Contains(t, pusher.Sync(project).Packs[0].Key, abandoned[0].Key)
			pusher.Push(project, fmt.Sprint("alias-", index), noCommit, maintenancetest.Commit{ID: baseCommit.ID})
		}
		time.Sleep(time.Second)
		assert.Len(t, c.Sync(project).Packs, 1)
	})
}

func TestCheapMergeOfTheLargestPackCostsThreeWrites(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		pushBranches(c, 8)
		compactor := c.startInstance()
		compactor.Sync(project)
		compactor.Recorder.Reset()
		require.NoError(t, compactor.Compact(t.Context(), project))
		time.Sleep(time.Second)
		stats := compactor.Recorder.GetStats()
		writes := slices.DeleteFunc(stats.Requests, func(request objstore.Request) bool { return request.Kind == objstore.KindGet })
		assert.Len(t, writes, 3)
		assert.Equal(t, 6, stats.RoundTrips, "sync, inputs, upload, slot, preceding slot, latest checkpoint")
	})
}
