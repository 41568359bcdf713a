package logwriter

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWakeupsGrowWithTheLogarithmOfAStall(t *testing.T) {
	const probeInterval, stallDuration, maxWakeupCount = 12 * time.Millisecond, 30 * 24 * time.Hour, 4000
	synctest.Test(t, func(t *testing.T) {
		queue, stalledAt := newEventQueue(), time.Now()
		measureWait := func() time.Duration {
			startedAt := time.Now()
			queue.waitUntil(t.Context(), startedAt.Add(probeInterval), nil)
			return time.Since(startedAt)
		}
		for range idleTimeDivisor + 1 {
			require.Equal(t, probeInterval, measureWait())
		}
		for wakeupCount := 0; time.Since(stalledAt) < stallDuration; wakeupCount++ {
			require.Greater(t, measureWait(), probeInterval)
			require.Less(t, wakeupCount, maxWakeupCount)
		}

		queue.endWait()
		require.Zero(t, measureWait())
		require.Equal(t, probeInterval, measureWait(), "the first wait after the stall")
	})
}

func TestWaitAfterAnIdlePeriodEndsAtItsDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := newEventQueue()
		queue.waitUntil(t.Context(), time.Now().Add(time.Millisecond), nil)
		time.Sleep(time.Hour)
		queue.endWait()
		queue.runPending()

		deadline := time.Now().Add(time.Millisecond)
		queue.waitUntil(t.Context(), deadline, nil)
		require.Equal(t, deadline, time.Now())
	})
}
