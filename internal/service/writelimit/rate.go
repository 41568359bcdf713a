package writelimit

import (
	"context"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/maypok86/otter/v2"
	"golang.org/x/time/rate"
)

// maxBudgetCount bounds the memory of a RateLimiter. An evicted budget starts full again.
const maxBudgetCount = 50_000

// maxUploadRetryDelay bounds what the uploads of an abandoned push add to the Retry-After of later ones.
const maxUploadRetryDelay = 4 * time.Minute

// maxPushWait is below the timeouts of proxies, since the push sends no keepalive yet.
const maxPushWait = 10 * time.Second

// RateError reports a write above Limits.MaxWritesPerMinute. It wraps ErrExceeded.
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
}

// RateLimiter holds one instance's token bucket for each subject. It is safe for concurrent use.
type RateLimiter struct {
	budgets *otter.Cache[budgetKey, *budget]
}

// NewRateLimiter returns a RateLimiter in which every budget is full.
func NewRateLimiter() *RateLimiter {
	return &RateLimiter{budgets: otter.Must(&otter.Options[budgetKey, *budget]{MaximumSize: maxBudgetCount})}
}

// AdmitWrite counts one write request, or returns a RateError. A full budget holds the writes of one minute.
func (r *RateLimiter) AdmitWrite(policy Policy) error {
	b := r.getBudget(policy)
	if b == nil || b.Allow() {
		return nil
	}
	return newRateError(policy, b.getRefillTime(1-b.Tokens()))
}

// AdmitPush is AdmitWrite for a push. Git does not repeat one, so it waits if its own Git LFS uploads may have emptied the budget.
func (r *RateLimiter) AdmitPush(ctx context.Context, policy Policy) error {
	if b := r.getBudget(policy); b != nil && b.hasUploads.Swap(false) {
		ctx, cancel := context.WithTimeout(ctx, maxPushWait)
		defer cancel()
		if b.Wait(ctx) == nil {
			return nil
		}
	}
	return r.AdmitWrite(policy)
}

// AdmitUpload is AdmitWrite for a Git LFS upload. git-lfs sends many at once, and repeats each only 8 times, so each
// refused one gets its own retry time. That leaves one write in the budget for the push that follows the uploads.
func (r *RateLimiter) AdmitUpload(policy Policy) error {
	b := r.getBudget(policy)
	if b == nil {
		return nil
	} else if b.Allow() {
		b.hasUploads.Store(true)
		return nil
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	delay := min(max(b.getRefillTime(2-b.Tokens()), time.Until(b.lastUploadRetry)+b.getRefillTime(1)), maxUploadRetryDelay)
	b.lastUploadRetry = time.Now().Add(delay)
	return newRateError(policy, delay)
}

// getBudget returns nil for a policy without a rate.
func (r *RateLimiter) getBudget(policy Policy) *budget {
	limit := policy.MaxWritesPerMinute
	if limit == 0 {
		return nil
	}
	found, _ := r.budgets.ComputeIfAbsent(budgetKey{policy.Subject, limit}, func() (*budget, bool) {
		return &budget{Limiter: rate.NewLimiter(rate.Limit(float64(limit)/time.Minute.Seconds()), int(limit))}, false
	})
	return found
}

func newRateError(policy Policy, retryDelay time.Duration) error {
	seconds := max(1, int(math.Ceil(retryDelay.Seconds())))
	return RateError{newError("max-writes-per-minute", "subject %q exceeds a rate of %d; retry in %d s", policy.Subject, policy.MaxWritesPerMinute, seconds), seconds}
}

func (b *budget) getRefillTime(writeCount float64) time.Duration {
	return time.Duration(writeCount / float64(b.Limit()) * float64(time.Second))
}
