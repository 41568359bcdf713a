package maintenance_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/knownbug"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/service/repoadmin"
)

// restoreSourceAfterUnpin deletes a source whose log lacks the pin of its fork, and restores it after release 0.2.0 has unpinned that pin's ID.
func restoreSourceAfterUnpin(t *testing.T, collectsBeforeDeletion bool) (restoreErr error) {
	runOnCluster(t, func(t *testing.T, c *cluster) {
		c.forkRepository(project, fork)
		c.truncateLogs(map[reponame.Name]uint64{project: 1})
		if collectsBeforeDeletion {
			require.Empty(t, c.collectActive())
		}
		deleteRepository(c, project)
		require.Empty(t, c.collectActive())

		c.unpinByID(fork, true)
		c.runSweeps(6 * time.Hour)

		if _, restoreErr = c.Node.Admin.Restore(t.Context(), "tester", project, repoadmin.RestoreOptions{}); restoreErr == nil {
			c.requireIntact(project)
		}
	})
	return restoreErr
}

// See journal/bug-old-release-unpins-other-fork.md.
func TestDeletionThatTakesALostPinIDStaysRestorable(t *testing.T) {
	knownbug.ExpectFailure(t, restoreSourceAfterUnpin(t, false), "is past its retention period$")
}

func TestCollectionAfterARestoreProtectsThePinOfALaterDeletion(t *testing.T) {
	require.NoError(t, restoreSourceAfterUnpin(t, true))
}
