package objstore

import (
	"context"
	"slices"
	"sync"
	"time"
)

const (
	// Above maxHedgedSize, a write is not hedged, and a read only until its first byte.
	maxHedgedSize = 1 << 20
	// maxHedgeCount limits the copies of one request, each of which follows the previous one by the hedge delay.
	maxHedgeCount = 3
	// A request gets no hedge after maxHedgeDelayCount delays, so a store that recovers from a stall gets no burst of them.
	maxHedgeDelayCount = 8
	// initialHedgeDelay caps the delay until maxLatencySamples requests have
	// completed. The first few, at start-up, are often unusually slow.
	initialHedgeDelay  = 150 * time.Millisecond
	minHedgeDelay      = 25 * time.Millisecond
	samplesPerEstimate = 4
	maxLatencySamples  = 64
	// A latency above outlierFactor times the median is what hedges avoid, so it must not raise their delay.
	outlierFactor = 4
	// Each answered request earns one token and each hedge costs hedgeCost, so that ineffective hedges add at most 1% to
	// the load. A winning hedge earns winningHedgeReward, so the budget lasts while two of three hedges win.
	hedgeCost          = 100
	winningHedgeReward = hedgeCost * 3 / 2
	maxHedgeTokens     = 16 * hedgeCost
)

// WithHedging returns a Store that sends further copies of a request that
// is slower than recent ones, and returns the first answer. A hedged Create may
// return ErrExists for its own write. See journal/store-hedging.md.
func WithHedging(store Store) Store {
	gate := &hedgeGate{}
	reads, listings, writes := newHedger(gate), newHedger(gate), newHedger(gate)
	listings.isRefusalFinal = true // Listings may queue in the store, where later copies delay its recovery.
	return Intercept(store, func(ctx context.Context, request Request, send Sender) (Response, error) {
		switch {
		case request.Kind == KindGet:
			return reads.sendHedged(ctx, request, send)
		case request.Kind == KindList:
			return listings.sendHedged(ctx, request, send)
		case request.Size > maxHedgedSize, request.Kind == KindDelete, request.Kind == KindAbort:
			return send(ctx)
		default:
			return writes.sendHedged(ctx, request, send)
		}
	})
}

type unhedgedKey struct{}

// DisableHedging returns a context whose requests are sent only once per attempt.
func DisableHedging(ctx context.Context) context.Context {
	return context.WithValue(ctx, unhedgedKey{}, true)
}

// hedger holds the latency estimate and the budget of one class of requests.
type hedger struct {
	gate *hedgeGate
	// isRefusalFinal means that a request gets no hedge after the budget or the gate has refused one.
	isRefusalFinal bool

	mutex       sync.Mutex
	latencies   [maxLatencySamples]time.Duration
	sampleCount int
	delay       time.Duration
	tokens      int
}

func newHedger(gate *hedgeGate) *hedger {
	return &hedger{gate: gate, delay: initialHedgeDelay, tokens: maxHedgeTokens}
}

// recordLatency keeps the delay a quarter above the recent 90th percentile, without outliers.
func (h *hedger) recordLatency(latency time.Duration) {
	h.gate.recordLatency(latency)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.tokens = min(h.tokens+1, maxHedgeTokens)
	h.latencies[h.sampleCount%maxLatencySamples] = latency
	h.sampleCount++
	if h.sampleCount%samplesPerEstimate != 0 {
		return
	}
	latencies := h.latencies
	sorted := latencies[:min(h.sampleCount, maxLatencySamples)]
	slices.Sort(sorted)
	usualCount, _ := slices.BinarySearch(sorted, sorted[len(sorted)/2]*outlierFactor+1)
	h.delay = max(sorted[usualCount*9/10]*5/4, minHedgeDelay)
	if h.sampleCount < maxLatencySamples {
		h.delay = min(h.delay, initialHedgeDelay)
	}
}

func (h *hedger) getDelay() time.Duration {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	// Most hedges are ineffective when a slow store or machine uses up the budget, so its second half is for ever slower requests.
	return h.delay * (maxHedgeTokens / 2) / time.Duration(min(max(h.tokens, 2*hedgeCost), maxHedgeTokens/2))
}

// recordWinningHedge rewards a hedge that answered first, unless it was slow too: the store had the capacity for it.
func (h *hedger) recordWinningHedge(latency time.Duration) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if latency <= h.delay {
		h.tokens = min(h.tokens+winningHedgeReward, maxHedgeTokens)
	}
}

func (h *hedger) spendTokens() bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.tokens < hedgeCost || !h.gate.admitHedge(h.delay) {
		return false
	}
	h.tokens -= hedgeCost
	return true
}
