package maintenance_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/buildqueue"
	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/maintenance/purge"
	"github.com/veltrane/packlog/internal/maintenance/repair"
	"github.com/veltrane/packlog/internal/node"
	"github.com/veltrane/packlog/internal/repository/cohortlist"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/repoadmin"
)

// sealedBranchCount is the fewest branches that, with baseCommit, get a routing run. They form two cohorts.
const sealedBranchCount = 7

func pushSealableBranches(c *cluster) {
	for index := range sealedBranchCount {
		c.Push(project, fmt.Sprint("covered-", index), noCommit, newCoveredCommit(index))
	}
}

func pushSealedBranches(c *cluster) {
	pushSealableBranches(c)
	c.SealPacks(project)
}

// requireSealedBranches requires that a cold instance finds every branch but that of omittedIndex.
func (c *cluster) requireSealedBranches(name reponame.Name, omittedIndex int) {
	c.t.Helper()
	reader := c.startInstance()
	for index := range sealedBranchCount {
		require.Equal(c.t, index != omittedIndex, reader.HasObject(name, newCoveredCommit(index).BlobID), "branch %d", index)
	}
	c.requireIntact(name)
}

func TestSealedPacksLeaveTheCheckpointAndStayReadable(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		pushSealableBranches(c)
		before, err := c.Node.Admin.Describe(t.Context(), project)
		require.NoError(t, err)
		c.SealPacks(project)
		require.NoError(t, c.Open(project).Log.Settle(t.Context()))

		assert.Len(t, c.startInstance().Sync(project).Packs, 4)
		after, err := c.Node.Admin.Describe(t.Context(), project)
		require.NoError(t, err)
		assert.Equal(t, []any{before.PackCount, before.Size, before.Usage}, []any{after.PackCount, after.Size, after.Usage})
		c.collectWhileBusy(project)
		assert.Len(t, c.Sync(project).ListCollapsedCohorts(), 2)
		c.startInstance().Push(project, "covered-0", newCoveredCommit(0), maintenancetest.NewCommit("child", newCoveredCommit(0)))
		c.requireSealedBranches(project, -1)

		c.runSweeps(4 * maintenance.DefaultGrace)
		assert.Empty(t, c.Sync(project).ListCollapsedCohorts())
		assert.Empty(t, c.listKeys(keys.CohortsRoot))
		c.assertSettled(project)
	})
}

func TestSealBesideAPurgeWithoutGrace(t *testing.T) {
	interleaving{
		prepare: func(c *cluster) {
			pushSealableBranches(c)
			c.updateRoutingIndex(project)
		},
		runPaused: func(ctx context.Context, c *cluster, paused *maintenancetest.Instance) {
			assert.NoError(c.t, paused.TrySealPacks(ctx, project))
		},
		runMeanwhile: func(c *cluster) {
			c.Push(project, "covered-1", newCoveredCommit(1), noCommit)
			c.RequireCollect(project, purgePolicy)
		},
		check: func(_ *testing.T, c *cluster) { c.requireSealedBranches(project, 1) },
	}.runAtEveryPause(t)
}

func TestCollectionWithoutGraceBesideASeal(t *testing.T) {
	interleaving{
		prepare: func(c *cluster) {
			pushSealableBranches(c)
			c.Push(project, "covered-1", newCoveredCommit(1), noCommit)
		},
		runPaused: func(ctx context.Context, c *cluster, paused *maintenancetest.Instance) {
			_, err := paused.TryCollect(ctx, project, purgePolicy)
			assert.NoError(c.t, err)
		},
		runMeanwhile: func(c *cluster) { require.NoError(c.t, c.TrySealPacks(c.t.Context(), project)) },
		check:        func(_ *testing.T, c *cluster) { c.requireSealedBranches(project, 1) },
	}.runAtEveryPause(t)
}

