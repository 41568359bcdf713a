package objstore

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/veltrane/packlog/internal/process/ctxtime"
)

const (
	initialBackoff = 10 * time.Millisecond
	maxBackoff     = time.Second
	// retryPeriod counts from a call's first failure, so that neither a long
	// transfer nor a paused process uses it up. It restarts with every answer to
	// another call and with every ErrCongested, up to maxRetryPeriod.
	retryPeriod    = 10 * time.Second
	maxRetryPeriod = time.Minute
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
	lastAnswerAt        time.Time
}

type retryConditionKey struct{}

// WithRetryCondition returns a context whose requests are repeated only if
// shouldRetry accepts their last error. It is called after each backoff.
func WithRetryCondition(ctx context.Context, shouldRetry func(error) bool) context.Context {
	return context.WithValue(ctx, retryConditionKey{}, shouldRetry)
}

type failureHookKey struct{}

// WithFailureHook returns a context whose requests pass the ErrTransient of
// each attempt to onFailure at least once, even if a retry or a hedge succeeds.
func WithFailureHook(ctx context.Context, onFailure func(error)) context.Context {
	return context.WithValue(ctx, failureHookKey{}, onFailure)
}

func reportFailure(ctx context.Context, err error) {
	if onFailure, isSet := ctx.Value(failureHookKey{}).(func(error)); isSet && errors.Is(err, ErrTransient) {
		onFailure(err)
	}
}

// Wrap returns a Store that retries the requests of store. Of a deletion, it repeats only the keys that remain.
func (r *Retrier) Wrap(store Store) Store {
	return resumingStore{Intercept(store, func(ctx context.Context, _ Request, send Sender) (response Response, err error) {
		err = r.Run(ctx, func(ctx context.Context) error {
			response, err = send(ctx)
			return err
		})
		return response, err
	})}
}

// Run calls attempt until its error is not ErrTransient. It returns
// ErrUnavailable once the retry period has ended, with ErrDenied if the last attempt was denied.
func (r *Retrier) Run(ctx context.Context, attempt func(context.Context) error) error {
	err := attempt(ctx)
	if !r.recordResult(ctx, err) {
		return err
	}
	firstFailureAt := time.Now()
	retryContext := context.WithValue(ctx, retriedKey{}, true)
	for backoff := initialBackoff; r.isInRetryPeriod(firstFailureAt, err); backoff = min(2*backoff, maxBackoff) {
		if !ctxtime.Sleep(ctx, backoff/2+r.drawJitter(backoff/2)) {
			return fmt.Errorf("%w; last attempt: %s", ctx.Err(), err.Error())
		}
		if shouldRetry, isSet := ctx.Value(retryConditionKey{}).(func(error) bool); isSet && !shouldRetry(err) {
			return err
		}
		if !r.admitRetry() {
			continue
		}
		if err = attempt(retryContext); !r.recordResult(ctx, err) {
			return err
		}
	}
	// The cause is not wrapped, so that an enclosing Run does not retry it.
	finalErr := ErrUnavailable
	if errors.Is(err, ErrDenied) {
		finalErr = fmt.Errorf("%w: %w", ErrUnavailable, ErrDenied)
	}
	return fmt.Errorf("%w after %s of retries: %s", finalErr, time.Since(firstFailureAt).Round(time.Second), err.Error())
}

func (r *Retrier) isInRetryPeriod(firstFailureAt time.Time, lastErr error) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	elapsed := time.Since(firstFailureAt)
	if errors.Is(lastErr, ErrConflict) || errors.Is(lastErr, ErrDenied) { // Answers to other calls do not suggest that it will end.
		return elapsed < retryPeriod
	}
	return elapsed < retryPeriod || elapsed < maxRetryPeriod && time.Since(r.lastAnswerAt) < retryPeriod
}

func (r *Retrier) drawJitter(limit time.Duration) time.Duration {
	if r.DrawJitter != nil {
		return r.DrawJitter(limit)
	}
	return rand.N(limit)
}

// recordResult updates the outage detector and reports whether err is transient.
func (r *Retrier) recordResult(ctx context.Context, err error) bool {
	transient := errors.Is(err, ErrTransient)
	reportFailure(ctx, err)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if isConclusive(err) || errors.Is(err, ErrCongested) {
		r.consecutiveFailures, r.lastAnswerAt = 0, time.Now()
	} else if transient {
		r.consecutiveFailures++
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
