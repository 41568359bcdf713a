package maintenance_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/knownbug"
	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

func TestPromotionOfAForkDuringABackupDoesNotPreventItsExpiry(t *testing.T) {
	const source = "team/source"
	var violation error
	runOnCluster(t, func(t *testing.T, c *cluster) {
		c.Push(source, "main", noCommit, baseCommit)
		c.Push(source, "topic", noCommit, topicCommit)
		c.forkRepository(source, fork)
		deleteRepository(c, source)
		renameRepository(c, fork, source)
		c.truncateLogs(map[reponame.Name]uint64{source: 0})
		require.Empty(t, c.collectActive())
		c.runSweeps(4 * time.Hour)
		require.True(t, c.HasObject(source, topicCommit.ID))
		c.requireIntact(source)

		deleteRepository(c, source)
		time.Sleep(maintenance.DefaultRetention)
		c.runSweeps(24 * time.Hour)
		if packKeys := c.listPacksWithSecret(); len(packKeys) > 0 {
			violation = fmt.Errorf("packs of the expired repository remain: %v", packKeys)
		}
	})
	knownbug.ExpectFailure(t, violation, "packs of the expired repository remain")
}
