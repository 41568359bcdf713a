package objstore_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/knownbug"
	"github.com/veltrane/packlog/internal/objstore"
)

// latencyStore answers each request after latency, in nanoseconds.
type latencyStore struct {
	objstore.Store
	objstore.Monitor
	latency, requestCount atomic.Int64
}

func newLatencyStore(t *testing.T) *latencyStore {
	store := &latencyStore{}
	store.Store = store.Wrap(objstore.Intercept(nil, func(context.Context, objstore.Request, objstore.Sender) (objstore.Response, error) {
		store.requestCount.Add(1)
		time.Sleep(time.Duration(store.latency.Load()))
		return objstore.Response{}, objstore.ErrNotFound
	}))
	t.Cleanup(func() { time.Sleep(time.Minute) }) // Pings outlive their check.
	return store
}

// runChecks checks for duration, with the parameters of deploy/haproxy.cfg, and returns the failures.
func (s *latencyStore) runChecks(ctx context.Context, duration time.Duration) (err error) {
	for start := time.Now(); time.Since(start) < duration; time.Sleep(200 * time.Millisecond) {
		err = errors.Join(err, s.CheckReachability(ctx, 30*time.Second))
	}
	return err
}

func (s *latencyStore) runChecksDuringRequest(ctx context.Context) error {
	go func() { _, _ = s.Get(ctx, "key", objstore.Range{}) }()
	synctest.Wait()
	return s.runChecks(ctx, 7*time.Second)
}

func TestRequestToSlowStoreFailsNoCheck(t *testing.T) {
	for _, latency := range []time.Duration{550 * time.Millisecond, 700 * time.Millisecond, 950 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			store := newLatencyStore(t)
			store.latency.Store(int64(latency))
			_ = store.runChecks(t.Context(), 5*time.Second) // The first pings measure the latency.
			for range 20 {
				require.NoError(t, store.runChecksDuringRequest(t.Context()), "latency %s", latency)
			}

			store.latency.Store(0)
			require.NoError(t, store.runChecks(t.Context(), time.Minute))
			store.requestCount.Store(0)
			require.NoError(t, store.runChecks(t.Context(), time.Minute))
			assert.EqualValues(t, 2, store.requestCount.Load(), "pings in one minute after the recovery")
		})
	}
}

func TestFirstRequestAfterLatencyIncreaseFailsNoCheck(t *testing.T) {
	var violation error
	synctest.Test(t, func(t *testing.T) {
		store := newLatencyStore(t)
		require.NoError(t, store.runChecks(t.Context(), time.Second))
		store.latency.Store(int64(800 * time.Millisecond))
		violation = store.runChecksDuringRequest(t.Context())
	})
	knownbug.ExpectFailure(t, violation, `^(object store unavailable: no answer within 500ms\n?)+$`)
}
