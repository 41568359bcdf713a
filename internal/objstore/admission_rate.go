package objstore

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/veltrane/packlog/internal/process/trace"
)

const (
	// controlInterval separates the updates of an admissionRate.
	controlInterval = 500 * time.Millisecond
	// The rate is limited after a second with at least minThrottledCount throttled
	// reads, if their share exceeds activationThrottleShare. It then settles at targetThrottleShare.
	minThrottledCount       = 12
	activationThrottleShare = 1.0 / 3
	targetThrottleShare     = 1.0 / 4
	integralGain            = 1.0 / 16
	// Below negligibleThrottledCount the overload has ended, and the rate doubles in each interval.
	negligibleThrottledCount = 1.0 / 8
	// A lastingThrottleShare above futileThrottleShare shows that fewer admissions do not end the throttling, so the rate grows again.
	futileThrottleShare = 3.0 / 8
	// lastingIntervalCount is the time constant of lastingThrottleShare. It must exceed the time to finish the requests admitted before an overload was detected.
	lastingIntervalCount = 32
	// minAdmissionRate is in repositories per second.
	minAdmissionRate = 0.25
)

// admissionRate delays new client requests while the store throttles the reads of those in progress. All
// requests that wait for one repository are one admission, and can share their reads. The zero value is ready to use.
type admissionRate struct {
	mutex sync.Mutex
	// rate is in admissions per second. 0 means no limit.
	rate float64
	// waiting is in order of arrival.
	waiting    []waitingRepository
	admittedAt time.Time

	intervalStart time.Time
	// The counts are halved after each interval, so they approximate those of the last second.
	answeredCount, throttledCount, admittedCount float64
	lastingThrottleShare                         float64
}

type waitingRepository struct {
	name     string
	admitted chan struct{}
}

func (a *admissionRate) awaitAdmission(ctx context.Context, repository string) error {
	admitted := a.enqueue(repository)
	if admitted == nil {
		return nil
	}
	defer trace.StartWait(ctx, trace.PhaseQueue)()
	select {
	case <-admitted:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// enqueue returns nil if repository is admitted at once.
func (a *admissionRate) enqueue(repository string) <-chan struct{} {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.updateRateLocked()
	if index := slices.IndexFunc(a.waiting, func(other waitingRepository) bool { return other.name == repository }); index >= 0 {
		return a.waiting[index].admitted
	}
	if len(a.waiting) == 0 {
		delay := a.tryAdmitLocked()
		if delay <= 0 {
			return nil
		}
		time.AfterFunc(delay, a.admitWaiting)
	}
	admitted := make(chan struct{})
	a.waiting = append(a.waiting, waitingRepository{repository, admitted})
	return admitted
}

func (a *admissionRate) admitWaiting() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for a.updateRateLocked(); len(a.waiting) > 0; a.waiting = a.waiting[1:] {
		if delay := a.tryAdmitLocked(); delay > 0 {
			time.AfterFunc(delay, a.admitWaiting)
			return
		}
		close(a.waiting[0].admitted)
	}
}

// tryAdmitLocked records an admission, or returns the positive delay after which to call it again.
func (a *admissionRate) tryAdmitLocked() time.Duration {
	if a.rate > 0 {
		a.rate = max(a.rate, minAdmissionRate)
		rate := max(a.rate*a.getRateFactorLocked(), minAdmissionRate)
		if delay := time.Duration(float64(time.Second)/rate) - time.Since(a.admittedAt); delay > 0 {
			return min(delay, controlInterval)
		}
	}
	a.admittedAt = time.Now()
	a.admittedCount++
	return 0
}

// recordResult takes the result of one attempt of a read of priority High.
func (a *admissionRate) recordResult(err error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.updateRateLocked()
	if errors.Is(err, ErrThrottled) {
		a.throttledCount++
	} else if isConclusive(err) {
		a.answeredCount++
	}
	if a.rate == 0 && a.throttledCount >= minThrottledCount && a.getThrottledShareLocked() > activationThrottleShare {
		a.rate = max(a.admittedCount/2, minAdmissionRate)
	}
}

func (a *admissionRate) getThrottledShareLocked() float64 {
	return a.throttledCount / max(a.throttledCount+a.answeredCount, 1)
}

// getRateFactorLocked is the proportional term: 2 without throttling, and 1 at targetThrottleShare.
func (a *admissionRate) getRateFactorLocked() float64 {
	if a.lastingThrottleShare > futileThrottleShare {
		return 1
	}
	return max(2-a.getThrottledShareLocked()/targetThrottleShare, 0)
}

// updateRateLocked applies the integral term. It is slow, because admitted requests go on reading for seconds.
func (a *admissionRate) updateRateLocked() {
	elapsed := time.Since(a.intervalStart)
	switch {
	case elapsed < controlInterval:
		return
	case elapsed > 4*controlInterval: // The instance was idle.
		a.rate, a.answeredCount, a.throttledCount, a.admittedCount, a.lastingThrottleShare = 0, 0, 0, 0, 0
	case a.lastingThrottleShare > futileThrottleShare && len(a.waiting) > 0:
		a.rate *= 2
	case a.throttledCount >= negligibleThrottledCount:
		if factor := a.getRateFactorLocked(); factor < 1 || len(a.waiting) > 0 { // An unused rate would grow without bound.
			a.rate *= 1 + (factor-1)*integralGain
		}
	case len(a.waiting) > 0:
		a.rate *= 2
	default:
		a.rate = 0
	}
	a.lastingThrottleShare += (a.getThrottledShareLocked() - a.lastingThrottleShare) / lastingIntervalCount
	a.intervalStart, a.answeredCount, a.throttledCount, a.admittedCount = time.Now(), a.answeredCount/2, a.throttledCount/2, a.admittedCount/2
}
