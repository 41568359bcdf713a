package faultproxy

import (
	"maps"
	"net/http"
	"sync"
	"time"
)

// maxTraceEntries bounds the memory of a trace that is never stopped.
const maxTraceEntries = 2_000_000

// Stats holds the proxy's running counts.
type Stats struct {
	// Requests counts received requests by kind: GET, PUT, LIST, DELETE, POST and HEAD.
	Requests map[string]int64 `json:"requests"`
	// Faults counts the requests that had a fault.
	Faults       map[Fault]int64 `json:"faults"`
	BytesRead    int64           `json:"bytes_read"`
	BytesWritten int64           `json:"bytes_written"`
	// RoundTripCount counts the requests that the store answered, except those of Faults.SlowClients. Each adds the
	// time from its arrival to the start of its response to RoundTripTotal.
	RoundTripCount int64         `json:"round_trip_count"`
	RoundTripTotal time.Duration `json:"round_trip_total_ns"`
	// ActiveCount is the number of requests that have arrived and not ended.
	ActiveCount int64 `json:"active_count"`
}

// GetMeanRoundTrip returns the mean time to the start of the store's response.
func (s Stats) GetMeanRoundTrip() time.Duration {
	return s.RoundTripTotal / time.Duration(max(s.RoundTripCount, 1))
}

// Add returns the sum of the counts of two proxies.
func (s Stats) Add(other Stats) Stats { return s.addMultiple(other, 1) }

// Subtract returns the counts since earlier.
func (s Stats) Subtract(earlier Stats) Stats { return s.addMultiple(earlier, -1) }

func (s Stats) addMultiple(other Stats, factor int64) Stats {
	return Stats{
		Requests:       addCounts(s.Requests, other.Requests, factor),
		Faults:         addCounts(s.Faults, other.Faults, factor),
		BytesRead:      s.BytesRead + factor*other.BytesRead,
		BytesWritten:   s.BytesWritten + factor*other.BytesWritten,
		ActiveCount:    s.ActiveCount + factor*other.ActiveCount,
		RoundTripCount: s.RoundTripCount + factor*other.RoundTripCount,
		RoundTripTotal: s.RoundTripTotal + time.Duration(factor*int64(other.RoundTripTotal)),
	}
}

func addCounts[K comparable](counts, others map[K]int64, factor int64) map[K]int64 {
	sums := make(map[K]int64, len(counts))
	maps.Copy(sums, counts)
	for key, count := range others {
		sums[key] += factor * count
	}
	return sums
}

// TraceEntry describes one request.
type TraceEntry struct {
	Kind   string `json:"kind"`
	Key    string `json:"key"`
	Client string `json:"client,omitempty"`
	// Start is the request's arrival. End is the start of its response, or the end of its fault.
	Start time.Time `json:"start"`
	End   time.Time `json:"end"`
	// ForwardedAt and AnsweredAt delimit the time in the store, without the injected latency. Both are zero after a Fault.
	ForwardedAt time.Time `json:"forwarded_at,omitzero"`
	AnsweredAt  time.Time `json:"answered_at,omitzero"`
	// DeliveredAt is the end of the store's response.
	DeliveredAt time.Time `json:"delivered_at,omitzero"`
	// Status is the store's, or 0 if the request did not reach it.
	Status       int   `json:"status"`
	Fault        Fault `json:"fault,omitempty"`
	BytesRead    int64 `json:"bytes_read"`
	BytesWritten int64 `json:"bytes_written"`

	hasSlowClient bool
}

// recorder accumulates Stats and, on request, a trace.
type recorder struct {
	mutex   sync.Mutex
	stats   Stats
	tracing bool
	trace   []TraceEntry
}

func newRecorder() *recorder {
	requests := map[string]int64{http.MethodGet: 0, http.MethodPut: 0, kindList: 0, kindDelete: 0}
	return &recorder{stats: Stats{Requests: requests, Faults: make(map[Fault]int64)}}
}

func (r *recorder) recordArrival(entry *TraceEntry) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.stats.Requests[entry.Kind]++
	r.stats.ActiveCount++
	r.stats.BytesWritten += entry.BytesWritten
	if entry.Fault != FaultNone {
		r.stats.Faults[entry.Fault]++
	}
}

func (r *recorder) recordCompletion(entry *TraceEntry) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.stats.ActiveCount--
	r.stats.BytesRead += entry.BytesRead
	if entry.Fault == FaultNone && entry.Status != 0 && !entry.hasSlowClient {
		r.stats.RoundTripCount++
		r.stats.RoundTripTotal += entry.End.Sub(entry.Start)
	}
	if r.tracing && len(r.trace) < maxTraceEntries {
		r.trace = append(r.trace, *entry)
	}
}

func (r *recorder) getStats() Stats {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	stats := r.stats
	stats.Requests, stats.Faults = maps.Clone(stats.Requests), maps.Clone(stats.Faults)
	return stats
}

// resetTrace returns the trace so far and starts or stops tracing.
func (r *recorder) resetTrace(tracing bool) []TraceEntry {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	trace := r.trace
	r.trace, r.tracing = nil, tracing
	return trace
}
