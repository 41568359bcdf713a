package maintenance_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/maintenance/purge"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/repoadmin"
)

func TestRemedyForAHolderDestroysNothingElse(t *testing.T) {
	t.Parallel()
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

		result, err = c.RunPurge(t.Context(), fork, purge.Request{ObjectsOf: project, KeepsOtherObjects: true, DeletionSlots: expectedSlots}, maintenance.Observer{})
		require.NoError(t, err)

		assert.Empty(t, result.Holders)
		assert.Empty(t, c.listPacksWithSecret())
		assert.Empty(t, c.purge(project))
		_, err = c.LoadUnfinishedPurge(t.Context(), project)
		assert.ErrorIs(t, err, purge.ErrNoUnfinishedPurge)
		assert.True(t, c.HasObject(fork, unrelatedCommit.ID))
		deleteRepository(c, fork)
		_, err = c.Node.Admin.Restore(t.Context(), "tester", fork, repoadmin.RestoreOptions{Slot: earlierSlot, IncludesFormerRepositories: true})
		require.NoError(t, err)
		assert.True(t, c.HasObject(fork, cleanCommit.ID))
	})
}

func TestPurgeOfOneDeletionChangesNothingElse(t *testing.T) {
	t.Parallel()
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
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		crashPush(c, topicCommit)
		time.Sleep(10 * time.Minute)
		renameRepository(c, project, renamed)
		c.Submit(project, repostate.Operation{Create: &repostate.Create{}})
		assert.Empty(t, c.purge(renamed))
		assert.Empty(t, c.listPacksWithSecret())
	})
}

func TestPurgeOfOneDeletionReportsItsForks(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		addLFSObject(c, project)
		c.forkRepository(project, fork)
		deleteRepository(c, project)
		request := purge.Request{KeepsOtherObjects: true, DeletionSlots: []uint64{c.Sync(project).DeletedSlot}}
		c.Push(project, "main", noCommit, maintenancetest.NewCommit("later"))
		for range 2 {
			result, err := c.RunPurge(t.Context(), project, request, maintenance.Observer{})
			require.NoError(t, err)
			require.Len(t, result.Holders, 1)
			assert.Equal(t, []any{fork, 3, true}, []any{result.Holders[0].Repository, result.Holders[0].ObjectCount, result.Holders[0].HasLFSObjects})
		}
	})
}

func TestFinalPurgeOfOneObjectSearchesItsFormerHolders(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		c.forkRepository(project, fork)
		discardTopic(c)
		key := c.Push(fork, "topic", noCommit, topicCommit).Pack.Key
		content := c.readBucket()[key]
		deleteRepository(c, fork)
		request := oneObjectRequest
		request.DeletionSlots = c.purgeOneObject(project)[0].DeletionSlots
		_, err := c.RunPurge(t.Context(), fork, request, maintenance.Observer{})
		require.NoError(t, err)
		time.AfterFunc(5*time.Minute, func() { assert.NoError(t, c.store.Put(t.Context(), key, objstore.NewBody(content))) })

		request.DeletionSlots, request.AwaitsDelayedUploads = nil, true
		result, err := c.RunPurge(t.Context(), project, request, maintenance.Observer{})

		require.NoError(t, err)
		assert.True(t, result.IsFinal)
		assert.Empty(t, c.listPacksWithSecret())
	})
}

func TestRemedyRemovesTheObjectsThatTheRefsOfAHolderDoNotReach(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		c.Push(project, "topic", noCommit, topicCommit)
		c.Push(project, "other", noCommit, unrelatedCommit)
		c.forkRepository(project, fork)
		c.Push(project, "other", unrelatedCommit, noCommit)
		for _, name := range []reponame.Name{project, fork} {
			c.Push(name, "topic", topicCommit, noCommit)
		}
		require.Equal(t, []string{"team/fork"}, c.purge(project))

		_, err := c.RunPurge(t.Context(), fork, purge.Request{ObjectsOf: project, KeepsOtherObjects: true}, maintenance.Observer{})

		require.ErrorIs(t, err, purge.ErrReachable)
		assert.Empty(t, c.listPacksWithSecret())
		c.requireIntact(fork)
	})
}

func TestRemedyForADeletedHolderDoesNotPruneALaterRepository(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		c.Push(project, "topic", noCommit, topicCommit)
		c.forkRepository(project, fork)
		deleteRepository(c, fork)
		request := purge.Request{ObjectsOf: project, KeepsOtherObjects: true, DeletionSlots: []uint64{c.Sync(fork).DeletedSlot}}
		c.Push(project, "topic", topicCommit, noCommit)
		work := maintenancetest.NewCommit("topic") // It shares only the file with topicCommit.
		c.Push(fork, "main", noCommit, baseCommit)
		c.Push(fork, "work", noCommit, work)
		c.Push(fork, "work", work, noCommit)
		require.Equal(t, []string{"team/fork (deleted)"}, c.purge(project))

		_, err := c.RunPurge(t.Context(), fork, request, maintenance.Observer{})

		require.NoError(t, err)
		assert.True(t, c.HasObject(fork, work.ID))
		assert.Empty(t, c.purge(project))
	})
}
