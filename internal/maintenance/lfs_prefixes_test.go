package maintenance_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// The log lacks the registration if a deletion has overwritten its slot. A repair within the grace period restores it.
func TestUnregisteredLargeObjectOfADeletedRepositoryHasAGracePeriod(t *testing.T) {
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

// A backup copied the log before the creation, and the object after it.
func TestLargeObjectOfALostCreationStaysOnlyForAFork(t *testing.T) {
	for _, hasFork := range []bool{false, true} {
		runOnCluster(t, func(t *testing.T, c *cluster) {
			const lostName = "team/lost"
			added := repostate.LargeObject{OID: strings.Repeat("a", 64), Size: 1, LFSPrefix: keys.GetLFSPrefix(lostName, 1)}
			c.Submit(lostName, repostate.Operation{Create: &repostate.Create{}})
			require.NoError(t, c.store.Put(t.Context(), added.LFSPrefix+added.OID, objstore.NewBody([]byte("a"))))
			c.Submit(lostName, repostate.Operation{AddLargeObjects: &repostate.AddLargeObjects{Objects: []repostate.LargeObject{added}}})
			if hasFork {
				c.forkRepository(lostName, fork)
				deleteRepository(c, fork) // It cannot copy the object.
			}
			c.truncateLogs(map[reponame.Name]uint64{lostName: 0})

			c.RequireCollect(lostName, defaultPolicy)
			require.Len(t, c.listKeys(keys.LFSRoot), 1)
			require.Zero(t, c.Sync(lostName).Slot, "a fence would prevent a repair")
			c.runSweeps(6 * time.Hour)
			require.Equal(t, hasFork, len(c.listKeys(keys.LFSRoot)) == 1)
		})
	}
}
