package writelimit

import (
	"fmt"
	"math"
	"time"

	"github.com/maypok86/otter/v2"
	"golang.org/x/time/rate"
)

// maxBudgetCount bounds the memory of a RateLimiter. An evicted budget starts full again.
const maxBudgetCount = 50_000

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

// RateLimiter holds one instance's token bucket for each subject. It is safe for concurrent use.
type RateLimiter struct {
	budgets *otter.Cache[budgetKey, *rate.Limiter]
}

// NewRateLimiter returns a RateLimiter in which every budget is full.
func NewRateLimiter() *RateLimiter {
	return &RateLimiter{budgets: otter.Must(&otter.Options[budgetKey, *rate.Limiter]{MaximumSize: maxBudgetCount})}
}

// AdmitWrite counts one write request, or returns a RateError. A full budget holds the writes of one minute.
func (r *RateLimiter) AdmitWrite(policy Policy) error {
	limit := policy.MaxWritesPerMinute
	if limit == 0 {
		return nil
	}
	budget, _ := r.budgets.ComputeIfAbsent(budgetKey{policy.Subject, limit}, func() (*rate.Limiter, bool) {
		return rate.NewLimiter(rate.Limit(float64(limit)/time.Minute.Seconds()), int(limit)), false
	})
	if budget.Allow() {
		return nil
	}
	seconds := max(1, int(math.Ceil((1-budget.Tokens())/float64(budget.Limit()))))
	return RateError{newError("max-writes-per-minute", "subject %q exceeds a rate of %d; retry in %d s", policy.Subject, limit, seconds), seconds}
}
