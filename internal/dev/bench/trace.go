package bench

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/veltrane/packlog/internal/dev/faultproxy"
	"github.com/veltrane/packlog/internal/repository/keys"
)

// storeUsage is what one operation needed from the store.
type storeUsage struct {
	requestCount int
	bytesRead    int64
	// roundTripCount is the length of the longest sequence of requests that do not overlap in time.
	roundTripCount int
	// packCount is the number of distinct packs and uploads that were read.
	packCount int
}

// traceOperation runs operation, which must be the only one on the repository or namespace name, and returns its use of the store.
func (h *Harness) traceOperation(ctx context.Context, name string, operation func()) (storeUsage, error) {
	startedAt := time.Now()
	var endedAt time.Time
	trace, err := h.cluster.TraceStore(ctx, func() error {
		operation()
		endedAt = time.Now()
		return nil
	})
	return summarizeTrace(slices.DeleteFunc(trace, func(entry faultproxy.TraceEntry) bool {
		return !strings.Contains(entry.Key, "/"+name+"/") || entry.Start.Before(startedAt) || entry.End.After(endedAt)
	})), err
}

func summarizeTrace(trace []faultproxy.TraceEntry) storeUsage {
	slices.SortFunc(trace, func(a, b faultproxy.TraceEntry) int { return a.End.Compare(b.End) })
	usage := storeUsage{requestCount: len(trace)}
	packKeys := map[string]bool{}
	var sequenceEnd time.Time
	for _, entry := range trace {
		usage.bytesRead += entry.BytesRead
		if !entry.Start.Before(sequenceEnd) {
			usage.roundTripCount++
			sequenceEnd = entry.End
		}
		if entry.Kind == http.MethodGet && !strings.Contains(entry.Key, keys.LogRoot) {
			packKeys[entry.Key] = true
		}
	}
	usage.packCount = len(packKeys)
	return usage
}

// measureCold runs operation for each of fixtures in sequence, and records its latency and the
// median and maximum of its use of the store. operation returns the result of its check.
func (h *Harness) measureCold(
	ctx context.Context, results *recorder, name string, fixtures []*fixture, operation func(index int) error,
) {
	var requests, roundTrips, packs []int
	for index, f := range fixtures {
		usage, err := h.traceOperation(ctx, f.name, func() {
			startedAt := time.Now()
			results.recordOperation(name, startedAt, operation(index))
		})
		results.recordFailure(err)
		requests = append(requests, usage.requestCount)
		roundTrips = append(roundTrips, usage.roundTripCount)
		packs = append(packs, usage.packCount)
	}
	results.run.AddRange(name+": sequential round trips", roundTrips)
	results.run.AddRange(name+": store requests", requests)
	results.run.AddRange(name+": packs read", packs)
}
