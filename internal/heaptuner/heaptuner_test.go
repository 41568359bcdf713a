package heaptuner

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestHeadroomFollowsThePartOfTheHeapWithPointers(t *testing.T) {
	const liveBytes = 4 * minHeadroom
	waitForGoal := func(expected float64) {
		require.EventuallyWithT(t, func(attempt *assert.CollectT) {
			runtime.GC()
			assert.InDelta(attempt, expected, readMetric("/gc/heap/goal:bytes"), minHeadroom/4)
		}, time.Minute, time.Millisecond)
	}
	adjustAfterEachCollection(t.Context())
	pointers := make([]*byte, liveBytes/8)
	waitForGoal(2 * liveBytes)
	runtime.KeepAlive(pointers)
	data := make([]byte, liveBytes)
	waitForGoal(liveBytes + minHeadroom)
	runtime.KeepAlive(data)
	waitForGoal(minHeadroom)
}

func TestMemoryIsReleasedWhenIdleUntilTheCachesHaveExpired(t *testing.T) {
	const allocated = 100 << 20
	var detector idleDetector
	assert.False(t, detector.shouldRelease(allocated, 0), "the process is busy")
	var releaseTimes []time.Duration
	for idleTime := idleCheckInterval; idleTime < time.Hour; idleTime += idleCheckInterval {
		if detector.shouldRelease(allocated, 0) {
			releaseTimes = append(releaseTimes, idleTime)
		}
	}
	require.Len(t, releaseTimes, int(1+maxExpiryTime/expiryCheckInterval))
	assert.Equal(t, idleCheckInterval, releaseTimes[0])
	assert.Equal(t, maxExpiryTime, releaseTimes[len(releaseTimes)-1])
	assert.True(t, detector.shouldRelease(allocated, 50<<20), "the runtime's periodic collection has freed memory")
}

func TestReleaseKeepsTheProcessorCount(t *testing.T) {
	expected := runtime.GOMAXPROCS(0)
	t.Setenv("GOMAXPROCS", "3")
	runtime.GOMAXPROCS(3)
	releaseMemory()
	assert.Equal(t, 3, runtime.GOMAXPROCS(expected))
}
