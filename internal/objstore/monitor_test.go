package objstore_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/objstore"
)

// monitoredStore answers each request with status, except the next droppedCount.
type monitoredStore struct {
	objstore.Store
	objstore.Monitor
	requestCount, droppedCount atomic.Int64
}

func newMonitoredStore(t *testing.T, status error) *monitoredStore {
	store := &monitoredStore{}
	store.Store = store.Wrap(objstore.Intercept(nil, func(ctx context.Context, _ objstore.Request, _ objstore.Sender) (objstore.Response, error) {
		store.requestCount.Add(1)
		if remainingCount := store.droppedCount.Add(-1); remainingCount >= 0 {
			<-ctx.Done()
			return objstore.Response{}, ctx.Err()
		}
		return objstore.Response{}, status
	}))
	t.Cleanup(func() { time.Sleep(time.Minute) }) // Pings outlive their check.
	return store
}

func TestMonitorOfAnIdleStoreSendsOneRequestPerMaxAge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := newMonitoredStore(t, objstore.ErrNotFound)
		for range 600 {
			require.NoError(t, store.CheckReachability(t.Context(), 20*time.Second))
			time.Sleep(100 * time.Millisecond)
		}
		time.Sleep(time.Hour)
		assert.EqualValues(t, 3, store.requestCount.Load())
	})
}

func TestUnansweredRequestOverridesMaxAge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := newMonitoredStore(t, objstore.ErrNotFound)
		require.NoError(t, store.CheckReachability(t.Context(), time.Hour))
		time.Sleep(time.Second)
		store.droppedCount.Store(1000)
		go func() { _, _ = store.Get(t.Context(), "key", objstore.Range{}) }()
		synctest.Wait()
		start := time.Now()
		require.ErrorIs(t, store.CheckReachability(t.Context(), time.Hour), objstore.ErrUnavailable)
		assert.Equal(t, objstore.SilenceTimeout, time.Since(start))

		store.droppedCount.Store(2)
		require.NoError(t, store.CheckReachability(t.Context(), time.Hour))
	})
}

func TestThrottlingIsAnAnswerAndAFailureIsNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		require.NoError(t, newMonitoredStore(t, objstore.ErrThrottled).CheckReachability(t.Context(), time.Hour))
		require.Error(t, newMonitoredStore(t, objstore.ErrTransient).CheckReachability(t.Context(), time.Hour))
	})
}
