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
		detector, stopHeartbeats := StartDetector(ctx)
		cancel()
		time.Sleep(time.Minute)
		synctest.Wait()
		require.Zero(t, getRecentStart(detector))
		stopHeartbeats()
		pausedAt := time.Now()
		for _, delay := range []time.Duration{time.Minute, minPauseDuration, backlogDuration} {
			time.Sleep(delay)
			require.Equal(t, pausedAt, getRecentStart(detector))
		}
		time.Sleep(heartbeatInterval)
		require.Zero(t, getRecentStart(detector))
	})
}

func TestShorterSecondPauseExtendsTheFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		detector, stopHeartbeats := StartDetector(t.Context())
		stopHeartbeats()
		pausedAt := time.Now()
		for _, delay := range []time.Duration{time.Minute, backlogDuration + heartbeatInterval, heartbeatInterval} {
			time.Sleep(delay)
			require.Equal(t, pausedAt, getRecentStart(detector))
		}
	})
}

func getRecentStart(detector *Detector) time.Time {
	pausedAt, _ := detector.GetRecentInterval()
	return pausedAt
}
