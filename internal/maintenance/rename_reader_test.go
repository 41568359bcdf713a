package maintenance_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

func TestReaderFollowsItsRepositoryToARepackUnderTheNewName(t *testing.T) {
	t.Parallel()
	unrelatedCommit := maintenancetest.NewCommit("unrelated")
	for _, isReused := range []bool{false, true} {
		runOnCluster(t, func(t *testing.T, c *cluster) {
			reader := c.startInstance()
			state := reader.Sync(project)
			objects := reader.Open(project).OpenObjects(state)
			renameRepository(c, project, renamed)
			if isReused {
				deleteRepository(c, project)
				c.Push(project, "main", noCommit, unrelatedCommit)
			}
			c.RequireCollect(renamed, zeroGrace)
			require.NotContains(t, c.listKeys(""), state.Packs[0].Key)

			_, content, err := objects.ReadObject(t.Context(), baseCommit.BlobID)
			require.NoError(t, err)
			assert.Equal(t, "base", string(content))
			_, _, err = objects.ReadObject(t.Context(), unrelatedCommit.BlobID)
			assert.ErrorIs(t, err, odb.ErrNotFound)
		})
	}
}

func TestRenamedForkReadsNoPackOfALaterRepositoryWithItsSourceName(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		c.forkRepository(project, fork)
		for _, branch := range []string{"a", "b", "c", "d"} { // The fork's log grows past the source's.
			c.Push(fork, branch, noCommit, maintenancetest.Commit{ID: baseCommit.ID})
		}
		renameRepository(c, fork, renamed)
		deleteRepository(c, project)
		c.Push(project, "main", noCommit, maintenancetest.NewCommit("unrelated"))
		c.RequireCollect(project, zeroGrace)

		state := *c.Sync(renamed)
		largePack := *state.Packs[0]
		largePack.ObjectCount, state.Packs = 1<<20, []*repostate.Pack{&largePack}
		assert.Nil(t, c.Open(renamed).OpenObjectsWithSourcePack(t.Context(), &state))
	})
}
