package objstore

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/veltrane/packlog/internal/process/growstack"
)

// transfer is the body of a large read, which only one of its attempts receives.
type transfer struct{ claimedAt atomic.Pointer[time.Time] }

type transferKey struct{}

// ClaimTransfer is called by a Store between the header and the body of a successful
// response. If it returns false, another attempt is receiving that body, and the caller fails with context.Canceled.
func ClaimTransfer(ctx context.Context) bool {
	shared, isLargeRead := ctx.Value(transferKey{}).(*transfer)
	return !isLargeRead || shared.claimedAt.CompareAndSwap(nil, new(time.Now()))
}

func (t *transfer) isClaimed() bool { return t != nil && t.claimedAt.Load() != nil }

// hedgedCall is the state that the attempts of one request share.
type hedgedCall struct {
	hedger *hedger
	send   Sender
	// transfer is nil unless the request is a large read.
	transfer *transfer
	cancel   context.CancelFunc

	mutex    sync.Mutex
	response Response
	err      error
	// hasResult is set with response and err.
	hasResult bool
}

// sendHedged runs the first attempt on the calling goroutine, so that a request
// that needs no hedge costs only a timer. All attempts end before it returns.
func (h *hedger) sendHedged(ctx context.Context, send Sender, shared *transfer) (Response, error) {
	call := &hedgedCall{hedger: h, send: send, transfer: shared}
	if shared != nil {
		ctx = context.WithValue(ctx, transferKey{}, shared)
	}
	if ctx.Value(unhedgedKey{}) != nil {
		return call.sendTimed(ctx)
	}
	ctx, call.cancel = context.WithCancel(ctx)
	defer call.cancel()
	call.runAttempts(ctx, maxHedgeCount)
	return call.response, call.err
}

// runAttempts makes one attempt, and up to hedgeCount more if that outlasts the hedge delay.
func (c *hedgedCall) runAttempts(ctx context.Context, hedgeCount int) {
	hedgesDone := make(chan struct{})
	startedAt := time.Now()
	timer := time.AfterFunc(c.hedger.getDelay(), func() {
		defer close(hedgesDone)
		if hedgeCount > 0 && !c.transfer.isClaimed() && !c.hasFinalOrThrottledResult() && c.hedger.spendTokens() {
			growstack.Grow()
			c.runAttempts(context.WithValue(ctx, hedgedKey{}, true), hedgeCount-1)
		}
	})
	response, err := c.sendTimed(ctx)
	if isHedge := hedgeCount < maxHedgeCount; isHedge && isConclusive(err) && !c.hasFinalOrThrottledResult() {
		c.hedger.recordWinningHedge(time.Since(startedAt))
	}
	c.recordResult(response, err)
	if !timer.Stop() {
		<-hedgesDone
	}
}

func (c *hedgedCall) hasFinalOrThrottledResult() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.hasResult && (isConclusive(c.err) || errors.Is(c.err, ErrThrottled))
}

// recordResult prefers a success to another answer, that to a failure, and that to a cancellation.
func (c *hedgedCall) recordResult(response Response, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.hasResult || rankResult(err) > rankResult(c.err) {
		c.response, c.err, c.hasResult = response, err, true
	}
	if errors.Is(err, ErrExists) {
		// The cause may be another attempt, whose success saves the caller a read of the object.
		time.AfterFunc(c.hedger.getDelay(), c.cancel)
	} else if isConclusive(err) {
		c.cancel()
	}
}

func rankResult(err error) int {
	switch {
	case err == nil:
		return 3
	case isConclusive(err):
		return 2
	case errors.Is(err, context.Canceled):
		return 0
	default:
		return 1
	}
}

func (c *hedgedCall) sendTimed(ctx context.Context) (Response, error) {
	start := time.Now()
	response, err := c.send(ctx)
	if err == nil && c.transfer.isClaimed() {
		c.hedger.recordLatency(c.transfer.claimedAt.Load().Sub(start))
	} else if isConclusive(err) {
		c.hedger.recordLatency(time.Since(start))
	}
	reportFailure(ctx, err)
	return response, err
}
