package heaptuner

import (
	"context"
	"runtime"
	"runtime/debug"
)

const (
	// minHeadroom is the least allocation between two collections.
	minHeadroom = 64 << 20
	// maxLivePerHeadroom bounds the cost of sweeping, which follows the whole heap.
	maxLivePerHeadroom = 8
	// The runtime's heap goal is at least runtimeMinHeap at defaultPercent, and scales with the percentage.
	runtimeMinHeap = 4 << 20
	defaultPercent = 100
)

func adjustAfterEachCollection(ctx context.Context) {
	if ctx.Err() != nil {
		debug.SetGCPercent(defaultPercent)
		return
	}
	stackBytes := readMetric("/gc/scan/stack:bytes")
	debug.SetGCPercent(computePercent(readMetric("/gc/heap/live:bytes")+stackBytes, readMetric("/gc/scan/heap:bytes")+stackBytes))
	// The next collection frees this object. A pointer keeps it out of the tiny allocator.
	runtime.AddCleanup(new(*byte), adjustAfterEachCollection, ctx)
}

// computePercent returns the GOGC value for a heap of liveBytes, of which
// scannedBytes hold pointers. Marking costs time only for those, so only they
// need the default's headroom of 100%.
func computePercent(liveBytes, scannedBytes uint64) int {
	headroom := max(minHeadroom, min(scannedBytes, liveBytes), liveBytes/maxLivePerHeadroom)
	return int(100 * headroom / max(liveBytes, runtimeMinHeap))
}
