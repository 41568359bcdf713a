package maintenance_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// The log lacks the registration if a deletion has overwritten its slot. A repair within the grace period restores it.
func TestUnregisteredLFSObjectOfADeletedRepositoryHasAGracePeriod(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		key := keys.GetLFSPrefix(project, 1) + strings.Repeat("a", 64)
		require.NoError(t, c.store.Put(t.Context(), key, objstore.NewBody([]byte("content"))))
		deleteRepository(c, project)

		report := c.RequireCollect(project, maintenance.Policy{UsesDefaultGrace: true, UsesDefaultRetention: true, Exhaustive: true})
		c.runSweeps(maintenance.DefaultGrace - time.Minute)

		require.Positive(t, report.Deferred.KeyCount)
		require.Equal(t, []string{key}, c.listKeys(keys.LFSRoot))
		c.runSweeps(2 * maintenance.DefaultGrace)
		require.Empty(t, c.listKeys(keys.LFSRoot))
	})
}

// loseCreationWithLFSObject leaves what a backup has if it copied the log before the creation, and the object after it.
func loseCreationWithLFSObject(c *cluster, hasFork bool) {
	const lostName = "team/lost"
	c.Submit(lostName, repostate.Operation{Create: &repostate.Create{}})
	deleteRepository(c, lostName)
	c.Submit(lostName, repostate.Operation{Create: &repostate.Create{}})
	addLFSObject(c, lostName)
	if hasFork {
		c.forkRepository(lostName, fork)
		deleteRepository(c, fork) // It cannot copy the object.
	}
	c.truncateLogs(map[reponame.Name]uint64{lostName: 2})
	if hasFork { // Release 0.2.0 writes no link, and its sweeps delete the uploads.
		require.NoError(c.t, c.store.Delete(c.t.Context(), append(c.listKeys(keys.UploadsRoot), c.listKeys(keys.LinksRoot)...)...))
	}
	c.collectActive()
	require.Len(c.t, c.listKeys(keys.LFSRoot), 1)
	c.recoverBucket()
	c.runSweeps(6 * time.Hour)
	c.RequireCollect(lostName, defaultPolicy)
}

func TestLFSObjectOfALostCreationStaysForAnUnlinkedFork(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		loseCreationWithLFSObject(c, true)
		require.Len(t, c.listKeys(keys.LFSRoot), 1)
	})
}

func TestLFSObjectOfALostCreationIsCollected(t *testing.T) {
	t.Parallel()
	var violation error
	runOnCluster(t, func(_ *testing.T, c *cluster) {
		loseCreationWithLFSObject(c, false)
		if remainingKeys := c.listKeys(keys.LFSRoot); len(remainingKeys) > 0 {
			violation = fmt.Errorf("the objects %v remain", remainingKeys)
		}
	})
	require.NoError(t, violation)
}

func TestReuseOfALostNameKeepsTheLFSObjectsOfItsDeletedFork(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		const lostName = "team/lost"
		c.Submit(lostName, repostate.Operation{Create: &repostate.Create{}})
		key := addLFSObject(c, lostName)
		c.forkRepository(lostName, fork)
		deleteRepository(c, fork)
		c.restoreCopy(map[reponame.Name]uint64{lostName: 0})
		c.runSweeps(6 * time.Hour)
		c.Push(lostName, "main", noCommit, maintenancetest.NewCommit("reused name"))
		c.runSweeps(6 * time.Hour)
		require.Equal(t, []string{key}, c.listKeys(keys.LFSRoot))
		c.runSweeps(2 * maintenance.DefaultRetention)
		require.Empty(t, c.listKeys(keys.LFSRoot))
	})
}
