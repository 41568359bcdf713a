package maintenance_test

import (
	"context"
	"crypto/sha256"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/frame"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

func TestUnpinnedPackOutlivesAnyFormOfItsRecord(t *testing.T) {
	t.Parallel()
	for _, expected := range []error{nil, repostate.ErrDamaged, repostate.ErrUnknownVersion} {
		runOnCluster(t, func(t *testing.T, c *cluster) {
			packKey := c.Sync(project).Packs[0].Key
			deleteRepository(c, project)
			c.Push(project, "main", noCommit, leakCommit)
			time.Sleep(2 * maintenance.DefaultRetention)
			c.RequireCollect(project, defaultPolicy)
			recordKeys := c.listKeys(keys.GetDerivedKey(project, keys.UnpinnedPacks, ""))
			require.Len(t, recordKeys, 1)
			require.NoError(t, c.store.Delete(t.Context(), recordKeys...))
			key, content := recordKeys[0], map[error][]byte{nil: []byte(keys.GetIdentity(packKey) + "\n"), repostate.ErrUnknownVersion: frame.Encode("PLUP", 99, nil)}[expected]
			if expected == nil {
				key = keys.GetDerivedKey(project, keys.UnpinnedPacks, fmt.Sprintf("%x", sha256.Sum256(content)))
			}
			require.NoError(t, c.store.Put(t.Context(), key, objstore.NewBody(content)))
			_, err := c.TryCollect(t.Context(), project, defaultPolicy)
			require.Contains(t, c.listKeys(""), packKey)
			require.ErrorIs(t, err, expected)
			time.Sleep(2 * maintenance.DefaultGrace)
			c.RequireCollect(project, defaultPolicy)
			require.NotContains(t, c.listKeys(""), packKey)
		})
	}
}

func TestUnreadableUploadRecordFailsOnlyAPurge(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		instance := maintenancetest.StartInstance(t, objstore.Intercept(c.store, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
			if request.Kind == objstore.KindAbort {
				return objstore.Response{}, objstore.ErrUnreadableUploadRecord
			}
			return send(ctx)
		}))
		_, err := instance.CollectActive(t.Context(), defaultPolicy, maintenance.Observer{})
		require.NoError(t, err)
		_, err = instance.Purge(t.Context(), project, nil, maintenance.Observer{})
		require.ErrorIs(t, err, objstore.ErrUnreadableUploadRecord)
	})
}
