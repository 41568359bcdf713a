package objstore

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/veltrane/packlog/internal/process/growstack"
)

type hedgedCallKey struct{}

// ClaimTransfer is called by a Store between the header and the body of a successful response. Only one attempt receives a body
// above maxHedgedSize. If the result is false, another attempt is receiving it, and the caller fails with context.Canceled.
func ClaimTransfer(ctx context.Context, bodySize int64) bool {
	call, isHedged := ctx.Value(hedgedCallKey{}).(*hedgedCall)
	return !isHedged || max(bodySize, call.requestedSize) <= maxHedgedSize || call.claimedAt.CompareAndSwap(nil, new(time.Now()))
}

// WithoutTransferClaim returns the context for a further request inside one attempt, whose response is not the body of that call.
func WithoutTransferClaim(ctx context.Context) context.Context {
	return context.WithValue(ctx, hedgedCallKey{}, nil)
}

// hedgedCall is the state that the attempts of one request share.
type hedgedCall struct {
	hedger *hedger
	send   Sender
	cancel context.CancelFunc
	// requestedSize is Request.Size, for a response that does not state its size.
	requestedSize int64
	// claimedAt is set by ClaimTransfer.
	claimedAt atomic.Pointer[time.Time]
	hedges    sync.WaitGroup

	mutex sync.Mutex
	// timer starts the next hedge.
	timer       *time.Timer
	expiryCount int
	// hedgeCount excludes the first attempt, and resultCount includes it.
	hedgeCount, resultCount int
	response                Response
	err                     error
}

// sendHedged runs the first attempt on the calling goroutine, so that a request
// that needs no hedge costs only a timer. All attempts end before it returns.
func (h *hedger) sendHedged(ctx context.Context, request Request, send Sender) (Response, error) {
	call := &hedgedCall{hedger: h, send: send, requestedSize: request.Size}
	ctx = context.WithValue(ctx, hedgedCallKey{}, call)
	if ctx.Value(unhedgedKey{}) != nil {
		return call.sendTimed(ctx)
	}
	ctx, call.cancel = context.WithCancel(ctx)
	defer call.cancel()
	call.mutex.Lock()
	call.timer = time.AfterFunc(h.getDelay(), func() { call.runHedge(ctx) })
	call.mutex.Unlock()
	defer call.timer.Stop()
	call.recordResult(call.sendTimed(ctx))
	call.hedges.Wait()
	return call.response, call.err
}

func (c *hedgedCall) runHedge(ctx context.Context) {
	if !c.admitHedge(ctx) {
		return
	}
	defer c.hedges.Done()
	growstack.Grow()
	startedAt := time.Now()
	response, err := c.sendTimed(context.WithValue(ctx, hedgedKey{}, true))
	if c.recordResult(response, err) {
		c.hedger.recordWinningHedge(c.measureLatency(startedAt))
	}
}

// admitHedge also schedules the next hedge, which replaces this one if the budget or the gate refuses it.
func (c *hedgedCall) admitHedge(ctx context.Context) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	hasEnded := c.resultCount > c.hedgeCount || c.hasAnswerLocked() || ctx.Err() != nil
	if hasEnded || c.hedgeCount == maxHedgeCount || c.claimedAt.Load() != nil {
		return false
	}
	isAdmitted := c.hedger.spendTokens()
	if isAdmitted {
		c.hedgeCount++
		c.hedges.Add(1)
	}
	if c.expiryCount++; c.expiryCount < maxHedgeDelayCount && (isAdmitted || !c.hedger.isRefusalFinal) {
		c.timer.Reset(c.hedger.getDelay())
	}
	return isAdmitted
}

func (c *hedgedCall) hasAnswerLocked() bool { return c.resultCount > 0 && isConclusive(c.err) }

// recordResult prefers a success to another answer, that to a failure, and that to a cancellation.
func (c *hedgedCall) recordResult(response Response, err error) (isFirstAnswer bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	isFirstAnswer = isConclusive(err) && !c.hasAnswerLocked()
	if c.resultCount++; c.resultCount == 1 || rankResult(err) > rankResult(c.err) {
		c.response, c.err = response, err
	}
	if errors.Is(err, ErrExists) {
		// The cause may be another attempt, whose success saves the caller a read of the object.
		time.AfterFunc(c.hedger.getDelay(), c.cancel)
	} else if isConclusive(err) {
		c.cancel()
	}
	return isFirstAnswer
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
	if isConclusive(err) {
		c.hedger.recordLatency(c.measureLatency(start))
	}
	reportFailure(ctx, err)
	return response, err
}

// measureLatency excludes the transfer of a large body.
func (c *hedgedCall) measureLatency(start time.Time) time.Duration {
	if claimedAt := c.claimedAt.Load(); claimedAt != nil {
		return claimedAt.Sub(start)
	}
	return time.Since(start)
}
