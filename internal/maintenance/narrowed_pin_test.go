package maintenance_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/repository/repostate"
)

func TestPinThatWasNarrowedTooEarlyIsReportedAndRecovered(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		c.forkRepository(project, fork)
		c.Submit(project, repostate.Operation{Unpin: &repostate.Unpin{PinIDs: []uint64{c.Sync(fork).Sources[0].PinID}, KeepsLFSPrefixes: true}})
		report, err := c.Verify(fork)
		require.NoError(t, err)
		require.Len(t, report.Problems, 1)
		assert.Equal(t, "pin", report.Problems[0].Kind)

		c.recoverBucket()
		deleteRepository(c, project)
		c.RequireCollect(project, purgePolicy)
		c.requireIntact(fork)
	})
}
