package ingest_test

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/ingest"
)

func TestRevokedPushIsNotUploadedAgain(t *testing.T) {
	runWithStore(t, func(t *testing.T, store objstore.Store) {
		other, errRevoked := startInstance(t, store, ingest.Options{}), errors.New("token is revoked")
		var isRevoked atomic.Bool
		paused := startInstance(t, objstore.Intercept(store, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
			response, err := send(ctx)
			if request.Kind == objstore.KindPut && strings.HasPrefix(request.Key, keys.UploadsRoot) && !isRevoked.Swap(true) {
				assert.NoError(t, store.Delete(ctx, request.Key)) // No combiner adopts a collected upload.
				for range 64 {                                    // These close the upload's window.
					other.submitOperation(repostate.Operation{Fence: &repostate.Fence{}})
				}
			}
			return response, err
		}), ingest.Options{})
		snapshot := newSnapshot("content")
		request := newRequest(t, mainBranch, zeroID, snapshot[0].id, snapshot...)
		request.ConfirmAccess = func() error {
			if isRevoked.Load() {
				return errRevoked
			}
			return nil
		}
		_, err := paused.service.Push(t.Context(), paused.repo, request)
		require.ErrorIs(t, err, errRevoked)
	})
}
