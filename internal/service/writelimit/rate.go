package writelimit

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/maypok86/otter/v2"
	"golang.org/x/time/rate"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/ctxtime"
)

// maxBudgetCount bounds the memory of a RateLimiter. An evicted budget starts full again.
const maxBudgetCount = 50_000

// maxUploadRetryDelay bounds what the uploads of an abandoned push add to the Retry-After of later ones.
const maxUploadRetryDelay = 4 * time.Minute

// maxPushWait is below the timeouts of proxies, since the push sends no keepalive yet.
const maxPushWait = 10 * time.Second

// sharedBudgetPeriod is the time whose writes the budget of all instances holds. It is twice that of one instance,
// because a request that a proxy repeats on a second instance counts again. See journal/bugs/shared-write-rate-admits-double-burst.md.
const sharedBudgetPeriod = 2 * time.Minute

// RateError reports a write above Limits.MaxWritesPerMinute, in which case it wraps ErrExceeded, or above a rate of its repository.
type RateError struct {
	error
	RetryAfterSeconds int
}

func (e RateError) Unwrap() error { return e.error }

// DescribeCopy returns rateErr for a request with an idempotency key, none of whose copies has a verdict yet.
func DescribeCopy(rateErr error) error {
	return fmt.Errorf("%w; this request was not applied, but another with its Idempotency-Key may be", rateErr)
}

type budgetKey struct {
	subject         string
	writesPerMinute int64
}

// budget is the token bucket of one subject.
type budget struct {
	*rate.Limiter
	mutex sync.Mutex
	// lastUploadRetry is the latest time at which a refused upload was told to return.
	lastUploadRetry time.Time
	// hasUploads means that an upload was admitted after the last push.
	hasUploads atomic.Bool
	// writes is the budget of all instances, and uploadRetries holds the retry times of the uploads that it has refused.
	writes, uploadRetries *ticketSeries
}

// RateLimiter holds one instance's token bucket for each subject, and shares a second budget with all instances
// through the store. It is safe for concurrent use.
type RateLimiter struct {
	store   objstore.Store
	clock   *objstore.Clock
	logger  *slog.Logger
	budgets *otter.Cache[budgetKey, *budget]
}

// NewRateLimiter returns a RateLimiter in which every budget of the instance is full.
func NewRateLimiter(store objstore.Store, clock *objstore.Clock, logger *slog.Logger) *RateLimiter {
	return &RateLimiter{store, clock, logger, otter.Must(&otter.Options[budgetKey, *budget]{MaximumSize: maxBudgetCount})}
}

// AdmitWrite counts one write request, or returns a RateError. A full budget of the instance holds the writes of one minute.
func (r *RateLimiter) AdmitWrite(ctx context.Context, policy Policy) error {
	b := r.getBudget(policy)
	if b == nil {
		return nil
	} else if !b.Allow() {
		return newRateError(policy, b.getRefillTime(1-b.Tokens()))
	}
	return r.admitShared(ctx, policy, b, 0)
}

// AdmitPush is AdmitWrite for a push. Git does not repeat one, so it waits if its own Git LFS uploads may have emptied a budget.
// That always holds for the shared one, since other instances may have received them.
func (r *RateLimiter) AdmitPush(ctx context.Context, policy Policy) error {
	b := r.getBudget(policy)
	if b == nil {
		return nil
	}
	waitCtx, cancel := context.WithTimeout(ctx, maxPushWait)
	defer cancel()
	if hasWaited := b.hasUploads.Swap(false) && b.Wait(waitCtx) == nil; !hasWaited && !b.Allow() {
		return newRateError(policy, b.getRefillTime(1-b.Tokens()))
	}
	deadline, _ := waitCtx.Deadline()
	return r.admitShared(ctx, policy, b, time.Until(deadline))
}

// AdmitUpload is AdmitWrite for a Git LFS upload. git-lfs sends many at once, and repeats each only 8 times, so each
// refused one gets its own retry time. That leaves one write in the budget for the push that follows the uploads.
func (r *RateLimiter) AdmitUpload(ctx context.Context, policy Policy) error {
	b := r.getBudget(policy)
	var minDelay time.Duration
	switch {
	case b == nil:
		return nil
	case !b.Allow():
		// Retry times without a ticket collide with those of other instances, so only short delays have none.
		if minDelay = b.reserveRetryDelay(); minDelay <= time.Minute {
			return newRateError(policy, minDelay)
		}
		minDelay = time.Minute
	case r.admitShared(ctx, policy, b, 0) == nil:
		b.hasUploads.Store(true)
		return nil
	}
	now := r.clock.ReadTime()
	// After a failure the upload returns at a time that another may have too.
	retryAt, _, _ := b.uploadRetries.claimTicket(ctx, now.Add(max(minDelay, b.writes.period)), now.Add(maxUploadRetryDelay))
	return newRateError(policy, min(retryAt.Sub(now), maxUploadRetryDelay))
}

// admitShared charges the shared budget for a write that the instance's has admitted, and waits for at most maxWait.
// If the store fails, the write is admitted.
func (r *RateLimiter) admitShared(ctx context.Context, policy Policy, b *budget, maxWait time.Duration) error {
	for deadline := time.Now().Add(maxWait); ; {
		now := r.clock.ReadTime()
		nextAt, isClaimed, err := b.writes.claimTicket(ctx, now.Add(-sharedBudgetPeriod), now)
		if err != nil && ctx.Err() == nil {
			r.logger.WarnContext(ctx, "write rate not shared with other instances", "subject", policy.Subject, "error", err)
		}
		if err != nil || isClaimed {
			return nil
		}
		if delay := max(nextAt.Sub(r.clock.ReadTime()), time.Second); delay > time.Until(deadline) || !ctxtime.Sleep(ctx, delay) {
			b.AllowN(time.Now(), -1) // The instance's budget gets the write back.
			return newRateError(policy, delay)
		}
	}
}

// getBudget returns nil for a policy without a rate.
func (r *RateLimiter) getBudget(policy Policy) *budget {
	limit := policy.MaxWritesPerMinute
	if limit == 0 {
		return nil
	}
	found, _ := r.budgets.ComputeIfAbsent(budgetKey{policy.Subject, limit}, func() (*budget, bool) {
		return &budget{
			Limiter: rate.NewLimiter(rate.Limit(float64(limit)/time.Minute.Seconds()), int(limit)),
			writes:  newTicketSeries(r.store, r.clock, policy, "writes"), uploadRetries: newTicketSeries(r.store, r.clock, policy, "retries"),
		}, false
	})
	return found
}

// reserveRetryDelay returns the Retry-After of an upload that the instance's budget has refused.
func (b *budget) reserveRetryDelay() time.Duration {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	delay := min(max(b.getRefillTime(2-b.Tokens()), time.Until(b.lastUploadRetry)+b.getRefillTime(1)), maxUploadRetryDelay)
	b.lastUploadRetry = time.Now().Add(delay)
	return delay
}

func newRateError(policy Policy, retryDelay time.Duration) error {
	return NewRateError(newError("max-writes-per-minute", "subject %q exceeds a rate of %d", policy.Subject, policy.MaxWritesPerMinute), retryDelay)
}

// NewRateError returns a RateError whose message is that of cause, followed by retryDelay.
func NewRateError(cause error, retryDelay time.Duration) error {
	seconds := max(1, int(math.Ceil(retryDelay.Seconds())))
	return RateError{fmt.Errorf("%w; retry in %d s", cause, seconds), seconds}
}

func (b *budget) getRefillTime(writeCount float64) time.Duration {
	return time.Duration(writeCount / float64(b.Limit()) * float64(time.Second))
}
