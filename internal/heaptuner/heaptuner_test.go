package heaptuner

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestPercentFollowsTheLiveHeap(t *testing.T) {
	waitForPercent := func(matches func(percent uint64) bool) {
		require.Eventually(t, func() bool {
			runtime.GC()
			return matches(readMetric("/gc/gogc:percent"))
		}, time.Minute, time.Millisecond)
	}
	adjustAfterEachCollection(t.Context())
	live := make([]byte, 2*minHeadroom)
	waitForPercent(func(percent uint64) bool { return percent == defaultPercent })
	runtime.KeepAlive(live)
	waitForPercent(func(percent uint64) bool { return percent > defaultPercent })
	assert.InEpsilon(t, minHeadroom, readMetric("/gc/heap/goal:bytes"), 0.25)
}

func TestMemoryIsReleasedOncePerIdlePeriod(t *testing.T) {
	var detector idleDetector
	var allocated uint64
	var actual []bool
	for _, allocation := range []uint64{100 << 20, 50 << 20, 1000, 1000, 10 << 20, 1000} {
		allocated += allocation
		actual = append(actual, detector.shouldRelease(allocated, 0))
	}
	assert.Equal(t, []bool{false, false, true, false, false, true}, actual)
	assert.True(t, detector.shouldRelease(allocated, 50<<20), "a cache has expired")
}
