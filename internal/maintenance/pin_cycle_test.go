package maintenance_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

const promotedName, secondForkName = "team/source", "team/second-fork"

// promoteForkDuringBackup renames fork to the name of its source, and removes the log of that name.
// Unless secondForkSource is empty, it is forked to secondForkName before the rename.
func promoteForkDuringBackup(c *cluster, secondForkSource reponame.Name) {
	c.Push(promotedName, "main", noCommit, baseCommit)
	c.Push(promotedName, "topic", noCommit, topicCommit)
	addLFSObject(c, promotedName)
	c.forkRepository(promotedName, fork)
	if secondForkSource != "" {
		c.forkRepository(secondForkSource, secondForkName)
	}
	deleteRepository(c, promotedName)
	renameRepository(c, fork, promotedName)
	c.restoreCopy(map[reponame.Name]uint64{promotedName: 0})
}

// listKeysAfterExpiry deletes names, and returns the Git LFS objects and the packs of topicCommit that outlast the retention.
func listKeysAfterExpiry(c *cluster, names ...reponame.Name) []string {
	for _, name := range names {
		c.requireIntact(name)
		require.True(c.t, c.HasObject(name, topicCommit.ID))
		deleteRepository(c, name)
	}
	for range 2 {
		time.Sleep(maintenance.DefaultRetention)
		c.runSweeps(12 * time.Hour)
	}
	return append(c.listPacksWithSecret(), c.listKeys(keys.LFSRoot)...)
}

func TestPromotionOfAForkDuringABackupDoesNotPreventItsExpiry(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		promoteForkDuringBackup(c, "")
		require.Empty(t, c.collectActive())
		c.runSweeps(4 * time.Hour)
		assert.Empty(t, listKeysAfterExpiry(c, promotedName))
	})
}

// promotedName is collected while the packs of its lost repository are live, and is renamed before it has a replacement pin.
func TestPromotionOfAForkDuringABackupKeepsADeletedForkRestorable(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		promoteForkDuringBackup(c, promotedName)
		deleteRepository(c, secondForkName)
		c.RequireCollect(secondForkName, defaultPolicy)
		c.RequireCollect(fork, defaultPolicy)
		renameRepository(c, promotedName, renamed)
		c.runSweeps(8 * time.Hour)
		restoreRepository(c, secondForkName)
		require.Empty(t, c.collectActive())
		assert.Empty(t, listKeysAfterExpiry(c, secondForkName, renamed))
	})
}

func TestPromotionOfAForkThatHasAForkDuringABackupDoesNotPreventItsExpiry(t *testing.T) {
	t.Parallel()
	var violation error
	runOnCluster(t, func(t *testing.T, c *cluster) {
		promoteForkDuringBackup(c, fork)
		require.Empty(t, c.collectActive())
		c.runSweeps(4 * time.Hour)
		if remainingKeys := listKeysAfterExpiry(c, secondForkName, promotedName); len(remainingKeys) > 0 {
			violation = fmt.Errorf("keys of the expired repository remain: %v", remainingKeys)
		}
	})
	require.NoError(t, violation)
}
