package objstore

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"
)

const (
	maxHedgedSize = 1 << 20
	// initialHedgeDelay caps the delay until maxLatencySamples requests have
	// completed. The first few, at start-up, are often unusually slow.
	initialHedgeDelay  = 150 * time.Millisecond
	minHedgeDelay      = 25 * time.Millisecond
	samplesPerEstimate = 4
	maxLatencySamples  = 64
	// Each answered request earns one token and each hedge costs hedgeCost, so
	// that hedges add at most a tenth to the load.
	hedgeCost      = 10
	maxHedgeTokens = 16 * hedgeCost
)

// WithHedging returns a Store that sends a second copy of a small request that
// is slower than recent ones, and returns the first answer. A hedged Create may
// return ErrExists for its own write. See journal/store-hedging.md.
func WithHedging(store Store) Store {
	reads, listings, writes := newHedger(), newHedger(), newHedger()
	return Intercept(store, func(ctx context.Context, request Request, send Sender) (Response, error) {
		switch {
		case request.Size > maxHedgedSize, request.Kind == KindDelete, request.Kind == KindAbort:
			return send(ctx)
		case request.Kind == KindGet:
			return reads.sendHedged(ctx, send)
		case request.Kind == KindList:
			return listings.sendHedged(ctx, send)
		default:
			return writes.sendHedged(ctx, send)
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
	mutex       sync.Mutex
	latencies   [maxLatencySamples]time.Duration
	sampleCount int
	delay       time.Duration
	tokens      int
}

func newHedger() *hedger {
	return &hedger{delay: initialHedgeDelay, tokens: maxHedgeTokens}
}

// sendHedged runs the first attempt on the calling goroutine, so that a request
// that needs no hedge costs only a timer. Both attempts end before it returns.
func (h *hedger) sendHedged(ctx context.Context, send Sender) (Response, error) {
	if ctx.Value(unhedgedKey{}) != nil {
		return h.sendTimed(ctx, send)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	hedgeAnswer := make(chan *answer, 1)
	timer := time.AfterFunc(h.getDelay(), func() {
		defer close(hedgeAnswer)
		if !h.spendTokens() {
			return
		}
		if response, err := h.sendTimed(context.WithValue(ctx, hedgedKey{}, true), send); isConclusive(err) {
			hedgeAnswer <- &answer{response, err}
			h.cancelOtherAttempt(cancel, err)
		}
	})
	response, err := h.sendTimed(ctx, send)
	if timer.Stop() {
		return response, err
	}
	if isConclusive(err) {
		h.cancelOtherAttempt(cancel, err)
	}
	if hedge := <-hedgeAnswer; hedge != nil && err != nil {
		return hedge.response, hedge.err
	}
	return response, err
}

// cancelOtherAttempt waits for one more delay after ErrExists, whose cause may be the other
// attempt. Its success then saves the caller a read of the object.
func (h *hedger) cancelOtherAttempt(cancel context.CancelFunc, err error) {
	if errors.Is(err, ErrExists) {
		time.AfterFunc(h.getDelay(), cancel)
	} else {
		cancel()
	}
}

type answer struct {
	response Response
	err      error
}

func (h *hedger) sendTimed(ctx context.Context, send Sender) (Response, error) {
	start := time.Now()
	response, err := send(ctx)
	if isConclusive(err) {
		h.recordLatency(time.Since(start))
	}
	reportFailure(ctx, err)
	return response, err
}

// recordLatency keeps the delay a quarter above the recent 90th percentile.
func (h *hedger) recordLatency(latency time.Duration) {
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
	h.delay = max(sorted[len(sorted)*9/10]*5/4, minHedgeDelay)
	if h.sampleCount < maxLatencySamples {
		h.delay = min(h.delay, initialHedgeDelay)
	}
}

func (h *hedger) getDelay() time.Duration {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.delay
}

func (h *hedger) spendTokens() bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.tokens < hedgeCost {
		return false
	}
	h.tokens -= hedgeCost
	return true
}
