// Package heaptuner adapts Go's garbage collector to a server that is idle most
// of the time and must be fast in a burst. See journal/server-runtime.md.
package heaptuner

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	// minHeadroom is the least allocation between two collections.
	minHeadroom = 64 << 20
	// The runtime's heap goal is at least runtimeMinHeap at defaultPercent, and scales with the percentage.
	runtimeMinHeap = 4 << 20
	defaultPercent = 100

	idleCheckInterval = 5 * time.Second
	// idleAllocation is the most that health checks and scrapes allocate in one interval.
	idleAllocation = 1 << 20
	// releaseThreshold is the possible gain from which an idle process returns memory.
	releaseThreshold = 2 << 20
)

// Run tunes the collector until ctx is canceled. It does nothing if the
// variable GOGC is set. GOMEMLIMIT applies in either case.
func Run(ctx context.Context) {
	if os.Getenv("GOGC") != "" {
		return
	}
	adjustAfterEachCollection(ctx)
	ticker := time.NewTicker(idleCheckInterval)
	defer ticker.Stop()
	var detector idleDetector
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			if detector.shouldRelease(readMetric("/gc/heap/allocs:bytes"), readMetric("/memory/classes/heap/free:bytes")) {
				// A sync.Pool keeps its buffers through one collection.
				runtime.GC()
				debug.FreeOSMemory()
			}
		}
	}
}

func adjustAfterEachCollection(ctx context.Context) {
	if ctx.Err() != nil {
		debug.SetGCPercent(defaultPercent)
		return
	}
	debug.SetGCPercent(computePercent(readMetric("/gc/heap/live:bytes") + readMetric("/gc/scan/stack:bytes")))
	// The next collection frees this object. A pointer keeps it out of the tiny allocator.
	runtime.AddCleanup(new(*byte), adjustAfterEachCollection, ctx)
}

// computePercent returns the GOGC value that leaves minHeadroom above a small
// heap, and the default for a large one.
func computePercent(liveBytes uint64) int {
	return max(defaultPercent, int(100*minHeadroom/max(liveBytes, runtimeMinHeap)))
}

// idleDetector finds the idle intervals in which memory can be returned. The
// runtime alone would keep free memory up to the heap goal.
type idleDetector struct {
	allocatedAtCheck, allocatedAtRelease uint64
}

// shouldRelease takes the total allocation so far and the free resident heap,
// once per interval. The latter grows without any allocation when caches expire.
func (d *idleDetector) shouldRelease(allocated, free uint64) bool {
	isIdle := allocated-d.allocatedAtCheck < idleAllocation
	d.allocatedAtCheck = allocated
	if !isIdle || allocated-d.allocatedAtRelease+free < releaseThreshold {
		return false
	}
	d.allocatedAtRelease = allocated
	return true
}

func readMetric(name string) uint64 {
	samples := []metrics.Sample{{Name: name}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()
}
