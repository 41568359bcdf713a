package maintenance_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/maintenance/recovery"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

func (c *cluster) readBucket() map[string][]byte {
	contents := make(map[string][]byte)
	for _, key := range c.listKeys("") {
		contents[key], _ = c.store.Get(c.t.Context(), key, objstore.Range{})
	}
	return contents
}

func TestRecoveryLosesNothingOfAReplicaWithHalfOfARepack(t *testing.T) {
	t.Parallel()
	for _, hasSlot := range []bool{true, false} {
		runOnCluster(t, func(t *testing.T, c *cluster) {
			slot := c.Push(project, "topic", noCommit, topicCommit).Slot
			if hasSlot {
				c.RequireCollect(project, namedCollectionPolicy)
				c.Push(project, "topic", topicCommit, secondCommit)
				require.NoError(t, c.store.Delete(t.Context(), c.listKeys(keys.PacksRoot)...))
				c.truncateLogs(nil)
			} else {
				c.RequireCollect(project, zeroGrace)
				c.truncateLogs(map[reponame.Name]uint64{project: slot})
			}
			_, err := c.TryCollect(t.Context(), project, zeroGrace)
			require.ErrorIs(t, err, maintenance.ErrNeedsRecovery)
			assert.Empty(t, c.recoverBucket()[0].Lost)
			c.runSweeps(4 * time.Hour)
			assert.Equal(t, 2, maintenancetest.RequireIntact(t, c.store, project).RefCount)
		})
	}
}

func TestRecoveryDoesNotRollBackFurtherThanTheMaximumLag(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		lostKey := c.Push(project, "topic", noCommit, topicCommit).Pack.Key
		time.Sleep(2 * recovery.DefaultMaxLag)
		c.Push(project, "topic", topicCommit, secondCommit)
		c.Stop()
		require.NoError(t, c.store.Delete(t.Context(), lostKey))
		expected := c.readBucket()
		assert.NotEmpty(t, maintenancetest.RequireRecover(t, c.store, recovery.Options{})[0].Damage)
		require.Equal(t, expected, c.readBucket())
		assert.Len(t, maintenancetest.RequireRecover(t, c.store, recovery.Options{MaxLag: 3 * recovery.DefaultMaxLag})[0].Lost, 2)
		c.requireIntact(project)
	})
}

func TestCollectionOfAnUnrecoveredCopyKeepsThePacksOfUnpinnedDescendants(t *testing.T) {
	t.Parallel()
	for projectSlot := uint64(1); projectSlot <= 3; projectSlot++ {
		for forkSlot := range uint64(2) {
			runOnCluster(t, func(t *testing.T, c *cluster) {
				c.Push(project, "topic", noCommit, topicCommit)
				c.forkRepository(project, fork)
				c.forkRepository(fork, renamed)
				c.truncateLogs(map[reponame.Name]uint64{project: projectSlot, fork: forkSlot})
				pushBranches(c, 4)
				for range 3 {
					time.Sleep(maintenance.DefaultRetention)
					assert.Contains(t, strings.Join(c.collectActive(), "\n"), "packlog recover")
				}
				c.recoverBucket()
				assert.Equal(t, 2, maintenancetest.RequireIntact(t, c.store, renamed).RefCount)
			})
		}
	}
}
