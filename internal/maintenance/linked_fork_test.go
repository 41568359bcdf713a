package maintenance_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

func TestRenamedRepositoryWithAForkStaysIntactWhenItsLostNameIsReused(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		const lostName, newName = "team/lost", "team/renamed"
		c.Push(lostName, "main", noCommit, maintenancetest.NewCommit("first"))
		renameRepository(c, lostName, newName)
		c.forkRepository(newName, fork)
		c.restoreCopy(map[reponame.Name]uint64{lostName: 0})
		c.RequireCollect(newName, defaultPolicy)
		c.Push(lostName, "main", noCommit, maintenancetest.NewCommit("reused name"))
		for range 2 {
			maintenancetest.RequireIntact(t, c.store, newName)
			maintenancetest.RequireIntact(t, c.store, fork)
			c.runSweeps(6 * time.Hour)
		}
	})
}

func TestDamagedLogOfALinkedForkDefersEveryDeletion(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		key, packKey := addLFSObject(c, project), c.Sync(project).Packs[0].Key
		deleteRepository(c, project)
		require.NoError(t, c.store.Create(t.Context(), keys.GetSlotKey(fork, 1), []byte("damaged")))
		require.NoError(t, c.store.Create(t.Context(), keys.Link{Owner: project, Holder: fork, AddedAt: 1}.GetKey(), nil))
		time.Sleep(2 * maintenance.DefaultRetention)
		_, err := c.TryCollect(t.Context(), project, zeroGrace)
		require.ErrorIs(t, err, repostate.ErrDamaged)
		require.Contains(t, c.listKeys(keys.UploadsRoot), packKey)
		require.Equal(t, []string{key}, c.listKeys(keys.LFSRoot))
	})
}
