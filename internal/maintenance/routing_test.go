package maintenance_test

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/buildqueue"
	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/node"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// coveredBranchCount fills two first runs, with the pack of baseCommit.
const coveredBranchCount = 15

func newCoveredCommit(index int) maintenancetest.Commit {
	return maintenancetest.NewCommit(fmt.Sprint("covered ", index), baseCommit)
}

func pushCoverableBranches(c *cluster) {
	for index := range coveredBranchCount {
		c.Push(project, fmt.Sprint("covered-", index), noCommit, newCoveredCommit(index))
	}
}

func pushCoveredBranches(c *cluster) {
	pushCoverableBranches(c)
	c.updateRoutingIndex(project)
}

func (c *cluster) updateRoutingIndex(name reponame.Name) {
	require.NoError(c.t, newBacklogMaintainer(c.t, c.Instance).UpdateRoutingIndex(c.t.Context(), name))
}

func countCoveredPacks(state *repostate.State) int {
	covered, _ := job.SplitPacks(state.Packs, func(pack *repostate.Pack) bool { return state.RoutingRuns.FindRun(pack.Route.RunID) >= 0 })
	return len(covered)
}

// requireStoredRuns requires every file of the routing index, and that a cold instance finds every branch.
func (c *cluster) requireStoredRuns(name reponame.Name) {
	c.t.Helper()
	assert.Subset(c.t, c.listKeys(keys.PacksRoot), job.ListKeys(c.Sync(name).RoutingRuns.ListParts()))
	c.requireIntact(name)
}

func TestRunsAreMergedAndTheirFilesCollected(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		pushCoveredBranches(c)
		state := c.Sync(project)
		require.Len(t, state.RoutingRuns, 1)
		assert.Equal(t, coveredBranchCount+1, countCoveredPacks(state))
		assert.Len(t, c.listKeys(keys.PacksRoot), 3)

		time.Sleep(maintenance.DefaultGrace)
		c.Push(project, "topic", noCommit, topicCommit)
		time.Sleep(time.Minute)
		c.RequireCollect(project, defaultPolicy)
		assert.Equal(t, job.ListKeys(state.RoutingRuns.ListParts()), c.listKeys(keys.PacksRoot))
		c.requireStoredRuns(project)

		c.runSweeps(4 * maintenance.DefaultGrace)
		assert.Empty(t, c.Sync(project).RoutingRuns)
		c.assertSettled(project)
	})
}

func runPausedRouting(ctx context.Context, c *cluster, paused *maintenancetest.Instance) {
	if err := newBacklogMaintainer(c.t, paused).UpdateRoutingIndex(ctx, project); ctx.Err() == nil {
		assert.NoError(c.t, err)
	}
}

func TestRoutingJobResumesAfterACrashAtAnyStep(t *testing.T) {
	interleaving{
		prepare: pushCoverableBranches, runPaused: runPausedRouting, crashes: true,
		runMeanwhile: func(c *cluster) {
			time.Sleep(time.Second)
			c.updateRoutingIndex(project)
			c.updateRoutingIndex(project)
		},
		check: func(t *testing.T, c *cluster) {
			assert.Equal(t, coveredBranchCount+1, countCoveredPacks(c.Sync(project)))
			c.requireStoredRuns(project)
		},
	}.runAtEveryPause(t)
}

func TestRoutingJobBesideAnotherOne(t *testing.T) {
	interleaving{
		prepare: pushCoverableBranches, runPaused: runPausedRouting,
		runMeanwhile: func(c *cluster) { c.updateRoutingIndex(project) },
		check: func(t *testing.T, c *cluster) {
			assert.Equal(t, coveredBranchCount+1, countCoveredPacks(c.Sync(project)))
			c.requireStoredRuns(project)
		},
	}.runAtEveryPause(t)
}

func TestRoutingJobBesideAPurgeWithoutGrace(t *testing.T) {
	purged := newCoveredCommit(3)
	interleaving{
		prepare: pushCoverableBranches, runPaused: runPausedRouting,
		runMeanwhile: func(c *cluster) {
			c.Push(project, "covered-3", purged, noCommit)
			c.RequireCollect(project, purgePolicy)
		},
		check: func(t *testing.T, c *cluster) {
			assert.False(t, c.startInstance().HasObject(project, purged.ID))
			c.requireStoredRuns(project)
			c.RequireCollect(project, purgePolicy)
			assert.Empty(t, c.Sync(project).RoutingRuns)
			assert.ElementsMatch(t, job.ListKeys(c.Sync(project).Packs), c.listKeys(keys.PacksRoot))
		},
	}.runAtEveryPause(t)
}

func TestForkAndRestoredRepositoryNeedNoRunOfTheirSource(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		pushCoveredBranches(c)
		c.Fork(project, fork)
		assert.Empty(t, c.Sync(fork).RoutingRuns)
		c.requireIntact(fork)

		deletion := c.Submit(project, repostate.Operation{Delete: &repostate.Delete{}})
		assert.Empty(t, deletion.State.RoutingRuns)
		c.RequireCollect(project, zeroGrace)
		assert.Empty(t, c.listKeys(keys.PacksRoot))

		c.updateRoutingIndex(fork)
		assert.Equal(t, coveredBranchCount+1, countCoveredPacks(c.Sync(fork)))
		c.requireStoredRuns(fork)
	})
}

// startBacklogInstance returns an instance that compacts in the background, with segments of backlogSegmentLimit objects.
func (c *cluster) startBacklogInstance() *maintenancetest.Instance {
	options := node.Options{Compaction: true, Maintenance: maintenance.Options{MemoryLimit: buildqueue.GetMemoryLimit(backlogSegmentLimit)}}
	return maintenancetest.StartInstanceWithOptions(c.t, c.store, options)
}

