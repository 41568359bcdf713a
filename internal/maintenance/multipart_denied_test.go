package maintenance_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
)

func TestDeniedMultipartCleanupFailsOnlyTheEndOfAPurge(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		c.Push(project, "topic", noCommit, topicCommit)
		c.forkRepository(project, fork)
		c.Push(project, "topic", topicCommit, noCommit)
		instance := maintenancetest.StartInstance(t, objstore.Intercept(c.store, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
			if request.Kind == objstore.KindAbort {
				return objstore.Response{}, objstore.ErrMultipartCleanupDenied
			}
			return send(ctx)
		}))
		_, err := instance.CollectActive(t.Context(), defaultPolicy, maintenance.Observer{})
		require.NoError(t, err)
		instance.RequireCollect(project, defaultPolicy)

		result, err := instance.Purge(t.Context(), project, nil, maintenance.Observer{})
		require.NoError(t, err)
		require.Len(t, result.Holders, 1)

		c.Push(fork, "topic", topicCommit, noCommit)
		c.purge(fork)
		_, err = instance.Purge(t.Context(), project, nil, maintenance.Observer{})
		require.ErrorIs(t, err, objstore.ErrMultipartCleanupDenied)
		require.Empty(t, c.listPacksWithSecret())
		require.NotEmpty(t, c.listKeys(keys.GetPrefix(keys.PurgesRoot, project)))
	})
}
