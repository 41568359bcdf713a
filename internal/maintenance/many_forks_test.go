package maintenance_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

func TestExhaustiveCollectionReadsTheForksConcurrently(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		const forkCount = 64
		for index := range forkCount {
			c.Fork(project, reponame.Name(fmt.Sprint("sibling/fork-", index)))
		}
		c.StartFork(project, "acme/orphan")
		collector := c.startInstance()
		start := time.Now()
		report := collector.RequireCollect(project, maintenance.Policy{Retention: maintenance.DefaultRetention, Exhaustive: true})
		require.Equal(t, 1, report.ReleasedPinCount)
		require.Less(t, time.Since(start), forkCount*maintenancetest.StoreLatency)
	})
}

func TestCollectionOfARenamedSourceReadsTheForksConcurrently(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		const forkCount = 128
		for index := range forkCount {
			c.Fork(project, reponame.Name(fmt.Sprint("sibling/fork-", index)))
		}
		c.StartFork(project, "acme/orphan")
		renameRepository(c, project, renamed)
		collector := c.startInstance()
		start := time.Now()
		report := collector.RequireCollect(project, zeroGrace)
		require.Equal(t, 1, report.ReleasedPinCount)
		require.Less(t, time.Since(start), forkCount*maintenancetest.StoreLatency)
	})
}