func TestUnreadableRunIsBuiltAgain(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]func(c *cluster, part *repostate.Pack) error{
		"lost": func(c *cluster, part *repostate.Pack) error { return c.store.Delete(c.t.Context(), part.Key) },
		"damaged": func(c *cluster, part *repostate.Pack) error {
			return c.store.Put(c.t.Context(), part.Key, objstore.NewBody(make([]byte, part.Size)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			runOnCluster(t, func(t *testing.T, c *cluster) {
				pushCoveredBranches(c)
				require.NoError(t, damage(c, c.Sync(project).RoutingRuns[0].Parts[0]))
				c.requireIntact(project)

				assert.True(t, c.startBacklogInstance().HasObject(project, newCoveredCommit(0).ID))
				time.Sleep(time.Second)
				assert.Zero(t, countCoveredPacks(c.Sync(project)))

				c.updateRoutingIndex(project)
				assert.Equal(t, coveredBranchCount+1, countCoveredPacks(c.Sync(project)))
				c.requireStoredRuns(project)
			})
		})
	}
}

func TestMergeOfRunsDropsALostInput(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		pushCoveredBranches(c)
		lost := c.Sync(project).RoutingRuns[0]
		require.NoError(t, c.store.Delete(t.Context(), lost.Parts[0].Key))
		pushBranches(c, coveredBranchCount+1)
		c.Instance = c.startInstance()

		c.updateRoutingIndex(project)
		assert.Equal(t, coveredBranchCount+1, countCoveredPacks(c.Sync(project)))
		c.updateRoutingIndex(project)

		assert.Equal(t, 2*(coveredBranchCount+1), countCoveredPacks(c.Sync(project)))
		c.requireStoredRuns(project)
	})
}

func TestSearchFallsBackFromARunWhoseReadsTheStoreFails(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		pushCoveredBranches(c)
		store := failReadsOfKey(c.store, c.Sync(project).RoutingRuns[0].Parts[0].Key)
		reader, startedAt := maintenancetest.StartInstanceWithOptions(t, store, node.Options{Compaction: true}), time.Now()

		assert.True(t, reader.HasObject(project, newCoveredCommit(0).ID))

		assert.Less(t, time.Since(startedAt), 5*time.Second)
		time.Sleep(time.Second)
		assert.Empty(t, c.Sync(project).RoutingRuns)
	})
}

func TestMergeOfRunsDropsAnInputWhoseReadsTheStoreFails(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		pushCoveredBranches(c)
		corruptKey := c.Sync(project).RoutingRuns[0].Parts[0].Key
		pushBranches(c, coveredBranchCount+1)
		c.Instance = maintenancetest.StartInstance(t, failReadsOfKey(c.store, corruptKey))

		c.updateRoutingIndex(project)

		assert.Negative(t, c.Sync(project).RoutingRuns.FindPart(corruptKey))
	})
}

func TestOutageOfTheStoreDropsNoRun(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		pushCoveredBranches(c)
		var isDown atomic.Bool
		store := new(objstore.Retrier).Wrap(objstore.Intercept(c.store, func(ctx context.Context, _ objstore.Request, send objstore.Sender) (objstore.Response, error) {
			if isDown.Load() {
				return objstore.Response{}, objstore.ErrServerFailure
			}
			return send(ctx)
		}))
		reader := maintenancetest.StartInstanceWithOptions(t, store, node.Options{Compaction: true})
		objects := reader.Open(project).OpenObjects(reader.Sync(project))
		isDown.Store(true)
		time.AfterFunc(5*time.Second, func() { isDown.Store(false) })

		infos, err := objects.Lookup(t.Context(), []object.ID{newCoveredCommit(0).ID})

		require.NoError(t, err)
		assert.False(t, infos[0].IsAbsent())
		time.Sleep(time.Second)
		assert.Len(t, c.Sync(project).RoutingRuns, 1)
	})
}

func TestLostPackStaysUncovered(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		pushCoverableBranches(c)
		require.NoError(t, c.store.Delete(t.Context(), c.Sync(project).Packs[3].Key))
		c.Instance = c.startInstance()

		c.updateRoutingIndex(project)

		assert.Equal(t, coveredBranchCount, countCoveredPacks(c.Sync(project)))
		assert.True(t, c.HasObject(project, newCoveredCommit(3).ID))
		_, err := c.Open(project).OpenObjects(c.Sync(project)).Lookup(t.Context(), []object.ID{newCoveredCommit(2).ID})
		assert.ErrorContains(t, err, "is not in the store")
	})
}

func TestInstancesKeepTheIndexOfABusyRepositorySmallAndRecent(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		const pushCount = 300
		instances := []*maintenancetest.Instance{c.startBacklogInstance(), c.startBacklogInstance(), c.startBacklogInstance()}
		var maxRunCount int
		for index := range pushCount {
			instances[index%len(instances)].Push(project, fmt.Sprint("covered-", index), noCommit, newCoveredCommit(index))
			if time.Sleep(2 * time.Second); index == 0 {
				pushBranches(c, 8) // They form a backlog.
			}
			maxRunCount = max(maxRunCount, len(c.Sync(project).RoutingRuns))
		}

		state := c.Sync(project)
		assert.LessOrEqual(t, len(state.Packs)-countCoveredPacks(state), 40)
		assert.LessOrEqual(t, maxRunCount, 9)
		assert.False(t, slices.ContainsFunc(instances, func(instance *maintenancetest.Instance) bool { return instance.GetStats().FailureCount > 0 }))
		c.requireStoredRuns(project)
	})
}
