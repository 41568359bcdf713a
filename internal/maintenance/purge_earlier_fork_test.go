package maintenance_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

// reuseNameOfFork creates an unrelated repository under the name fork, and discards there an object that otherName has on a branch.
func reuseNameOfFork(c *cluster, otherName reponame.Name) {
	c.Push(fork, "main", noCommit, maintenancetest.NewCommit("unrelated"))
	common := maintenancetest.NewCommit("common")
	c.Push(otherName, "common", noCommit, common)
	c.Push(fork, "common", noCommit, common)
	c.Push(fork, "common", common, noCommit)
}

func TestPurgeIgnoresTheSourceOfAnEarlierForkOfItsName(t *testing.T) {
	t.Parallel()
	for _, isPurged := range []bool{false, true} {
		runOnCluster(t, func(t *testing.T, c *cluster) {
			c.forkRepository(project, fork)
			if deleteRepository(c, fork); isPurged {
				require.Empty(t, c.purge(fork))
			}
			reuseNameOfFork(c, project)

			assert.Empty(t, c.purge(fork))
		})
	}
}

// deleteForkWithOwnObjects leaves a restorable fork under the name fork, and a fork of that under the name renamed if hasDescendant.
func deleteForkWithOwnObjects(c *cluster, hasDescendant bool) {
	c.forkRepository(project, fork)
	if c.Push(fork, "own", noCommit, maintenancetest.NewCommit("own")); hasDescendant {
		c.forkRepository(fork, renamed)
	}
	deleteRepository(c, fork)
}

func TestPurgeSearchesTheRelativesOfAnEarlierForkOnlyForItsObjects(t *testing.T) {
	t.Parallel()
	for hasDescendant, expectedHolders := range map[bool][]string{false: nil, true: {string(renamed)}} {
		runOnCluster(t, func(t *testing.T, c *cluster) {
			deleteForkWithOwnObjects(c, hasDescendant)
			reuseNameOfFork(c, project)

			assert.ElementsMatch(t, expectedHolders, c.purge(fork))
			assert.ElementsMatch(t, expectedHolders, c.purge(fork), "in the repetition")
		})
	}
}

func TestRepeatedPurgeIgnoresAnotherForkOfTheSourceOfAnEarlierFork(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		deleteForkWithOwnObjects(c, true)
		c.forkRepository(project, "team/sibling")
		reuseNameOfFork(c, "team/sibling")
		for range 3 {
			require.Equal(t, []string{string(renamed)}, c.purge(fork))
		}
	})
}

func TestRepeatedPurgeNamesAHolderOfAnObjectThatBothRepositoriesOfItsNameHad(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		c.forkRepository(project, fork)
		c.Push(fork, "common", noCommit, maintenancetest.NewCommit("common"))
		deleteRepository(c, fork)
		c.forkRepository(project, "team/sibling")
		reuseNameOfFork(c, "team/sibling")
		for range 3 {
			require.Equal(t, []string{"team/sibling"}, c.purge(fork))
		}
	})
}
