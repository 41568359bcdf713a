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
	// headroomPerScannedByte applies while the heap goal stays below half of the memory limit.
	headroomPerScannedByte = 4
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
	liveBytes, scannedBytes := readMetric("/gc/heap/live:bytes")+stackBytes, readMetric("/gc/scan/heap:bytes")+stackBytes
	debug.SetGCPercent(computePercent(liveBytes, scannedBytes, readMetric("/gc/gomemlimit:bytes")))
	// The next collection frees this object. A pointer keeps it out of the tiny allocator.
	runtime.AddCleanup(new(*byte), adjustAfterEachCollection, ctx)
}

// computePercent returns the GOGC value for a heap of liveBytes, of which
// scannedBytes hold pointers. Marking costs time only for those, so the headroom
// follows them, up to the default of 100%.
func computePercent(liveBytes, scannedBytes, memoryLimit uint64) int {
	spareBytes := max(memoryLimit/2, liveBytes) - liveBytes
	markingHeadroom := max(scannedBytes, min(headroomPerScannedByte*scannedBytes, spareBytes))
	headroom := max(minHeadroom, min(markingHeadroom, liveBytes), liveBytes/maxLivePerHeadroom)
	return int(100 * headroom / max(liveBytes, runtimeMinHeap))
}