// prepareSealedPruning lets topicCommit and referencedCommit expire. Only a sealed recent pack refers to the blob of the second.
func prepareSealedPruning(c *cluster) {
	preparePartialPruning(c)
	pushRecentBranches(c, project, "later")
	c.SealPacks(project)
}

func checkSealedPruning(t *testing.T, c *cluster) {
	assert.False(t, c.HasObject(project, topicCommit.BlobID))
	assert.True(t, c.HasObject(project, referencedCommit.BlobID))
	assert.NotEmpty(t, c.Sync(project).ListCollapsedCohorts(), "the recent packs stay sealed")
	c.requireIntact(project)
}

func TestPartialPruningOfSealedPacksBesideAnotherSeal(t *testing.T) {
	interleaving{
		prepare: prepareSealedPruning,
		runPaused: func(ctx context.Context, c *cluster, paused *maintenancetest.Instance) {
			assert.NoError(c.t, pruneLikeSweep(ctx, paused, project, backlogSegmentLimit))
		},
		runMeanwhile: func(c *cluster) { c.SealPacks(project) },
		check:        checkSealedPruning,
	}.runAtEveryPause(t)
}

func TestPurgeFindsTheForkThatPinsASealedPackOfADeletedRepository(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		c.Push(project, "topic", noCommit, topicCommit)
		c.forkRepository(project, fork)
		pushSealedBranches(c)
		laterKey := c.SyncExpanded(project).Packs[2].Key
		c.Submit(project, repostate.Operation{Delete: &repostate.Delete{}})

		result := c.requirePurge(project, purge.Request{ObjectIDs: []object.ID{topicCommit.BlobID}})

		require.Len(t, result.Holders, 1)
		assert.Equal(t, fork, result.Holders[0].Repository)
		assert.Empty(t, c.listKeys(laterKey), "the pin precedes that member of the cohort")
		c.requireIntact(fork)
		c.requireIntact(project)
	})
}

func TestRestoredRepositoryCoversItsCohortsAgain(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		pushSealedBranches(c)
		c.Submit(project, repostate.Operation{Delete: &repostate.Delete{}})
		c.RequireCollect(project, zeroGrace)
		_, err := c.startInstance().Node.Admin.Restore(t.Context(), "tester", project, repoadmin.RestoreOptions{})
		require.NoError(t, err)
		c.requireSealedBranches(project, -1)

		require.NoError(t, c.TrySealPacks(t.Context(), project))
		c.SealPacks(project)

		assert.Equal(t, len(c.Sync(project).Packs), countCoveredPacks(c.Sync(project)))
		c.requireSealedBranches(project, -1)
	})
}

func TestSealedPacksAreFoundWithoutTheirRoutingRun(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		pushSealedBranches(c)
		require.NoError(t, c.store.Delete(t.Context(), job.ListKeys(c.Sync(project).RoutingRuns.ListParts())...))
		c.requireSealedBranches(project, -1)
	})
}

func TestLostSealedPackIsReportedAndRecovered(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		pushSealedBranches(c)
		c.Push(project, "covered-1", newCoveredCommit(1), noCommit)
		c.pushBranchAfter(newCoveredCommit(0))
		require.NoError(t, c.store.Delete(t.Context(), c.SyncExpanded(project).Packs[2].Key))

		reader := c.startInstance()
		_, err := reader.Open(project).OpenObjects(reader.Sync(project)).Lookup(t.Context(), []object.ID{newCoveredCommit(1).ID})
		assert.ErrorContains(t, err, "is not in the store")
		for _, report := range c.recoverBucket() {
			assert.Empty(t, report.Lost)
		}

		c.requireSealedBranches(project, 1)
	})
}

func (c *cluster) pushBranchAfter(parent maintenancetest.Commit) {
	c.Push(project, "child", noCommit, maintenancetest.NewCommit("child", parent))
}

