// Package storetest helps to test code that uses an objstore.Store.
package storetest

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/ctxtime"
)

// Recorder is a Store that delays and counts the requests to another Store.
// Use it inside testing/synctest, where the delay costs no real time.
type Recorder struct {
	objstore.Store
	latency time.Duration

	mutex sync.Mutex
	stats Stats
	// completedDepth is the length of the longest completed chain of requests.
	completedDepth int
}

// Stats describes the requests that a Recorder has seen.
type Stats struct {
	// Requests lists the requests in the order in which they started.
	Requests []objstore.Request
	Counts   map[objstore.Kind]int
	// RoundTrips is the length of the longest chain of requests in which each
	// started after the previous one completed. It needs a non-zero latency.
	RoundTrips   int
	BytesRead    int64
	BytesWritten int64
}

// NewRecorder wraps store. Each request takes latency: half before and half
// after it takes effect.
func NewRecorder(store objstore.Store, latency time.Duration) *Recorder {
	recorder := &Recorder{latency: latency}
	recorder.Store = objstore.Intercept(store, recorder.recordRequest)
	recorder.Reset()
	return recorder
}

// GetStats returns the statistics since the last Reset.
func (r *Recorder) GetStats() Stats {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	stats := r.stats
	stats.Requests, stats.Counts = slices.Clone(stats.Requests), maps.Clone(stats.Counts)
	return stats
}

// Reset sets all statistics to zero.
func (r *Recorder) Reset() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.stats, r.completedDepth = Stats{Counts: make(map[objstore.Kind]int)}, 0
}

func (r *Recorder) recordRequest(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
	depth := r.recordStart(request)
	if err := r.waitHalfLatency(ctx); err != nil {
		return objstore.Response{}, err
	}
	response, sendErr := send(ctx)
	if err := r.waitHalfLatency(ctx); err != nil {
		return objstore.Response{}, err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.completedDepth = max(r.completedDepth, min(depth, r.stats.RoundTrips))
	r.stats.BytesRead += int64(len(response.Data))
	return response, sendErr
}

// recordStart counts request and returns its position in its chain.
func (r *Recorder) recordStart(request objstore.Request) int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.stats.Requests = append(r.stats.Requests, request)
	r.stats.Counts[request.Kind]++
	if request.Kind != objstore.KindGet {
		r.stats.BytesWritten += request.Size
	}
	r.stats.RoundTrips = r.completedDepth + 1
	return r.stats.RoundTrips
}

// waitHalfLatency starts no timer if there is no latency. Many expired timers at once
// in a synctest bubble can crash the race detector: see golang.org/issue/78156.
func (r *Recorder) waitHalfLatency(ctx context.Context) error {
	ctxtime.Sleep(ctx, r.latency/2)
	return ctx.Err()
}
