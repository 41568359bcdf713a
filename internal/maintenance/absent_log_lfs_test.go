package maintenance_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

func TestCollectionOfALogWithoutSlotsKeepsItsLFSObjectsAndWritesNoSlot(t *testing.T) {
	t.Parallel()
	const lostName = "team/lost"
	for _, hasFork := range []bool{false, true} {
		runOnCluster(t, func(t *testing.T, c *cluster) {
			c.Submit(lostName, repostate.Operation{Create: &repostate.Create{}})
			key := addLFSObject(c, lostName)
			if hasFork {
				c.forkRepository(lostName, fork)
				deleteRepository(c, fork) // It cannot copy the object.
			}
			c.truncateLogs(map[reponame.Name]uint64{lostName: 0})

			_, err := c.TryCollect(t.Context(), lostName, defaultPolicy)
			require.ErrorIs(t, err, maintenance.ErrNeedsRecovery)

			require.Zero(t, c.Sync(lostName).Slot, "a fence would prevent a repair")
			if hasFork {
				c.recoverBucket()
				c.runSweeps(6 * time.Hour)
			}
			require.Equal(t, []string{key}, c.listKeys(keys.LFSRoot))
		})
	}
}
