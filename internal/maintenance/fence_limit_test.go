package maintenance_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/logwriter"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

func TestOrphanPinPastTheEndOfItsHoldersLogNeedsRecovery(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		const holderSlot = 700
		c.Submit(project, repostate.Operation{AddPin: &repostate.AddPin{Holder: fork, HolderSlot: holderSlot}})
		time.Sleep(2 * time.Hour)
		_, err := c.TryCollect(t.Context(), project, defaultPolicy)
		require.ErrorIs(t, err, maintenance.ErrNeedsRecovery)
		require.Less(t, c.Sync(fork).Slot, uint64(holderSlot))
		require.NotEmpty(t, c.Sync(project).Pins)
		c.recoverBucket()
		c.runSweeps(12 * time.Hour)
		require.Empty(t, c.Sync(project).Pins)
		require.Greater(t, c.Sync(fork).ValidationFloor, uint64(holderSlot))
	})
}

func TestUploadWithALongWindowStaysUntilThatHasClosed(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		validatedAt := c.Push(project, "topic", noCommit, topicCommit).Slot
		windows, resumed := make(chan keys.Upload), make(chan struct{})
		logs := repolog.NewClient(objstore.Intercept(c.store, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
			response, err := send(ctx)
			if upload, isUpload := keys.ParseUploadKey(request.Key); isUpload && request.Kind == objstore.KindPut && upload.Expiry-upload.Base < 512 {
				windows <- upload
				<-resumed
			}
			return response, err
		}), repolog.Options{Strategy: logwriter.Group})
		defer logs.Close()
		deletion := startTask(t, func(ctx context.Context) {
			_, err := logs.Open(project).Submit(ctx, repostate.Operation{ValidatedAt: validatedAt, Delete: &repostate.Delete{}}, nil)
			assert.NoError(t, err)
		})
		upload := <-windows
		for ; upload.Expiry-upload.Base < 256; upload = <-windows { // Each expiry doubles the window.
			c.runSweeps(4 * time.Hour)
			resumed <- struct{}{}
		}
		c.runSweeps(6 * time.Hour)
		assert.GreaterOrEqual(t, c.Sync(project).Slot, upload.Expiry)
		assert.Empty(t, c.listKeys(keys.UploadsRoot))
		close(resumed)
		<-deletion.done
	})
}
