// Package heaptuner adapts Go's garbage collector to a server that is idle most
// of the time, must be fast in a burst, and holds large caches of pointer-free
// data. See journal/server-runtime.md.
package heaptuner

import (
	"context"
	"os"
	"runtime/metrics"
)

// Run tunes the collector until ctx is canceled. It does nothing if the
// variable GOGC is set. GOMEMLIMIT applies in either case. getCachedBytes returns
// the size of the process's caches.
func Run(ctx context.Context, getCachedBytes func() int64) {
	if os.Getenv("GOGC") != "" {
		return
	}
	adjustAfterEachCollection(ctx)
	releaseWhenIdle(ctx, getCachedBytes)
}

func readMetric(name string) uint64 {
	samples := []metrics.Sample{{Name: name}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()
}
