package objstore_test

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/objstore"
)

func TestRetrierRepeatsOnlyTransientErrors(t *testing.T) {
	for _, finalErr := range []error{nil, objstore.ErrNotFound, objstore.ErrExists, errors.New("access denied")} {
		synctest.Test(t, func(t *testing.T) {
			var retrier objstore.Retrier
			attemptCount := 0
			err := retrier.Run(t.Context(), func(context.Context) error {
				if attemptCount++; attemptCount <= 3 {
					return objstore.ErrTransient
				}
				return finalErr
			})
			assert.Equal(t, finalErr, err)
			assert.Equal(t, 4, attemptCount)
		})
	}
}

func TestRetrierBoundsWaitsAndLoadDuringAnOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callCount = 1000
		var retrier objstore.Retrier
		var attemptCount atomic.Int64
		var calls sync.WaitGroup
		start := time.Now()
		for range callCount {
			calls.Go(func() {
				err := retrier.Run(t.Context(), func(context.Context) error {
					attemptCount.Add(1)
					return objstore.ErrTransient
				})
				assert.ErrorIs(t, err, objstore.ErrUnavailable)
				assert.NotErrorIs(t, err, objstore.ErrTransient)
			})
		}
		calls.Wait()
		assert.LessOrEqual(t, time.Since(start), 11*time.Second)
		assert.LessOrEqual(t, attemptCount.Load(), int64(callCount+45))
		assert.NoError(t, retrier.Run(t.Context(), func(context.Context) error { return nil }))
	})
}

func TestRetrierCompletesWaitingCallsAfterAnOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var retrier objstore.Retrier
		var calls sync.WaitGroup
		outageEnd := time.Now().Add(5 * time.Second)
		for range 1000 {
			calls.Go(func() {
				assert.NoError(t, retrier.Run(t.Context(), func(context.Context) error {
					if time.Now().Before(outageEnd) {
						return objstore.ErrTransient
					}
					return nil
				}))
			})
		}
		calls.Wait()
		assert.Less(t, time.Since(outageEnd), 2*time.Second)
	})
}

func TestRetrierContinuesWhileTheStoreAnswersOtherCalls(t *testing.T) {
	for congestionTime, expectedErr := range map[time.Duration]error{40 * time.Second: nil, time.Hour: objstore.ErrUnavailable} {
		synctest.Test(t, func(t *testing.T) {
			var retrier objstore.Retrier
			start := time.Now()
			err := retrier.Run(t.Context(), func(ctx context.Context) error {
				require.NoError(t, retrier.Run(ctx, func(context.Context) error { return nil }))
				if time.Since(start) < congestionTime {
					return objstore.ErrTransient
				}
				return nil
			})
			require.ErrorIs(t, err, expectedErr)
			assert.LessOrEqual(t, time.Since(start), 61*time.Second)
		})
	}
}

func TestRetrierContinuesOnACongestedLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		congestionEnd := time.Now().Add(40 * time.Second)
		assert.NoError(t, new(objstore.Retrier).Run(t.Context(), func(context.Context) error {
			if time.Now().Before(congestionEnd) {
				return objstore.ErrCongested
			}
			return nil
		}))
	})
}

func TestRetrierRepeatsAnAttemptThatSpannedAPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var retrier objstore.Retrier
		pause := sync.OnceValue(func() time.Time {
			time.Sleep(2 * time.Minute)
			return time.Now()
		})
		assert.NoError(t, retrier.Run(t.Context(), func(context.Context) error {
			if pause().Equal(time.Now()) {
				return objstore.ErrTransient
			}
			return nil
		}))
	})
}

func TestRetrierStopsWhenCanceled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		err := new(objstore.Retrier).Run(ctx, func(context.Context) error { return objstore.ErrTransient })
		require.ErrorIs(t, err, context.DeadlineExceeded)
	})
}
