package heaptuner

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"time"
)

const (
	idleCheckInterval = 5 * time.Second
	// idleAllocation is the most that health checks and scrapes allocate in one interval.
	idleAllocation = 1 << 20
	// releaseThreshold is the possible gain from which an idle process returns memory.
	releaseThreshold = 2 << 20
	// maxUnpooledAllocation covers the start and the health checks, which leave too little in pools for a second collection.
	maxUnpooledAllocation = 6 << 20
	// expiredShare is the reciprocal of the share of the retained bytes whose expiry causes a release.
	expiredShare = 8
	// bytesPerGoroutine approximates the stack and the buffers of an idle connection.
	bytesPerGoroutine = 16 << 10
)

// releaseWhenIdle returns when ctx is canceled. The runtime alone would keep
// free memory up to the heap goal.
func releaseWhenIdle(ctx context.Context, getCachedBytes func() int64) {
	ticker := time.NewTicker(idleCheckInterval)
	defer ticker.Stop()
	var detector idleDetector
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			allocatedBefore, retainedBefore := detector.allocatedAtRelease, detector.maxRetainedSinceRelease
			if detector.shouldRelease(usage{
				allocated: readMetric("/gc/heap/allocs:bytes"),
				free:      readMetric("/memory/classes/heap/free:bytes"),
				retained:  getCachedBytes() + int64(runtime.NumGoroutine())*bytesPerGoroutine,
			}) {
				if allocated := detector.allocatedAtRelease - allocatedBefore; allocated < maxUnpooledAllocation && retainedBefore < releaseThreshold {
					debug.FreeOSMemory()
				} else {
					releaseMemory()
				}
			}
		}
	}
}

func releaseMemory() {
	flushProcessorCaches()
	runtime.GC() // A sync.Pool keeps its buffers through one collection.
	debug.FreeOSMemory()
}

// flushProcessorCaches lets the next collection free the stacks of ended
// goroutines, up to 64 of which each processor keeps until it is destroyed.
func flushProcessorCaches() {
	processorCount := runtime.GOMAXPROCS(1)
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.SetDefaultGOMAXPROCS() // Unlike a number, the default follows the container's CPU limit.
	} else {
		runtime.GOMAXPROCS(processorCount)
	}
}

// usage is a sample of the process's memory, in bytes.
type usage struct {
	// allocated is the total allocation so far, and free the resident heap that holds no object.
	allocated, free uint64
	// retained is held by caches and connections. It shrinks without any allocation when they expire.
	retained int64
}

// idleDetector finds the idle intervals in which memory can be returned.
type idleDetector struct {
	allocatedAtCheck, allocatedAtRelease uint64
	maxRetainedSinceRelease              int64
}

// shouldRelease is called once per interval.
func (d *idleDetector) shouldRelease(current usage) bool {
	isIdle := current.allocated-d.allocatedAtCheck < idleAllocation
	d.allocatedAtCheck = current.allocated
	d.maxRetainedSinceRelease = max(d.maxRetainedSinceRelease, current.retained)
	hasGarbage := current.allocated-d.allocatedAtRelease+current.free >= releaseThreshold
	hasExpired := d.maxRetainedSinceRelease-current.retained > d.maxRetainedSinceRelease/expiredShare
	if !isIdle || !hasGarbage && !hasExpired {
		return false
	}
	d.allocatedAtRelease, d.maxRetainedSinceRelease = current.allocated, current.retained
	return true
}
