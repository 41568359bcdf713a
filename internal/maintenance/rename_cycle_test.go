package maintenance_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

func TestRenameCycleDuringABackupDoesNotUndoADeletion(t *testing.T) {
	t.Parallel()
	const first, second = "team/first", "team/second"
	for name, isPushedTo := range map[string]bool{"unchanged": false, "with pushes": true} {
		t.Run(name, func(t *testing.T) {
			runOnCluster(t, func(t *testing.T, c *cluster) {
				c.Push(first, "main", noCommit, baseCommit)
				for _, names := range [][2]reponame.Name{{first, second}, {second, first}} {
					if renameRepository(c, names[0], names[1]); isPushedTo {
						c.Push(names[1], string(names[1]), noCommit, topicCommit)
					}
				}
				renameRepository(c, first, second)
				c.restoreCopy(map[reponame.Name]uint64{first: 1})
				assert.Empty(t, c.collectActive())
				c.runSweeps(4 * time.Hour)

				names := []reponame.Name{project, first, second}
				for _, name := range names {
					c.requireIntact(name)
					deleteRepository(c, name)
				}
				time.Sleep(maintenance.DefaultRetention)
				c.runSweeps(24 * time.Hour)
				assert.Empty(t, append(c.listKeys(keys.PacksRoot), c.listKeys(keys.UploadsRoot)...))
				c.RequireCollect(second, zeroGrace)
				assert.False(t, c.Sync(first).Exists())
			})
		})
	}
}

// The old name holds another fork of the same source, which shares a pack with the lost repository and came from its new name.
func TestBlockedRenameOfAReusedNameStaysDue(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		const archive = "team/archive"
		c.forkRepository(project, fork)
		c.Push(fork, "topic", noCommit, topicCommit)
		renameRepository(c, fork, renamed)
		renameRepository(c, renamed, archive)
		c.forkRepository(project, renamed)
		renameRepository(c, renamed, fork)
		c.truncateLogs(map[reponame.Name]uint64{renamed: 0, archive: 0})
		c.Push(renamed, "main", noCommit, baseCommit)
		for range 5 {
			assert.Contains(t, strings.Join(c.collectActive(), "\n"), "packlog recover")
			time.Sleep(maintenance.DefaultRetention)
		}
		renameRepository(c, renamed, "team/other")
		c.recoverBucket()
		require.Empty(t, c.collectActive())
		assert.True(t, c.HasObject(renamed, topicCommit.ID))
		c.requireIntact(renamed)
	})
}

// From the second promotion on, the repository and its fork have an equal ForkedFrom, and share a pack of the former.
func TestPromotedForkIsNotTakenForTheRenamedRepository(t *testing.T) {
	t.Parallel()
	for _, isSecondPromotion := range []bool{false, true} {
		runOnCluster(t, func(t *testing.T, c *cluster) {
			if isSecondPromotion {
				c.forkRepository(project, fork)
				renameRepository(c, project, "team/archive")
				renameRepository(c, fork, project)
			}
			c.Push(project, "topic", noCommit, topicCommit)
			c.forkRepository(project, fork)
			c.Push(project, "topic", topicCommit, secondCommit)
			renameRepository(c, project, renamed)
			renameRepository(c, fork, project)
			c.restoreCopy(map[reponame.Name]uint64{renamed: 0})
			require.Empty(t, c.collectActive())
			c.runSweeps(10 * time.Hour)
			require.True(t, c.Sync(renamed).Exists())
			assert.True(t, c.HasObject(renamed, secondCommit.ID))
		})
	}
}

func TestRenameCycleOfAForkDuringABackupDoesNotUndoADeletion(t *testing.T) {
	t.Parallel()
	var violation error
	runOnCluster(t, func(_ *testing.T, c *cluster) {
		c.forkRepository(project, fork)
		renameRepository(c, fork, renamed)
		renameRepository(c, renamed, fork)
		renameRepository(c, fork, renamed)
		c.restoreCopy(map[reponame.Name]uint64{fork: 1})
		c.collectActive()
		deleteRepository(c, fork)
		deleteRepository(c, renamed)
		if c.runSweeps(4 * time.Hour); c.Sync(fork).Exists() {
			violation = errors.New("the deleted repository exists again")
		}
	})
	require.NoError(t, violation)
}