// loseSeal deletes the slot of the first cohort and the copy of its list, after a checkpoint, and returns that cohort.
func (c *cluster) loseSeal(keepsUpload bool) *repostate.Cohort {
	pushSealedBranches(c)
	if !keepsUpload {
		c.collectWhileBusy(project)
	}
	c.pushBranchAfter(baseCommit)
	require.NoError(c.t, c.Open(project).Log.Settle(c.t.Context()))
	cohort := c.Sync(project).ListCollapsedCohorts()[0].Cohort
	c.Stop()
	require.NoError(c.t, c.store.Delete(c.t.Context(), keys.GetSlotKey(project, cohort.Slot), cohortlist.GetCopyKey(cohort), keys.GetTailKey(project)))
	c.Instance = c.startInstance()
	return cohort
}

func (c *cluster) repairLog() error {
	logs := repolog.NewClient(c.store, repolog.Options{})
	defer logs.Close()
	plan, err := repair.NewPlan(c.t.Context(), c.store, logs, project, nil)
	if lost, isLost := errors.AsType[*repair.LostHistoryError](err); isLost {
		plan, err = lost.Plan, nil
	}
	if err != nil {
		return err
	}
	return plan.Execute(c.t.Context())
}

func TestLostSlotAndCopyOfASealStopCollectionUntilARepair(t *testing.T) {
	t.Parallel()
	for _, keepsUpload := range []bool{true, false} {
		runOnCluster(t, func(t *testing.T, c *cluster) {
			c.loseSeal(keepsUpload)
			storedKeys := c.listKeys(keys.UploadsRoot)

			_, err := c.TryCollect(t.Context(), project, purgePolicy)
			assert.ErrorContains(t, err, "run 'packlog repair'")
			assert.Equal(t, storedKeys, c.listKeys(keys.UploadsRoot))
			_, err = c.Open(project).OpenObjects(c.Sync(project)).Lookup(t.Context(), []object.ID{newCoveredCommit(0).ID})
			assert.ErrorIs(t, err, repostate.ErrDamaged)

			require.NoError(t, c.repairLog())
			c.requireSealedBranches(project, -1)
		})
	}
}

func TestRepairChangesNothingIfTheMembersOfACohortAreUnknown(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		cohort := c.loseSeal(false)
		require.NoError(t, c.store.Delete(t.Context(), keys.GetSlotKey(project, cohort.Slot-1)))
		for _, key := range c.listKeys(keys.GetCheckpointsPrefix(project)) {
			if checkpoint, _ := keys.ParseCheckpointKey(key); checkpoint.Slot < cohort.Slot {
				require.NoError(t, c.store.Delete(t.Context(), key))
			}
		}
		storedKeys := c.listKeys("")

		assert.ErrorContains(t, c.repairLog(), "Restore one of those slots from a backup")
		assert.Equal(t, storedKeys, c.listKeys(""))
	})
}

func TestInstancesKeepTheStateOfABusyRepositorySmallAndSettleItAfterwards(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		const pushCount = 200
		options := node.Options{Compaction: true, Maintenance: maintenance.Options{
			MemoryLimit: buildqueue.GetMemoryLimit(backlogSegmentLimit), Cohorts: job.CohortPolicy{UnsealedPackCount: 16, PackCount: 16},
		}}
		instances := []*maintenancetest.Instance{
			maintenancetest.StartInstanceWithOptions(t, c.store, options), maintenancetest.StartInstanceWithOptions(t, c.store, options),
		}
		pushBranches(c, 8) // They form a backlog.
		for index := range pushCount {
			instances[index%len(instances)].Push(project, fmt.Sprint("covered-", index), noCommit, newCoveredCommit(index))
			time.Sleep(2 * time.Second)
		}
		state := c.Sync(project)
		assert.Greater(t, state.CountPacks(), pushCount)
		assert.Less(t, len(state.Packs), 80)

		time.Sleep(20 * time.Minute)

		assert.Empty(t, c.Sync(project).ListCollapsedCohorts())
		assert.Zero(t, instances[0].GetStats().FailureCount+instances[1].GetStats().FailureCount)
		c.requireIntact(project)
	})
}
