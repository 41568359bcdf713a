package maintenance_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// namedCollectionPolicy is that of `packlog gc NAME`.
var namedCollectionPolicy = maintenance.Policy{UsesDefaultGrace: true, UsesDefaultRetention: true, Exhaustive: true}

var descendantCreations = map[string]func(c *cluster, source, target reponame.Name){"fork": (*cluster).forkRepository, "rename": renameRepository}

// recreateLostName restores a backup that has the log of a descendant but not of its source, and creates the source's name again.
func recreateLostName(t *testing.T, createDescendant func(c *cluster, source, target reponame.Name), isRecovered bool) (violation error) {
	runOnCluster(t, func(t *testing.T, c *cluster) {
		const lostName = "team/lost"
		c.Submit(lostName, repostate.Operation{Create: &repostate.Create{}})
		addLFSObject(c, lostName)
		createDescendant(c, lostName, fork)
		c.truncateLogs(map[reponame.Name]uint64{lostName: 0})
		// Release 0.2.0 writes no link, and its sweeps fence the log and delete the uploads.
		c.Submit(lostName, repostate.Operation{Fence: &repostate.Fence{}})
		require.NoError(t, c.store.Delete(t.Context(), append(c.listKeys(keys.UploadsRoot), c.listKeys(keys.LinksRoot)...)...))
		if isRecovered {
			c.recoverBucket()
		}

		c.Submit(lostName, repostate.Operation{Create: &repostate.Create{}})
		for range 6 {
			time.Sleep(time.Hour)
			_, err := c.TryCollect(t.Context(), lostName, namedCollectionPolicy)
			require.ErrorIs(t, err, map[bool]error{false: maintenance.ErrNeedsRecovery}[isRecovered])
		}

		lfsObjects := slices.Collect(c.Sync(fork).LFSObjects.All())
		require.Len(t, lfsObjects, 1)
		if key := lfsObjects[0].LFSPrefix + lfsObjects[0].OID; !slices.Contains(c.listKeys(keys.LFSRoot), key) {
			violation = fmt.Errorf("the live Git LFS object %s was deleted", key)
		}
	})
	return violation
}

func TestReuseOfALostNameKeepsTheLFSObjectsOfAnUnlinkedDescendant(t *testing.T) {
	t.Parallel()
	for name, createDescendant := range descendantCreations {
		t.Run(name, func(t *testing.T) {
			require.NoError(t, recreateLostName(t, createDescendant, false))
		})
	}
}

func TestRecoveryOfAnUnlinkedDescendantProtectsItsLFSObjects(t *testing.T) {
	t.Parallel()
	for name, createDescendant := range descendantCreations {
		t.Run(name, func(t *testing.T) { require.NoError(t, recreateLostName(t, createDescendant, true)) })
	}
}
