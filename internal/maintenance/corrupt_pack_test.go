package maintenance_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/node"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/odb"
)

func TestCollectionDropsAPackWhoseReadsTheStoreFails(t *testing.T) {
	for _, detectsCorruption := range []bool{false, true} {
		runOnCluster(t, func(t *testing.T, c *cluster) {
			corruptKey := c.Push(project, "topic", noCommit, topicCommit).Pack.Key
			c.Push(project, "topic", topicCommit, noCommit)
			c.Push(project, "topic", noCommit, topicCommit)
			store := new(objstore.Retrier).Wrap(objstore.Intercept(c.store, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
				response, err := send(ctx)
				if err == nil && request.Kind == objstore.KindGet && request.Key == corruptKey {
					return objstore.Response{}, objstore.ErrServerFailure
				}
				return response, err
			}))
			collector := maintenancetest.StartInstanceWithOptions(t, store, node.Options{Objects: odb.CacheOptions{DetectsCorruption: detectsCorruption}})

			_, err := collector.TryCollect(t.Context(), project, maintenance.Policy{Grace: maintenance.DefaultGrace, Exhaustive: true})

			assert.Equal(t, detectsCorruption, err == nil, "error: %v", err)
			assert.Equal(t, !detectsCorruption, c.Sync(project).GetProtectedKeys()[corruptKey])
			c.requireIntact(project)
		})
	}
}
