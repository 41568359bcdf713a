package objstore

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/veltrane/packlog/internal/process/admission"
)

// yieldFactor scales the balance of an active limit for each throttled attempt of a higher class.
const yieldFactor = 3.0 / 4

// throttleBudget bounds the throttled attempts, and so the retries, of one class of requests:
// at most burst + perAnswer × answered attempts + one per refillInterval, and those in flight when burst ran out.
type throttleBudget struct {
	burst, perAnswer float64
	refillInterval   time.Duration
	// yieldsToAll treats each throttled attempt at a balance above burst as one of a higher class, which may run on another instance.
	yieldsToAll bool
}

// adaptiveLimit enforces a throttleBudget. It delays nothing until the balance is spent. From then on it is active: an attempt
// holds one unit of the balance while it is in flight, so the balance is also the concurrency limit. See journal/store-overload.md.
type adaptiveLimit struct {
	budget throttleBudget
	// permits has the balance less unlimitedCount as its capacity.
	permits  *admission.Pool
	isActive atomic.Bool
	// unlimitedCount counts the attempts in flight that were sent while the limit was not active.
	unlimitedCount atomic.Int64

	mutex       sync.Mutex
	balance     float64
	isRefilling bool
	// answeredAt is the time of the last answer, or of the activation if that is later.
	answeredAt time.Time
}

func newAdaptiveLimit(budget throttleBudget) *adaptiveLimit {
	return &adaptiveLimit{budget: budget, balance: budget.burst, permits: admission.NewPool(admission.PoolOptions{})}
}

// acquirePermit returns nil at once unless the limit is active. It fails
// with ErrUnavailable once it has waited for retryPeriod without any answer from the store.
func (l *adaptiveLimit) acquirePermit(ctx context.Context, waiter admission.Waiter) (*admission.Lease, error) {
	if !l.isActive.Load() {
		return nil, nil
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer time.AfterFunc(retryPeriod, func() { l.cancelOnSilence(ctx, cancel) }).Stop()
	return l.permits.AcquireAs(ctx, waiter)
}

func (l *adaptiveLimit) cancelOnSilence(ctx context.Context, cancel context.CancelCauseFunc) {
	if remainingTime := l.getTimeUntilOutage(); remainingTime <= 0 {
		cancel(fmt.Errorf("%w: it has throttled or failed every request for %s", ErrUnavailable, retryPeriod))
	} else if ctx.Err() == nil {
		time.AfterFunc(remainingTime, func() { l.cancelOnSilence(ctx, cancel) })
	}
}

func (l *adaptiveLimit) getTimeUntilOutage() time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return retryPeriod - time.Since(l.answeredAt)
}

// sendAttempt sends no hedge while the limit is active, because a hedge holds no permit.
func (l *adaptiveLimit) sendAttempt(ctx context.Context, send Sender) (response Response, err error) {
	if l.isActive.Load() {
		response, err = send(DisableHedging(ctx))
	} else {
		l.unlimitedCount.Add(1)
		response, err = send(ctx)
		l.unlimitedCount.Add(-1)
	}
	l.recordResult(err, false)
	return response, err
}

// recordResult takes the result of an attempt of the same class or, with isHigherClass, of one that takes precedence.
func (l *adaptiveLimit) recordResult(err error, isHigherClass bool) {
	isThrottled := errors.Is(err, ErrThrottled)
	if !isThrottled && !isConclusive(err) {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch {
	case !isThrottled:
		l.answeredAt = time.Now()
		l.setBalanceLocked(l.balance + l.budget.perAnswer)
	case l.isActive.Load() && (isHigherClass || l.budget.yieldsToAll && l.balance > l.budget.burst): // The last permit prevents starvation.
		l.setBalanceLocked(max(l.balance*yieldFactor, min(l.balance, 1)))
	case l.isActive.Load() || l.balance >= 1:
		l.setBalanceLocked(max(l.balance-1, 0))
	default:
		l.answeredAt = time.Now()
		l.isActive.Store(true)
		l.setBalanceLocked(max(float64(l.unlimitedCount.Load()), 1))
	}
}

func (l *adaptiveLimit) setBalanceLocked(balance float64) {
	if l.isActive.Load() {
		l.permits.SetCapacity(max(int64(balance)-l.unlimitedCount.Load(), 0))
		usage := l.permits.GetUsage()
		l.isActive.Store(usage.WaitingCount > 0 || float64(usage.Capacity-usage.Held) <= l.budget.burst)
	}
	if l.balance = balance; !l.isActive.Load() {
		l.balance = min(balance, l.budget.burst)
	}
	if !l.isRefilling && (l.isActive.Load() || l.balance < l.budget.burst) {
		l.isRefilling = true
		time.AfterFunc(l.budget.refillInterval, l.refillBalance)
	}
}

func (l *adaptiveLimit) refillBalance() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isRefilling = false
	l.setBalanceLocked(l.balance + 1)
}
