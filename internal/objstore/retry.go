package objstore

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"
)

const (
	initialBackoff = 10 * time.Millisecond
	maxBackoff     = time.Second
	// retryPeriod counts from a call's first failure, so that neither a long
	// transfer nor a paused process uses it up.
	retryPeriod = 10 * time.Second
	// outageFailureCount consecutive failures, across all calls, mean an outage.
	outageFailureCount = 16
	// outageRetryInterval separates any two retries during an outage.
	outageRetryInterval = 250 * time.Millisecond
)

// Retrier repeats requests that fail with ErrTransient, with jittered
// exponential backoff. During an outage all calls share a few retries per
// second, and the first answer from the store ends the outage. The zero value
// is ready to use.
type Retrier struct {
	// DrawJitter makes the backoff repeatable in simulations. Nil draws uniformly from 0 to limit.
	DrawJitter func(limit time.Duration) time.Duration

	mutex               sync.Mutex
	consecutiveFailures int
	nextOutageRetry     time.Time
}

// Wrap returns a Store that retries the requests of store.
func (r *Retrier) Wrap(store Store) Store {
	return Intercept(store, func(ctx context.Context, _ Request, send Sender) (response Response, err error) {
		err = r.Run(ctx, func(ctx context.Context) error {
			response, err = send(ctx)
			return err
		})
		return response, err
	})
}

// Run calls attempt until its error is not ErrTransient. It returns
// ErrUnavailable once retryPeriod has passed since the first failure.
func (r *Retrier) Run(ctx context.Context, attempt func(context.Context) error) error {
	err := attempt(ctx)
	if !r.recordResult(err) {
		return err
	}
	deadline := time.Now().Add(retryPeriod)
	retryContext := context.WithValue(ctx, retriedKey{}, true)
	for backoff := initialBackoff; time.Now().Before(deadline); backoff = min(2*backoff, maxBackoff) {
		select {
		case <-time.After(backoff/2 + r.drawJitter(backoff/2)):
		case <-ctx.Done():
			return fmt.Errorf("%w; last attempt: %s", ctx.Err(), err.Error())
		}
		if !r.admitRetry() {
			continue
		}
		if err = attempt(retryContext); !r.recordResult(err) {
			return err
		}
	}
	// The cause is not wrapped, so that an enclosing Run does not retry it.
	return fmt.Errorf("%w after %s of retries: %s", ErrUnavailable, retryPeriod, err.Error())
}

func (r *Retrier) drawJitter(limit time.Duration) time.Duration {
	if r.DrawJitter != nil {
		return r.DrawJitter(limit)
	}
	return rand.N(limit)
}

// recordResult updates the outage detector and reports whether err is transient.
func (r *Retrier) recordResult(err error) bool {
	transient := errors.Is(err, ErrTransient)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if transient {
		r.consecutiveFailures++
	} else if isConclusive(err) {
		r.consecutiveFailures = 0
	}
	return transient
}

func (r *Retrier) admitRetry() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.consecutiveFailures < outageFailureCount {
		return true
	}
	now := time.Now()
	if now.Before(r.nextOutageRetry) {
		return false
	}
	r.nextOutageRetry = now.Add(outageRetryInterval)
	return true
}
