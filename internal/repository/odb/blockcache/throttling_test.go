package blockcache

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/admission"
)

func TestThrottledRepositoryDoesNotDelayTheReadAheadOfAnother(t *testing.T) {
	const chunkCount, throttledKey = 8, "packs/acme/throttled/1.pack"
	runWithFile(t, chunkCount*ChunkSize, Options{MemoryBytes: 1 << 30}, func(t *testing.T, f *fixture) {
		f.cache.store = new(objstore.Retrier).Wrap(objstore.NewLimiter().Wrap(objstore.Intercept(f.recorder,
			func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
				if request.Key == "key" {
					return send(ctx)
				}
				time.Sleep(latency)
				return objstore.Response{}, objstore.ErrThrottled
			})))
		defer time.Sleep(2 * loadTimeout) // The loads outlive their readers.
		ctx := admission.WithPriority(t.Context(), admission.Low)
		startLoads := func(key string) {
			file := f.cache.NewReader(nil).OpenFile(key, f.checksums)
			StartLoads(ctx, file.GetSpan(0, file.size))
		}
		for index := range 2 * maxBulkLoadsInFlight / chunkCount {
			startLoads(throttledKey + string(rune('a'+index)))
		}
		time.Sleep(2 * slowLoadTime)

		startLoads("key")
		time.Sleep(3 * latency)
		require.Zero(t, f.requireRead(0, int64(len(f.data))), "requests after the read-ahead")
	})
}
