package maintenance_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
)

func TestDamagedPurgeRecordStandsForUnknownObjects(t *testing.T) {
	for _, isCollected := range []bool{false, true} {
		runOnCluster(t, func(t *testing.T, c *cluster) {
			c.forkRepository(project, fork)
			discardTopic(c)
			c.RequireCollect(project, purgePolicy)
			recordKeys := c.listKeys(keys.PurgesRoot)
			require.Len(t, recordKeys, 1)
			require.NoError(t, c.store.Put(t.Context(), recordKeys[0], objstore.NewBody(nil)))
			report, err := c.startInstance().Verify(project)
			require.NoError(t, err)
			assert.Len(t, report.Problems, 1)
			if isCollected {
				c.RequireCollect(project, namedCollectionPolicy)
				c.requireIntact(project)
			}

			assert.Equal(t, []string{"team/fork (unverified)"}, c.purge(project))
			assert.Empty(t, c.purge(project, topicCommit.BlobID))
			c.requireIntact(project)
		})
	}
}
