package maintenance_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// A backup copied the holder's log before the slots on which the fork was validated.
func TestPinWhoseHolderSlotIsPastTheHoldersLogIsReleased(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		const holderSlot = 7
		c.Submit(project, repostate.Operation{AddPin: &repostate.AddPin{Holder: fork, HolderSlot: holderSlot}})
		c.recoverBucket()
		c.runSweeps(6 * time.Hour)
		assert.Empty(t, c.Sync(project).Pins)
		assert.Greater(t, c.Sync(fork).ValidationFloor, uint64(holderSlot))
	})
}

func TestOrphanPinStaysWhileADeletedDescendantNeedsIt(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		const lostName = "team/lost"
		pushBranches(c, 3)
		c.forkRepository(project, lostName)
		renameRepository(c, lostName, fork)
		deleteRepository(c, fork)
		c.restoreCopy(map[reponame.Name]uint64{lostName: 0})
		require.Empty(t, c.collectActive())
		c.requireIntact(fork)
		c.runSweeps(12 * time.Hour)
		restoreRepository(c, fork)
		c.runSweeps(3 * maintenance.DefaultRetention)
		c.requireIntact(fork)
		assert.Empty(t, c.Sync(project).Pins)
	})
}

func TestLostPackOfAForkDoesNotFailAPurge(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		c.forkRepository(project, fork)
		require.NoError(t, c.store.Delete(t.Context(), c.Push(fork, "leak", noCommit, leakCommit).Pack.Key))
		deleteRepository(c, fork)
		c.Push(project, "topic", noCommit, topicCommit)
		c.Push(project, "topic", topicCommit, noCommit)
		assert.Empty(t, c.purge(project))
	})
}
