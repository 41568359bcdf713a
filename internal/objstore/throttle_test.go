package objstore_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/objstore"
)

const (
	throttledKey = "uploads/acme/app/1"
	readInterval = 40 * time.Millisecond
)

// startThrottledReads reads throttledKey for duration from a store that throttles one in
// period attempts, and then stops throttling. It returns a function that times one read.
func startThrottledReads(t *testing.T, duration time.Duration, period int) (measureRead func(key string) time.Duration) {
	attemptCount, endAt := 0, time.Now().Add(duration)
	store := objstore.WithThrottleDelay(objstore.Intercept(nil, func(context.Context, objstore.Request, objstore.Sender) (objstore.Response, error) {
		if attemptCount++; attemptCount%period == 0 && time.Now().Before(endAt) {
			return objstore.Response{}, objstore.ErrThrottled
		}
		return objstore.Response{}, nil
	}))
	measureRead = func(key string) time.Duration {
		startedAt := time.Now()
		_, _ = store.Get(t.Context(), key, objstore.Range{})
		return time.Since(startedAt)
	}
	for ; time.Now().Before(endAt); time.Sleep(readInterval) {
		measureRead(throttledKey)
	}
	return measureRead
}

func TestSustainedThrottlingDelaysOnlyItsPrefixUntilItEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		measureRead := startThrottledReads(t, time.Minute, 5)
		require.InDelta(t, 150, measureRead("uploads/acme/app/2/3").Milliseconds(), 20)
		require.Zero(t, measureRead("log/acme/app/1"))
		require.Zero(t, measureRead("uploads/acme/other/1"))
		time.Sleep(10 * time.Second)
		require.Zero(t, measureRead(throttledKey))
	})
}

func TestRareOrBriefThrottlingCausesNoDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		require.Zero(t, startThrottledReads(t, time.Minute, 50)(throttledKey))
		require.Zero(t, startThrottledReads(t, 500*time.Millisecond, 2)(throttledKey))
	})
}
