package maintenance_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
)

func TestDamagedPurgeRecordStandsForUnknownObjects(t *testing.T) {
	t.Parallel()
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

func TestUnreadablePurgeRecordIsKept(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		c.forkRepository(project, fork)
		discardTopic(c)
		c.RequireCollect(project, purgePolicy)
		expected := c.listKeys(keys.PurgesRoot)
		store := new(objstore.Retrier).Wrap(objstore.Intercept(c.store, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
			if request.Kind == objstore.KindGet && request.Key == expected[0] {
				return objstore.Response{}, objstore.ErrServerFailure
			}
			return send(ctx)
		}))

		result, err := maintenancetest.StartInstance(t, store).Purge(t.Context(), project, nil, maintenance.Observer{})

		require.NoError(t, err)
		assert.NotEmpty(t, result.UnverifiedRelatives)
		assert.Equal(t, expected, c.listKeys(keys.PurgesRoot))
		assert.Empty(t, c.purge(project))
	})
}
