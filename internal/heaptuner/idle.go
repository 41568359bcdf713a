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
	// Only a collection finds what an expired cache has dropped. One runs every
	// expiryCheckInterval during the first maxExpiryTime of an idle period.
	expiryCheckInterval = 15 * time.Second
	maxExpiryTime       = 3 * time.Minute
)

// releaseWhenIdle returns when ctx is canceled. The runtime alone would keep
// free memory up to the heap goal.
func releaseWhenIdle(ctx context.Context) {
	ticker := time.NewTicker(idleCheckInterval)
	defer ticker.Stop()
	var detector idleDetector
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			if detector.shouldRelease(readMetric("/gc/heap/allocs:bytes"), readMetric("/memory/classes/heap/free:bytes")) {
				releaseMemory()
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

// idleDetector finds the idle intervals in which memory can be returned.
type idleDetector struct {
	allocatedAtCheck, allocatedAtRelease uint64
	idleTime                             time.Duration
}

// shouldRelease takes the total allocation so far and the free resident heap, once per interval.
func (d *idleDetector) shouldRelease(allocated, free uint64) bool {
	isIdle := allocated-d.allocatedAtCheck < idleAllocation
	d.allocatedAtCheck = allocated
	if !isIdle {
		d.idleTime = 0
		return false
	}
	d.idleTime += idleCheckInterval
	isExpiryCheckDue := d.idleTime <= maxExpiryTime && d.idleTime%expiryCheckInterval == 0
	if !isExpiryCheckDue && allocated-d.allocatedAtRelease+free < releaseThreshold {
		return false
	}
	d.allocatedAtRelease = allocated
	return true
}
