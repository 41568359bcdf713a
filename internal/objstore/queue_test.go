package objstore_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/veltrane/packlog/internal/objstore"
)

func TestQueueDelaysOnlyTheThrottledRepository(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const latency, requestCount = 50 * time.Millisecond, 40
		store := new(objstore.Retrier).Wrap(objstore.NewLimiter().Wrap(objstore.Intercept(nil, func(_ context.Context, request objstore.Request, _ objstore.Sender) (objstore.Response, error) {
			time.Sleep(latency)
			if strings.HasPrefix(request.Key, "uploads/acme/hot") {
				return objstore.Response{}, objstore.ErrThrottled
			}
			return objstore.Response{}, nil
		})))
		var queue objstore.Queue
		putInTurn := func(key string) error {
			ctx, leave, err := queue.Enter(t.Context(), key, 1)
			defer leave()
			if err != nil {
				return err
			}
			return store.Put(ctx, key, objstore.NewBody([]byte{0}))
		}
		var throttled, others sync.WaitGroup
		defer throttled.Wait()
		for index := range requestCount { // The shards of one repository are not several repositories.
			throttled.Go(func() { assert.Error(t, putInTurn(fmt.Sprintf("uploads/acme/hot~%d/key", index%4))) })
		}
		time.Sleep(time.Second)
		startedAt := time.Now()
		for range requestCount {
			others.Go(func() { assert.NoError(t, putInTurn("uploads/other/app/key")) })
		}
		others.Wait()
		assert.Equal(t, latency, time.Since(startedAt))
	})
}
