package logreader

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/veltrane/packlog/internal/repository/logruntime"
)

// All instances share the rate of the log's prefix. See journal/high-rates.md.
const (
	// For throttledPeriod after a throttled probe, a Reader has one read of each slot
	// in flight. That costs a sync a round trip or more, so the period is short.
	throttledPeriod logruntime.RoundTrips = 8
	// throttledAttemptCount narrow attempts of a sync then replace the wide ones.
	throttledAttemptCount = 8
	// For rateLimitedPeriod after a series of throttled probes, it prefers the tail, shares more syncs and hedges no read of a paced slot.
	rateLimitedPeriod = time.Minute
)

// A store also throttles random requests below its rate. See journal/random-throttling.md.
const (
	// Each throttled probe of a series is within maxThrottledProbeDistance probes of the preceding one.
	maxThrottledProbeDistance = 8
	// minIsolatedCount series of one probe, each within maxThrottlingPause of the preceding throttled probe, show random throttling.
	minIsolatedCount   = 3
	maxThrottlingPause = 5 * time.Minute
)

// seriesLengths holds the lengths from which a series starts throttledPeriod and rateLimitedPeriod.
type seriesLengths struct{ throttled, rateLimited int }

var defaultLengths, randomThrottlingLengths = seriesLengths{1, 2}, seriesLengths{2, 4}

// throttleHistory tells the rate limit of a log from random throttling. It is safe for concurrent use.
type throttleHistory struct {
	probeCount atomic.Int64
	// throttledAt and rateLimitedAt are the starts of the last throttledPeriod and rateLimitedPeriod, or nil.
	throttledAt, rateLimitedAt atomic.Pointer[time.Time]

	mutex sync.Mutex
	// lastProbeCount is probeCount at lastThrottledAt, the time of the last throttled attempt.
	lastProbeCount              int64
	lastThrottledAt             time.Time
	seriesLength, isolatedCount int
}

// observeThrottling takes each throttled attempt of a probe.
func (h *throttleHistory) observeThrottling() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	now, probeCount := time.Now(), h.probeCount.Load()
	if probeCount-h.lastProbeCount > maxThrottledProbeDistance {
		if h.seriesLength == 1 {
			h.isolatedCount++
		}
		h.seriesLength = 0
	}
	if now.Sub(h.lastThrottledAt) > maxThrottlingPause {
		h.isolatedCount = 0
	}
	h.seriesLength, h.lastProbeCount, h.lastThrottledAt = h.seriesLength+1, probeCount, now
	required := defaultLengths
	if h.isolatedCount >= minIsolatedCount {
		required = randomThrottlingLengths
	}
	if h.seriesLength >= required.throttled {
		h.throttledAt.Store(&now)
	}
	if h.seriesLength >= required.rateLimited {
		h.rateLimitedAt.Store(&now)
	}
}

func (h *throttleHistory) isRateLimited() bool {
	rateLimitedAt := h.rateLimitedAt.Load()
	return rateLimitedAt != nil && time.Since(*rateLimitedAt) < rateLimitedPeriod
}
