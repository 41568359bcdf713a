package maintenance_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/maintenance/recovery"
	"github.com/veltrane/packlog/internal/maintenance/repair"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

// narrowPinOfWholeFork forks three agents' branches, deletes those in the fork, and narrows its pin.
func narrowPinOfWholeFork(c *cluster) {
	commits := pushAgentBranches(c, 3)
	forkRefs(c, project, fork, "*")
	for index, commit := range commits {
		c.Push(fork, fmt.Sprint("agent-", index), commit, noCommit)
	}
	time.Sleep(time.Hour)
	c.RequireCollect(fork, shortRetention)
	require.NotEmpty(c.t, c.Sync(project).Pins[0].KeptPacks)
}

// loseSlotRange stops the instance, and deletes those slots of name and every copy of them.
func loseSlotRange(c *cluster, name reponame.Name, firstSlot, lastSlot uint64) {
	c.Stop()
	lostKeys := append(c.listKeys(keys.GetCheckpointsPrefix(name)), keys.GetLatestKey(name))
	for slot := firstSlot; slot <= lastSlot; slot++ {
		lostKeys = append(lostKeys, keys.GetSlotKey(name, slot))
	}
	require.NoError(c.t, c.store.Delete(c.t.Context(), append(lostKeys, c.listKeys(keys.DerivedRoot)...)...))
}

func requireForkOutlastsItsSource(c *cluster, expectedRefCount int) {
	c.Instance = maintenancetest.StartForkingInstance(c.t, c.store)
	deleteRepository(c, project)
	for _, name := range []reponame.Name{project, fork, project} {
		time.Sleep(time.Hour)
		c.RequireCollect(name, purgePolicy)
	}
	require.Equal(c.t, expectedRefCount, maintenancetest.RequireIntact(c.t, c.store, fork).RefCount)
	c.requireIntact(project)
}

func TestRecoveryProtectsAForkWhoseLogEndsBeforeItsPinWasNarrowed(t *testing.T) {
	t.Parallel()
	runOnForkingCluster(t, func(t *testing.T, c *cluster) {
		narrowPinOfWholeFork(c)
		loseSlotRange(c, fork, 2, c.Sync(fork).Slot)
		maintenancetest.RequireRecover(t, c.store, recovery.Options{DiscardsMissingLogs: true})
		requireForkOutlastsItsSource(c, 4)
	})
}

func TestRollbackOfAForkProtectsThePacksThatItsNarrowedPinOmits(t *testing.T) {
	t.Parallel()
	runOnForkingCluster(t, func(t *testing.T, c *cluster) {
		narrowPinOfWholeFork(c)
		loseSlotRange(c, fork, 2, 5)
		logs := repolog.NewClient(c.store, repolog.Options{})
		defer logs.Close()
		_, err := repair.NewPlan(t.Context(), c.store, logs, fork, nil)
		var rollback *repair.RollbackError
		require.ErrorAs(t, repair.OfferRollback(t.Context(), c.store, logs, fork, err), &rollback)
		require.NoError(t, rollback.Plan.Execute(t.Context()))
		requireForkOutlastsItsSource(c, 4)
	})
}
