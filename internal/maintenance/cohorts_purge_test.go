package maintenance_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance/purge"
)

// purgeByFormerName purges, by a former name of project, a branch that a fork still has.
func purgeByFormerName(t *testing.T, request purge.Request, pushBranches func(*cluster)) (holders []purge.Holder) {
	const formerName = "team/former"
	runOnCluster(t, func(_ *testing.T, c *cluster) {
		renameRepository(c, project, formerName)
		renameRepository(c, formerName, project)
		c.Push(project, "first", noCommit, topicCommit)
		pushBranches(c)
		c.forkRepository(project, fork)
		c.Push(project, "covered-1", newCoveredCommit(1), noCommit)
		holders = c.requirePurge(formerName, request).Holders
		c.requireIntact(project)
	})
	return holders
}

func TestPurgeByAFormerNameCoversTheSealedPacksOfTheNewName(t *testing.T) {
	t.Parallel()
	for _, request := range []purge.Request{{}, {ObjectIDs: []object.ID{newCoveredCommit(1).BlobID}, KeepsOtherObjects: true}} {
		expected := purgeByFormerName(t, request, pushSealableBranches)
		require.NotEmpty(t, expected)
		assert.Equal(t, expected, purgeByFormerName(t, request, pushSealedBranches))
	}
}
