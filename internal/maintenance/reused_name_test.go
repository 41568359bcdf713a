package maintenance_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
)

const reuseCount = 20

func forkAndDeleteRepeatedly(c *cluster) {
	for range reuseCount {
		c.forkRepository(project, fork)
		deleteRepository(c, fork)
	}
}

func countRequestsWithPrefix(instance *maintenancetest.Instance, kind objstore.Kind, prefix string) (requestCount int) {
	for _, request := range instance.Recorder.GetStats().Requests {
		if request.Kind == kind && strings.HasPrefix(request.Key, prefix) {
			requestCount++
		}
	}
	return requestCount
}

func TestExpiryOfManyForksOfOneNameIsNotQuadratic(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		forkAndDeleteRepeatedly(c)
		time.Sleep(2 * maintenance.DefaultRetention)
		collector := c.startInstance()
		collector.RequireCollect(fork, defaultPolicy)
		require.Empty(t, c.Sync(fork).Pins)
		assert.Less(t, countRequestsWithPrefix(collector, objstore.KindGet, keys.GetPrefix(keys.LogRoot, project)), 10*reuseCount)
		c.requireIntact(project)
	})
}

func TestCollectionAfterManyRenamesBetweenTwoNamesIsNotQuadratic(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		for range reuseCount {
			renameRepository(c, project, renamed)
			renameRepository(c, renamed, project)
		}
		collector, policy := c.startInstance(), defaultPolicy
		policy.Exhaustive = true
		collector.RequireCollect(project, policy)
		assert.Less(t, countRequestsWithPrefix(collector, objstore.KindGet, keys.GetPrefix(keys.LogRoot, renamed)), 10*reuseCount)
		c.requireIntact(project)
	})
}

func TestPurgeOfManyForksOfOneNameDoesNotCollectTheSourcePerFork(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		forkAndDeleteRepeatedly(c)
		collector := c.startInstance()
		collector.RequireCollect(fork, purgePolicy)
		require.Empty(t, c.Sync(project).Pins)
		require.Empty(t, c.Sync(fork).Sources)
		assert.Equal(t, 1, countRequestsWithPrefix(collector, objstore.KindList, keys.GetPrefix(keys.PacksRoot, project)))
		c.requireIntact(project)
	})
}
