package writelimit

import (
	"fmt"
	"math"
	"sync"
	"time"

	"github.com/maypok86/otter/v2"
	"golang.org/x/time/rate"
)

// maxBudgetCount bounds the memory of a RateLimiter. An evicted budget starts full again.
const maxBudgetCount = 50_000

// maxUploadRetryDelay bounds what the uploads of an abandoned push add to the Retry-After of later ones.
const maxUploadRetryDelay = 4 * time.Minute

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
	return r.admitRequest(policy, func(b *budget) time.Duration { return b.getRefillTime(1 - b.Tokens()) })
}

// AdmitUpload is AdmitWrite for a Git LFS upload. git-lfs sends many at once, and repeats each only 8 times, so each
// refused one gets its own retry time. That leaves one write in the budget for the push that follows the uploads.
func (r *RateLimiter) AdmitUpload(policy Policy) error {
	return r.admitRequest(policy, func(b *budget) time.Duration {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		delay := min(max(b.getRefillTime(2-b.Tokens()), time.Until(b.lastUploadRetry)+b.getRefillTime(1)), maxUploadRetryDelay)
		b.lastUploadRetry = time.Now().Add(delay)
		return delay
	})
}

func (r *RateLimiter) admitRequest(policy Policy, getRetryDelay func(*budget) time.Duration) error {
	limit := policy.MaxWritesPerMinute
	if limit == 0 {
		return nil
	}
	subjectBudget, _ := r.budgets.ComputeIfAbsent(budgetKey{policy.Subject, limit}, func() (*budget, bool) {
		return &budget{Limiter: rate.NewLimiter(rate.Limit(float64(limit)/time.Minute.Seconds()), int(limit))}, false
	})
	if subjectBudget.Allow() {
		return nil
	}
	seconds := max(1, int(math.Ceil(getRetryDelay(subjectBudget).Seconds())))
	return RateError{newError("max-writes-per-minute", "subject %q exceeds a rate of %d; retry in %d s", policy.Subject, limit, seconds), seconds}
}

func (b *budget) getRefillTime(writeCount float64) time.Duration {
	return time.Duration(writeCount / float64(b.Limit()) * float64(time.Second))
}
