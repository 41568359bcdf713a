package transfer_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/backup/transfer"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/parallel"
)

const uploadSize, uploadCount = 240 << 10, 600

// newSharedLink returns a store behind a link that its uploads share evenly. An attempt has the timeout of the S3 client.
func newSharedLink(bytesPerSecond int64) objstore.Store {
	const step = 100 * time.Millisecond
	var flowCount atomic.Int64
	return new(objstore.Retrier).Wrap(objstore.Intercept(objstore.NewMemory(), func(_ context.Context, request objstore.Request, _ objstore.Sender) (objstore.Response, error) {
		flowCount.Add(1)
		defer flowCount.Add(-1)
		deadline := time.Now().Add(time.Duration(5+request.Size>>16) * time.Second)
		for remainingSize := request.Size; remainingSize > 0; {
			if time.Now().After(deadline) {
				return objstore.Response{}, fmt.Errorf("%w: request timed out", objstore.ErrTransient)
			}
			time.Sleep(step / 2)
			remainingSize -= bytesPerSecond / int64(time.Second/step) / flowCount.Load()
			time.Sleep(step / 2)
		}
		return objstore.Response{}, nil
	}))
}

func uploadAll(ctx context.Context, store objstore.Store) error {
	content := make([]byte, uploadSize)
	return parallel.ForEach(ctx, parallel.NewPool(transfer.DefaultConcurrency), make([]int, uploadCount), func(ctx context.Context, _ int) error {
		return store.Put(ctx, "key", objstore.NewBody(content))
	})
}

func TestUploadsUseMostOfASlowLink(t *testing.T) {
	for _, bytesPerSecond := range []int64{125_000, 2_000_000, 6_000_000} {
		synctest.Test(t, func(t *testing.T) {
			require.ErrorIs(t, uploadAll(t.Context(), newSharedLink(bytesPerSecond)), objstore.ErrUnavailable, "without the limit")
			startedAt := time.Now()
			require.NoError(t, uploadAll(t.Context(), transfer.LimitUploads(newSharedLink(bytesPerSecond), transfer.DefaultConcurrency)))
			assert.Less(t, time.Since(startedAt), 2*time.Duration(uploadSize*uploadCount/bytesPerSecond)*time.Second, "%d bytes per second", bytesPerSecond)
		})
	}
}

func TestUploadsFailOnADeadLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startedAt := time.Now()
		require.ErrorIs(t, uploadAll(t.Context(), transfer.LimitUploads(newSharedLink(0), transfer.DefaultConcurrency)), objstore.ErrUnavailable)
		assert.Less(t, time.Since(startedAt), 2*time.Minute)
	})
}
