package pause

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDetectorReportsOnlyARecentPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		ctx, stopHeartbeats := StartDetector(ctx)
		cancel()
		time.Sleep(time.Minute)
		synctest.Wait()
		require.Zero(t, GetRecentStart(ctx))
		stopHeartbeats()
		pausedAt := time.Now()
		for _, delay := range []time.Duration{time.Minute, minPauseDuration, backlogDuration} {
			time.Sleep(delay)
			require.Equal(t, pausedAt, GetRecentStart(ctx))
		}
		time.Sleep(heartbeatInterval)
		require.Zero(t, GetRecentStart(ctx))
	})
}

func TestShorterSecondPauseExtendsTheFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stopHeartbeats := StartDetector(t.Context())
		stopHeartbeats()
		pausedAt := time.Now()
		for _, delay := range []time.Duration{time.Minute, backlogDuration + heartbeatInterval, heartbeatInterval} {
			time.Sleep(delay)
			require.Equal(t, pausedAt, GetRecentStart(ctx))
		}
	})
}
