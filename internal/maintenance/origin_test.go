package maintenance_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/maintenance/recovery"
	"github.com/veltrane/packlog/internal/node"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
)

const testLocation = "s3://bucket/git"

func startInstanceAtLocation(t *testing.T, store objstore.Store) *maintenancetest.Instance {
	var options node.Options
	options.Maintenance.Location = testLocation
	return maintenancetest.StartInstanceWithOptions(t, store, options)
}

// copyEveryKey returns a bucket with new modification times, as rclone leaves it.
func (c *cluster) copyEveryKey() objstore.Store {
	copied := objstore.NewMemory()
	for key, content := range c.readBucket() {
		require.NoError(c.t, copied.Create(c.t.Context(), key, content))
	}
	return copied
}

// markAsReplica returns the bucket with the same modification times, and marks each key as a replica until it is written again.
func (c *cluster) markAsReplica() objstore.Store {
	var isLocal sync.Map
	return objstore.Intercept(c.store, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
		response, err := send(ctx)
		if err == nil && (request.Kind == objstore.KindCreate || request.Kind == objstore.KindPut) {
			isLocal.Store(request.Key, true)
		} else if _, isWritten := isLocal.Load(request.Key); request.Kind == objstore.KindGet && !isWritten {
			objstore.ReportReplica(ctx)
		}
		return response, err
	})
}

func TestCopyUnderTheNameOfItsOriginalIsCollectedOnlyAfterItsRecovery(t *testing.T) {
	t.Parallel()
	for tool, copyBucket := range map[string]func(*cluster) objstore.Store{"rclone": (*cluster).copyEveryKey, "replication": (*cluster).markAsReplica} {
		t.Run(tool, func(t *testing.T) {
			runOnCluster(t, func(t *testing.T, c *cluster) {
				require.NoError(t, startInstanceAtLocation(t, c.store).RecordLocation(t.Context()))
				c.Push(project, "topic", noCommit, topicCommit)
				c.forkWithoutReplicatedPin(project, fork)
				time.Sleep(time.Minute)
				copied := copyBucket(c)
				server := startInstanceAtLocation(t, copied)
				require.ErrorIs(t, server.RecordLocation(t.Context()), maintenance.ErrNeedsRecovery)
				_, err := server.TryCollect(t.Context(), project, zeroGrace)
				require.ErrorIs(t, err, maintenance.ErrNeedsRecovery)

				maintenancetest.RequireRecover(t, copied, recovery.Options{Location: testLocation})
				startInstanceAtLocation(t, copied).RequireCollect(project, zeroGrace)
				maintenancetest.RequireIntact(t, copied, fork)
			})
		})
	}
}

func TestOriginalBucketIsCollectedWhateverAStartHasLeftOfItsOrigin(t *testing.T) {
	t.Parallel()
	for _, lostPrefix := range []string{keys.OriginKey, keys.OriginKey + "~", keys.LocationRoot} {
		runOnCluster(t, func(t *testing.T, c *cluster) {
			c.Push(project, "topic", noCommit, topicCommit)
			server := startInstanceAtLocation(t, c.store)
			for range 3 {
				require.NoError(t, server.RecordLocation(t.Context()))
				require.Len(t, c.listKeys(keys.LocationRoot), 3)
				time.Sleep(time.Hour)
				server.RequireCollect(project, zeroGrace)
				require.NoError(t, c.store.Delete(t.Context(), c.listKeys(lostPrefix)...))
				server.RequireCollect(project, zeroGrace)
			}
		})
	}
}
