package maintenance_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/knownbug"
	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/maintenance/purge"
)

// reuseNameOfFork creates an unrelated repository under the name fork, and discards there an object that project has on a branch.
func reuseNameOfFork(c *cluster) {
	c.Push(fork, "main", noCommit, maintenancetest.NewCommit("unrelated"))
	common := maintenancetest.NewCommit("common")
	c.Push(project, "common", noCommit, common)
	c.Push(fork, "common", noCommit, common)
	c.Push(fork, "common", common, noCommit)
}

func TestPurgeIgnoresTheSourceOfAnEarlierForkOfItsName(t *testing.T) {
	for _, isPurged := range []bool{false, true} {
		runOnCluster(t, func(t *testing.T, c *cluster) {
			c.forkRepository(project, fork)
			if deleteRepository(c, fork); isPurged {
				require.Empty(t, c.purge(fork))
			}
			reuseNameOfFork(c)

			assert.Empty(t, c.purge(fork))
		})
	}
}

func TestPurgeIgnoresTheSourceOfAnEarlierForkAfterThePurgeOfItsDeletion(t *testing.T) {
	runOnCluster(t, func(t *testing.T, c *cluster) {
		c.forkRepository(project, fork)
		c.Push(fork, "own", noCommit, maintenancetest.NewCommit("own"))
		deleteRepository(c, fork)
		request := purge.Request{KeepsOtherObjects: true, DeletionSlots: []uint64{c.Sync(fork).DeletedSlot}}
		reuseNameOfFork(c)
		_, err := c.PurgeStore(t.Context(), fork, request, maintenance.Observer{})
		require.NoError(t, err)

		assert.Empty(t, c.purge(fork))
	})
}

func TestPurgeIgnoresTheSourceOfAnEarlierForkThatHasObjectsOfItsOwn(t *testing.T) {
	var violation error
	runOnCluster(t, func(_ *testing.T, c *cluster) {
		c.forkRepository(project, fork)
		c.Push(fork, "own", noCommit, maintenancetest.NewCommit("own"))
		deleteRepository(c, fork)
		reuseNameOfFork(c)
		if holders := c.purge(fork); len(holders) > 0 {
			violation = fmt.Errorf("the purge names the holders %v", holders)
		}
	})
	knownbug.ExpectFailure(t, violation, "the purge names the holders")
}
