package maintenance_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/maintenance/purge"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/cohortlist"
	"github.com/veltrane/packlog/internal/repository/keys"
)

func TestSealedPacksSurviveTheLossOfEverySlotBeforeTheCheckpoint(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		pushSealedBranches(c)
		c.collectWhileBusy(project)
		require.NoError(t, c.Open(project).Log.Settle(t.Context()))
		head := c.Sync(project).Slot
		c.Stop()
		for slot := range head {
			require.NoError(t, c.store.Delete(t.Context(), keys.GetSlotKey(project, slot), keys.GetTailKey(project)))
		}

		c.Instance = c.startInstance()
		for index := range sealedBranchCount {
			require.True(t, c.HasObject(project, newCoveredCommit(index).BlobID))
		}
		require.NoError(t, c.repairLog())
		c.requireSealedBranches(project, -1)
	})
}

func (c *cluster) listExpectedCopyKeys() (copyKeys []string) {
	for _, cohort := range c.Sync(project).ListCohorts() {
		copyKeys = append(copyKeys, cohortlist.GetCopyKey(cohort))
	}
	return copyKeys
}

func TestLostSlotOfARetainedCohortDoesNotStopCollection(t *testing.T) {
	t.Parallel()
	runWithForksOfAMovingSource(t, 10, 2, func(t *testing.T, c *cluster) {
		c.RequireCollect(project, zeroGrace)
		require.ElementsMatch(t, c.listExpectedCopyKeys(), c.listKeys(keys.CohortsRoot))
		require.NoError(t, c.store.Delete(t.Context(), keys.GetSlotKey(project, c.Sync(project).RetainedCohorts[0].Slot)))

		assert.Len(t, c.startInstance().SyncExpanded(project).Retained, len(c.SyncExpanded(project).Retained))
		c.startInstance().RequireCollect(project, zeroGrace)
		c.requireIntact(formatForkName(0))
	})
}

func TestCollectionStoresTheCopiesOfACrashedSeal(t *testing.T) {
	interleaving{
		prepare: func(c *cluster) {
			pushSealableBranches(c)
			c.updateRoutingIndex(project)
		},
		runPaused: func(ctx context.Context, _ *cluster, paused *maintenancetest.Instance) {
			_ = paused.TrySealPacks(ctx, project)
		},
		crashes:      true,
		runMeanwhile: func(c *cluster) { c.collectWhileBusy(project) },
		check: func(t *testing.T, c *cluster) {
			assert.ElementsMatch(t, c.listExpectedCopyKeys(), c.listKeys(keys.CohortsRoot))
		},
	}.runAtEveryPause(t)
}

func TestErasureLeavesNoCopyOfAPausedSeal(t *testing.T) {
	interleaving{
		prepare: func(c *cluster) {
			pushSealableBranches(c)
			c.updateRoutingIndex(project)
		},
		runPaused: func(ctx context.Context, _ *cluster, paused *maintenancetest.Instance) {
			_ = paused.TrySealPacks(ctx, project)
		},
		runMeanwhile: func(c *cluster) {
			deleteRepository(c, project)
			c.requirePurge(project, purge.Request{})
			require.NoError(c.t, c.startInstance().EraseLog(c.t.Context(), project))
			time.Sleep(time.Minute)
		},
		check: func(t *testing.T, c *cluster) { assert.Empty(t, c.listKeys(keys.CohortsRoot)) },
	}.runAtEveryPause(t)
}

func TestVerifyReportsADamagedCopyAndCollectionReplacesADeletedOne(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		pushSealedBranches(c)
		copyKeys := c.listExpectedCopyKeys()
		otherCopy, err := c.store.Get(t.Context(), copyKeys[1], objstore.Range{})
		require.NoError(t, err)
		require.NoError(t, c.store.Put(t.Context(), copyKeys[0], objstore.NewBody(otherCopy)))

		report, err := c.Verify(project)
		require.NoError(t, err)
		require.Len(t, report.Problems, 1)
		assert.Equal(t, copyKeys[0], report.Problems[0].Subject)

		require.NoError(t, c.store.Delete(t.Context(), copyKeys[0]))
		c.collectWhileBusy(project)
		assert.ElementsMatch(t, copyKeys, c.listKeys(keys.CohortsRoot))
		c.requireIntact(project)
	})
}

// Neither collection nor an erasure deletes a copy whose slot is after the end of the log.
func TestRecoverDeletesTheCopiesOfDroppedSeals(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		pushSealedBranches(c)
		cohorts, head := c.Sync(project).ListCohorts(), c.Sync(project).Slot
		require.Len(t, cohorts, 2)
		c.Stop()
		for slot := cohorts[1].Slot; slot <= head; slot++ {
			require.NoError(t, c.store.Delete(t.Context(), keys.GetSlotKey(project, slot)))
		}

		c.recoverBucket()

		assert.Equal(t, []string{cohortlist.GetCopyKey(cohorts[0])}, c.listKeys(keys.CohortsRoot))
		c.requireSealedBranches(project, -1)
	})
}
