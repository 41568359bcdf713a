package merge_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/objstore/storetest"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// The store restarts at the write of the batch's slot. The builder's requests for its pack then fail, so it cannot store that again.
func TestNoCallAcknowledgesABatchWhosePackARestartHasLost(t *testing.T) {
	newStore := exportBranches(t, newAgentHistory(2).createRepository(t))
	for name, test := range map[string]struct {
		// alterPack returns the content after the restart, or nil.
		alterPack   func(content []byte) []byte
		expectedErr error
	}{
		"intact":    {func(content []byte) []byte { return content }, nil},
		"absent":    {func([]byte) []byte { return nil }, repolog.ErrOutcomeUnknown},
		"zeroed":    {func(content []byte) []byte { return make([]byte, len(content)) }, repolog.ErrOutcomeUnknown},
		"truncated": {func(content []byte) []byte { return content[:20] }, repolog.ErrOutcomeUnknown},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				memory := newStore(t)
				store := storetest.NewRecorder(objstore.WithProfile(memory, objstore.GenericProfile), 10*time.Millisecond)
				var packKey atomic.Value
				var hasRestarted, hasFailedWaiter atomic.Bool
				builderStore := objstore.Intercept(store, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
					switch {
					case hasRestarted.Load() && request.Key == packKey.Load():
						return objstore.Response{}, objstore.ErrUnavailable
					case isRequestUpload(request): // The second request is stored meanwhile.
						defer time.Sleep(time.Second)
					case isPackUpload(request):
						packKey.Store(request.Key)
					case request.Kind == objstore.KindCreate && request.Key == keys.GetSlotKey(testRepository, 2) && !hasRestarted.Load():
						key := packKey.Load().(string)
						content, err := memory.Get(ctx, key, objstore.Range{})
						assert.NoError(t, err)
						assert.NoError(t, memory.Delete(ctx, key))
						if content = test.alterPack(content); content != nil {
							assert.NoError(t, memory.Put(ctx, key, objstore.NewBody(content)))
						}
						hasRestarted.Store(true)
						time.Sleep(200 * time.Millisecond)
						return objstore.Response{}, objstore.ErrTransient
					}
					return send(ctx)
				})
				waiterStore := objstore.Intercept(store, func(ctx context.Context, _ objstore.Request, send objstore.Sender) (objstore.Response, error) {
					if hasRestarted.Load() && !hasFailedWaiter.Swap(true) {
						return objstore.Response{}, objstore.ErrTransient
					}
					return send(ctx)
				})
				builder, waiter := maintenancetest.StartInstance(t, new(objstore.Retrier).Wrap(builderStore)), maintenancetest.StartInstance(t, new(objstore.Retrier).Wrap(waiterStore))
				var building sync.WaitGroup
				defer building.Wait()
				building.Go(func() { _, _ = squashBranch(t.Context(), builder, "0") })
				time.Sleep(500 * time.Millisecond)
				request := newRequest(waiter, repostate.BySquash, "1")
				request.ID = 1
				for _, copyName := range []string{"the waiting call", "its repetition"} {
					_, err := sendRequest(t.Context(), waiter, request)
					assert.ErrorIs(t, err, test.expectedErr, copyName)
				}
				resultByActor, batchCount := readOutcomes(t, memory)
				require.Len(t, resultByActor, 2)
				require.Equal(t, 1, batchCount)
			})
		})
	}
}
