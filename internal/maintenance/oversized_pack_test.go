package maintenance_test

import (
	"context"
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
	"github.com/veltrane/packlog/internal/maintenance/compaction"
	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

func TestSweepsOptimizePackThatExceedsTheSpool(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		content := make([]byte, 1<<20)
		_, _ = rand.NewChaCha8([32]byte{}).Read(content)
		c.Push(project, "main", baseCommit, maintenancetest.NewCommit(string(content), baseCommit))
		budget := admission.NewBudget(admission.BudgetOptions{Pools: map[admission.Resource]admission.PoolOptions{admission.Disk: {Capacity: 1 << 20}}})
		maintainer := maintenance.New(maintenance.Options{Store: c.Recorder, OpenRepository: c.Open, Budget: budget})
		defer maintainer.Close()

		for range 3 {
			time.Sleep(2 * maintenance.DefaultGrace)
			require.NoError(t, maintainer.Sweep(t.Context(), defaultPolicy, time.Minute))
		}

		for _, pack := range c.Sync(project).Packs {
			assert.True(t, odb.IsSegment(pack))
		}
		c.assertSettled(project)
	})
}

func TestSplitResumesAfterEveryStep(t *testing.T) {
	t.Parallel()
	const commitCount, objectsPerCommit = 8, 3
	var tip maintenancetest.Commit
	history := []maintenancetest.Commit{baseCommit}
	for index := range commitCount - 1 {
		tip = maintenancetest.NewCommit(fmt.Sprint("version ", index), history[index])
		history = append(history, tip)
	}
	optimize := func(ctx context.Context, c *cluster, instance *maintenancetest.Instance) error {
		return newSmallMaintainer(c.t, instance).Optimize(ctx, project, maintenance.Observer{})
	}
	for _, crashes := range []bool{false, true} {
		t.Run(fmt.Sprint("crashes=", crashes), interleaving{
			prepare: func(c *cluster) {
				for index, commit := range history[1:] {
					c.Push(project, "main", history[index], commit)
				}
				require.NoError(c.t, c.Compact(c.t.Context(), project))
				require.Len(c.t, c.Sync(project).Packs, 1)
			},
			runPaused: func(ctx context.Context, c *cluster, paused *maintenancetest.Instance) { _ = optimize(ctx, c, paused) },
			crashes:   crashes,
			runMeanwhile: func(c *cluster) {
				c.Push(project, "main", tip, maintenancetest.NewCommit("next", tip))
				require.NoError(c.t, optimize(c.t.Context(), c, c.startInstance()))
			},
			check: func(t *testing.T, c *cluster) {
				storedCount := 0
				for _, pack := range c.Sync(project).Packs {
					assert.True(t, odb.IsSegment(pack))
					assert.LessOrEqual(t, int(pack.ObjectCount), 7)
					storedCount += int(pack.ObjectCount)
				}
				assert.Equal(t, (commitCount+1)*objectsPerCommit, storedCount)
				assert.Equal(t, storedCount, maintenancetest.RequireIntact(t, c.store, project).ReachableObjectCount)
			},
		}.runAtEveryPause)
	}
}

func TestConcurrentJobsStoreEachSegmentOnce(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		const commitCount = 64
		content := make([]byte, 1<<10)
		_, _ = rand.NewChaCha8([32]byte{}).Read(content)
		history := []maintenancetest.Commit{baseCommit}
		for len(history) < commitCount {
			history = append(history, maintenancetest.NewCommit(fmt.Sprint(string(content), len(history)), history[len(history)-1]))
			c.Push(project, "main", history[len(history)-2], history[len(history)-1])
		}
		for range 2 {
			require.NoError(t, c.Compact(t.Context(), project))
		}
		require.Len(t, c.Sync(project).Packs, 1)
		require.False(t, odb.IsSegment(c.Sync(project).Packs[0]))
		var jobs sync.WaitGroup
		for index := range 2 {
			instance := c.startInstance()
			delayStep := func(reponame.Name, string) { // Equal outputs with the same base would have the same key.
				time.Sleep(time.Minute + time.Duration(index)*time.Second)
				instance.Sync(project)
			}
			jobs.Go(func() {
				assert.NoError(t, newSmallMaintainer(t, instance).Optimize(t.Context(), project, maintenance.Observer{OnProgress: delayStep}))
			})
		}
		jobs.Wait()
		assert.Equal(t, 3*commitCount, job.SumObjectCounts(c.Sync(project).Packs))
		assert.True(t, slices.ContainsFunc(c.Sync(project).Packs, odb.IsBlobSegment))
		c.requireIntact(project)
	})
}

// pushOversizedPack leaves one unoptimized pack of 24 objects, and returns its commits.
func pushOversizedPack(c *cluster) []maintenancetest.Commit {
	history := pushVersions(c, []maintenancetest.Commit{baseCommit}, 7)
	require.NoError(c.t, c.Compact(c.t.Context(), project))
	return history
}

func TestSplitThatCrashedBeforeItsRetireIsTakenOver(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		pushOversizedPack(c)
		ctx, crash := context.WithCancel(t.Context())
		defer crash()
		_ = newSmallMaintainer(t, c.startInstance()).Optimize(ctx, project, maintenance.Observer{OnProgress: func(_ reponame.Name, message string) {
			if strings.HasPrefix(message, "retiring") {
				crash()
			}
		}})
		require.True(t, c.Sync(project).HasCondemnedPacks())

		newSmallMaintainer(t, c.Instance).ObserveWonSlot(project, c.Sync(project))
		time.Sleep(compaction.TakeoverPeriod * 5 / 2)

		assert.Equal(t, 24, job.SumObjectCounts(c.Sync(project).Packs))
		c.requireIntact(project)
	})
}

func TestPruningAlsoSearchesASegmentThatWasAddedAfterItsPlan(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		history := pushOversizedPack(c)
		c.Push(project, "main", history[7], baseCommit)
		ctx, crash := context.WithCancel(t.Context())
		defer crash()
		addOneSegment := func(_ reponame.Name, message string) {
			if strings.HasPrefix(message, "pruning") && ctx.Err() == nil {
				_ = newSmallMaintainer(t, c.startInstance()).Optimize(ctx, project, maintenance.Observer{OnProgress: func(reponame.Name, string) {
					if c.Sync(project).StagedSegmentCount > 0 {
						crash()
					}
				}})
			}
		}

		_, err := c.startInstance().Collect(t.Context(), project, purgePolicy, maintenance.Observer{OnProgress: addOneSegment})

		require.NoError(t, err)
		require.Error(t, ctx.Err())
		assert.False(t, c.HasObject(project, history[1].BlobID))
	})
}
