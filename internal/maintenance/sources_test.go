package maintenance_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/repository/odb"
)

func TestSweepsOptimizeRepositoryThatWasRenamedBeforeItsFirstRepack(t *testing.T) {
	runOnCluster(t, func(t *testing.T, c *cluster) {
		c.Push(project, "topic", noCommit, topicCommit)
		c.Push(project, "topic", topicCommit, noCommit)
		renameRepository(c, project, renamed)
		c.runSweeps(6 * time.Hour)
		packs := c.Sync(renamed).Packs
		require.Len(t, packs, 1)
		assert.True(t, odb.IsOptimized(packs[0]))
		assert.Equal(t, []string{packs[0].Key}, c.listPacksWithSecret(), "a former ref value stays for the retention period")

		c.runSweeps(maintenance.DefaultRetention * 3 / 2)
		assert.Empty(t, c.listPacksWithSecret())
		c.assertSettled(renamed)
	})
}

func TestRenamedForkKeepsSharingUnoptimizedPacks(t *testing.T) {
	runOnCluster(t, func(t *testing.T, c *cluster) {
		sharedKey := c.Sync(project).Packs[0].Key
		c.forkRepository(project, fork)
		renameRepository(c, fork, renamed)
		c.runSweeps(6 * time.Hour)
		assert.Equal(t, sharedKey, c.Sync(renamed).Packs[0].Key)
	})
}
