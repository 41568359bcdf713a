package maintenance_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/maintenance/purge"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/repoadmin"
)

func TestRemedyForAHolderDestroysNothingElse(t *testing.T) {
	runOnCluster(t, func(t *testing.T, c *cluster) {
		c.Push(project, "topic", noCommit, topicCommit)
		c.Push(fork, "main", noCommit, baseCommit)
		earlierSlot := c.Push(fork, "earlier", noCommit, cleanCommit).Slot
		deleteRepository(c, fork)
		c.forkRepository(project, fork)
		deleteRepository(c, fork)
		expectedSlots := []uint64{c.Sync(fork).DeletedSlot}
		c.Push(fork, "main", noCommit, baseCommit)
		c.Push(fork, "work", noCommit, unrelatedCommit)
		c.Push(fork, "work", unrelatedCommit, noCommit)
		c.Push(project, "topic", topicCommit, noCommit)
		result, err := c.Purge(t.Context(), project, nil, maintenance.Observer{})
		require.NoError(t, err)
		require.Len(t, result.Holders, 1)
		require.Equal(t, expectedSlots, result.Holders[0].DeletionSlots)

		ids, err := c.ListUnfinishedObjects(t.Context(), project)
		require.NoError(t, err)
		result, err = c.RunPurge(t.Context(), fork, purge.Request{ObjectIDs: ids, KeepsOtherObjects: true, DeletionSlots: expectedSlots}, maintenance.Observer{})
		require.NoError(t, err)

		assert.Empty(t, result.Holders)
		assert.Empty(t, c.listPacksWithSecret())
		assert.Empty(t, c.purge(project))
		_, err = c.ListUnfinishedObjects(t.Context(), project)
		assert.ErrorIs(t, err, purge.ErrNoUnfinishedPurge)
		assert.True(t, c.HasObject(fork, unrelatedCommit.ID))
		deleteRepository(c, fork)
		_, err = c.Node.Admin.Restore(t.Context(), "tester", fork, repoadmin.RestoreOptions{Slot: earlierSlot, IncludesFormerRepositories: true})
		require.NoError(t, err)
		assert.True(t, c.HasObject(fork, cleanCommit.ID))
	})
}

func TestPurgeOfOneDeletionChangesNothingElse(t *testing.T) {
	runOnCluster(t, func(t *testing.T, c *cluster) {
		c.Push(expiringName, "topic", noCommit, maintenancetest.NewCommit("topic"))
		deleteRepository(c, expiringName)
		slot := c.Sync(expiringName).DeletedSlot
		startWithExpiringBranches(t, c.store, "main", "agent")
		time.Sleep(48 * time.Hour)
		purgeDeletion := func(slot uint64) error {
			_, err := c.RunPurge(t.Context(), expiringName, purge.Request{KeepsOtherObjects: true, DeletionSlots: []uint64{slot}}, maintenance.Observer{})
			return err
		}
		require.ErrorContains(t, purgeDeletion(slot+1), "deleted no repository")
		require.NotEmpty(t, c.listPacksWithSecret())
		for range 2 {
			require.NoError(t, purgeDeletion(slot))
		}
		assert.Empty(t, c.listPacksWithSecret())
		assert.Len(t, listExpiringBranches(c.Instance), 2)
	})
}

func TestPurgeDeletesItsRecentOrphanUnderAReusedFormerName(t *testing.T) {
	runOnCluster(t, func(t *testing.T, c *cluster) {
		crashPush(c, topicCommit)
		time.Sleep(10 * time.Minute)
		renameRepository(c, project, renamed)
		c.Submit(project, repostate.Operation{Create: &repostate.Create{}})
		assert.Empty(t, c.purge(renamed))
		assert.Empty(t, c.listPacksWithSecret())
	})
}
