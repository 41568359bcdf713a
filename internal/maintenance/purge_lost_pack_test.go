package maintenance_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

func TestPurgeOfALostPackIsUnverifiedWhileAForkStoresObjects(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{0, maintenance.DefaultRetention + 24*time.Hour} {
		runOnCluster(t, func(t *testing.T, c *cluster) {
			c.forkRepository(project, fork)
			c.Push(fork, "topic", noCommit, topicCommit)
			require.NoError(t, c.store.Delete(t.Context(), c.Push(project, "topic", noCommit, topicCommit).Pack.Key))
			deleteRepository(c, project)
			c.runSweeps(delay)
			for range 2 {
				result, err := c.startInstance().Purge(t.Context(), project, nil, maintenance.Observer{})
				require.NoError(t, err)
				assert.Equal(t, []reponame.Name{fork}, result.UnverifiedRelatives, delay)
			}
		})
	}
}
