package objstore_test

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/objstore"
)

// newWriteFaultStore returns a monitored store whose writes below faultyPrefix fail with failure after delay, until hasRecovered is set.
func newWriteFaultStore(t *testing.T, faultyPrefix string, failure error, delay time.Duration, hasRecovered *atomic.Bool) *latencyStore {
	store := &latencyStore{}
	store.Store = store.Wrap(objstore.Intercept(objstore.NewMemory(), func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
		if request.Kind == objstore.KindPut || request.Kind == objstore.KindCreate {
			if store.requestCount.Add(1); !hasRecovered.Load() && strings.HasPrefix(request.Key, faultyPrefix) {
				time.Sleep(delay)
				return objstore.Response{}, failure
			}
		}
		return send(ctx)
	}))
	t.Cleanup(func() { time.Sleep(time.Minute) }) // Pings outlive their check.
	return store
}

func TestInstanceWhoseWritesFailIsUnhealthyUntilTheyRecover(t *testing.T) {
	for failure, delay := range map[error]time.Duration{objstore.ErrServerFailure: 0, objstore.ErrTransient: 5 * time.Second, errors.New("denied"): 0} {
		synctest.Test(t, func(t *testing.T) {
			var hasRecovered atomic.Bool
			store := newWriteFaultStore(t, "", failure, delay, &hasRecovered)
			require.ErrorIs(t, store.Create(t.Context(), "key", nil), failure)
			_ = store.runChecks(t.Context(), delay+3*time.Second)
			for range 100 {
				require.ErrorIs(t, store.runChecks(t.Context(), time.Millisecond), objstore.ErrUnavailable, failure)
			}

			hasRecovered.Store(true)
			_ = store.runChecks(t.Context(), time.Second)
			require.NoError(t, store.runChecks(t.Context(), time.Minute), "after %v", failure)
			page, err := store.List(t.Context(), objstore.ListQuery{})
			require.NoError(t, err)
			assert.Empty(t, page.Objects)
		})
	}
}

func TestCheckNamesDeniedWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := newWriteFaultStore(t, "", objstore.ErrDenied, 0, new(atomic.Bool))
		require.Error(t, store.Create(t.Context(), "key", nil))
		require.ErrorIs(t, store.runChecks(t.Context(), 3*time.Second), objstore.ErrDenied)
	})
}

func TestWriteFailureThatIsNotTheInstancesFailsNoCheck(t *testing.T) {
	for _, testCase := range []struct {
		faultyPrefix       string
		failure            error
		expectedWriteCount int64
	}{{"log/", objstore.ErrServerFailure, 2}, {"", objstore.ErrThrottled, 1}, {"", objstore.ErrConflict, 1}, {"", context.Canceled, 1}} {
		synctest.Test(t, func(t *testing.T) {
			store := newWriteFaultStore(t, testCase.faultyPrefix, testCase.failure, 0, new(atomic.Bool))
			require.Error(t, store.Create(t.Context(), "log/acme/app/1", nil))
			require.NoError(t, store.runChecks(t.Context(), time.Minute), "after %v", testCase.failure)
			assert.Equal(t, testCase.expectedWriteCount, store.requestCount.Load(), testCase.failure)
		})
	}
}

func TestWriteThatStoresNothingDoesNotHideFailingWrites(t *testing.T) {
	for _, refusal := range []error{objstore.ErrExists, objstore.ErrConflict} {
		synctest.Test(t, func(t *testing.T) {
			store := &latencyStore{}
			store.Store = store.Wrap(objstore.Intercept(objstore.NewMemory(), func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
				if request.Kind == objstore.KindCreate {
					return objstore.Response{}, refusal
				}
				if request.Kind == objstore.KindPut {
					return objstore.Response{}, objstore.ErrServerFailure
				}
				return send(ctx)
			}))
			var err error
			for range 20 {
				require.Error(t, store.Put(t.Context(), "upload", objstore.NewBody(nil)))
				require.ErrorIs(t, store.Create(t.Context(), "slot", nil), refusal)
				err = store.runChecks(t.Context(), time.Millisecond)
			}
			require.ErrorIs(t, err, objstore.ErrUnavailable, "beside %v", refusal)
		})
	}
}
