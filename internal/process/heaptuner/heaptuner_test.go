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

func TestMemoryIsReleasedWhenIdleAndAfterEachExpiry(t *testing.T) {
	var detector idleDetector
	for _, interval := range []struct {
		description string
		usage       usage
		expected    bool
	}{
		{"busy", usage{allocated: 100 << 20, retained: 8000}, false},
		{"first idle interval", usage{allocated: 100 << 20, retained: 8000}, true},
		{"health check", usage{allocated: 100<<20 + 1000, retained: 8000}, false},
		{"a few entries have expired", usage{allocated: 100<<20 + 1000, retained: 7400}, false},
		{"more have expired", usage{allocated: 100<<20 + 1000, retained: 6800}, true},
		{"expiry while busy", usage{allocated: 101<<20 + 1000, retained: 100}, false},
		{"idle again", usage{allocated: 101<<20 + 1000, retained: 100}, true},
		{"nothing has changed", usage{allocated: 101<<20 + 1000, retained: 100}, false},
		{"a periodic collection has freed memory", usage{allocated: 101<<20 + 1000, free: 50 << 20, retained: 100}, true},
	} {
		assert.Equal(t, interval.expected, detector.shouldRelease(interval.usage), interval.description)
	}
}

func TestReleaseKeepsTheProcessorCount(t *testing.T) {
	expected := runtime.GOMAXPROCS(0)
	t.Setenv("GOMAXPROCS", "3")
	runtime.GOMAXPROCS(3)
	releaseMemory()
	assert.Equal(t, 3, runtime.GOMAXPROCS(expected))
}

func TestHeadroomExceedsTheScannedBytesOnlyBelowHalfOfTheMemoryLimit(t *testing.T) {
	const liveBytes, scannedBytes = 1000 << 20, 200 << 20
	for memoryLimit, expectedPercent := range map[uint64]int{1000 << 20: 20, 2400 << 20: 20, 3000 << 20: 50, 3600 << 20: 80, 1 << 62: 80} {
		assert.Equal(t, expectedPercent, computePercent(liveBytes, scannedBytes, memoryLimit), "memoryLimit %d", memoryLimit)
	}
}
