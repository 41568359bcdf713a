package maintenance_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/maintenance/repair"
	"github.com/veltrane/packlog/internal/node"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/cohortlist"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

func formatForkName(index int) reponame.Name { return reponame.Name(fmt.Sprint("agents/fork-", index)) }

// runWithForksOfAMovingSource is runOnCluster with a fork after each of forkCount updates, on an instance that compacts.
func runWithForksOfAMovingSource(t *testing.T, forkCount, cohortSize int, test func(*testing.T, *cluster)) {
	synctest.Test(t, func(t *testing.T) {
		c, head := &cluster{t: t, store: objstore.NewMemory()}, noCommit
		options := maintenance.Options{Forks: job.ForkPolicy{RetainedCohortSize: cohortSize, MinDroppedBytes: 1}}
		c.Instance = maintenancetest.StartInstanceWithOptions(t, c.store, node.Options{Compaction: true, Maintenance: options})
		for index := range forkCount {
			next := maintenancetest.NewCommit(fmt.Sprint(index))
			c.Push(project, "main", head, next)
			forkRefs(c, project, formatForkName(index), "main")
			head = next
		}
		time.Sleep(time.Minute)
		test(t, c)
	})
}

func TestCostOfASourceDoesNotFollowThePacksThatItsForksKeep(t *testing.T) {
	t.Parallel()
	const maxBytesPerFork = 12
	for _, forkCount := range []int{30, 300} {
		runWithForksOfAMovingSource(t, forkCount, 8, func(t *testing.T, c *cluster) {
			require.Less(t, len(c.Sync(project).Retained), 32, "the instance that compacts also seals")
			c.RequireCollect(project, zeroGrace)
			latest, err := c.store.Get(t.Context(), keys.GetLatestKey(project), objstore.Range{})
			require.NoError(t, err)
			withoutForks, err := repostate.DecodeFullCheckpoint(latest)
			require.NoError(t, err)
			withoutForks.Metadata.Pins, withoutForks.Metadata.Retained, withoutForks.Metadata.RetainedCohorts = nil, nil, nil
			assert.Less(t, len(latest), len(withoutForks.Encode())+4<<10+maxBytesPerFork*forkCount)

			deleteRepository(c, formatForkName(0))
			collector := c.startInstance()
			collector.RequireCollect(formatForkName(0), purgePolicy)
			requestCount := len(collector.Recorder.GetStats().Requests)
			t.Logf("%d forks: a checkpoint of %d bytes; %d requests to collect one", forkCount, len(latest), requestCount)
			assert.LessOrEqual(t, requestCount, 100)
			for _, name := range []reponame.Name{project, formatForkName(1), formatForkName(forkCount / 2), formatForkName(forkCount - 1)} {
				c.requireIntact(name)
			}
		})
	}
}

func TestSealedPackIsDeletedWithItsLastFork(t *testing.T) {
	t.Parallel()
	const forkCount = 40
	runWithForksOfAMovingSource(t, forkCount, 2, func(t *testing.T, c *cluster) {
		c.RequireCollect(project, zeroGrace)
		for step := range forkCount {
			deleteRepository(c, formatForkName(step*7%forkCount))
			c.RequireCollect(formatForkName(step*7%forkCount), purgePolicy)
			if step%8 != 7 {
				continue
			}
			c.RequireCollect(project, zeroGrace)
			expectedKeys := repostate.NewKeySet(c.Sync(project).Packs)
			for index := range forkCount {
				for _, pack := range c.Sync(formatForkName(index)).Packs {
					expectedKeys[pack.Key] = true
				}
			}
			storedKeys := map[string]bool{}
			for _, key := range append(c.listKeys(keys.GetPrefix(keys.PacksRoot, project)), c.listKeys(keys.GetUploadsPrefix(project, 0))...) {
				storedKeys[key] = true
			}
			require.Equal(t, expectedKeys, storedKeys)
			c.requireIntact(project)
		}
		assert.Empty(t, c.Sync(project).RetainedCohorts)
		assert.Empty(t, c.Sync(project).Retained)
		assert.Empty(t, c.listKeys(keys.CohortsRoot))
	})
}

func TestLostSlotAndCopyOfARetainedCohortStopCollectionUntilARepair(t *testing.T) {
	t.Parallel()
	const forkCount = 100
	runWithForksOfAMovingSource(t, forkCount, 2, func(t *testing.T, c *cluster) {
		cohort := c.Sync(project).RetainedCohorts[0]
		require.Greater(t, int(cohort.PackCount), 16, "it has replaced earlier cohorts")
		c.Stop()
		require.NoError(t, c.store.Delete(t.Context(), keys.GetSlotKey(project, cohort.Slot), cohortlist.GetCopyKey(cohort)))
		storedKeys := c.listKeys(keys.UploadsRoot)
		_, err := c.startInstance().TryCollect(t.Context(), project, zeroGrace)
		require.ErrorIs(t, err, repostate.ErrDamaged)
		require.Subset(t, c.listKeys(keys.UploadsRoot), storedKeys)

		logs := repolog.NewClient(c.store, repolog.Options{})
		defer logs.Close()
		plan, err := repair.NewPlan(t.Context(), c.store, logs, project, nil)
		require.NoError(t, err)
		require.NoError(t, plan.Execute(t.Context()))
		c.Instance = c.startInstance()
		c.RequireCollect(project, zeroGrace)
		c.requireIntact(project)
		for index := 0; index < forkCount; index += 5 {
			c.requireIntact(formatForkName(index))
		}
	})
}

// The packs of a live cohort may be unsealed, replaced and sealed again as retained ones, before a second Unseal arrives.
func TestDelayedUnsealKeepsARetainedCohortOfTheSamePacks(t *testing.T) {
	t.Parallel()
	runWithForksOfAMovingSource(t, 10, 2, func(t *testing.T, c *cluster) {
		cohort := c.Sync(project).RetainedCohorts[0]
		record, err := c.Open(project).Log.History.ReadRecord(t.Context(), cohort.Slot)
		require.NoError(t, err)
		unseal := repostate.NewUnseal(cohort.FindMembers(record))
		for _, pack := range unseal.Packs {
			pack.RemovedAt = 0
		}
		c.Submit(project, repostate.Operation{ValidatedAt: c.Sync(project).Slot, Unseal: unseal})
		c.RequireCollect(project, zeroGrace)
		c.requireIntact(formatForkName(0))
	})
}
