package objstore

import "time"

const (
	// controlInterval separates the updates of an admissionRate.
	controlInterval = 500 * time.Millisecond
	// The rate is limited after a second with at least minThrottledCount throttled
	// reads, if their share exceeds activationThrottleShare. It then settles at targetThrottleShare.
	minThrottledCount       = 12
	activationThrottleShare = 1.0 / 3
	targetThrottleShare     = 1.0 / 4
	// Below spareThrottleShare, which hardly delays a push, the backlog drains.
	spareThrottleShare = 1.0 / 8
	integralGain       = 1.0 / 16
	// After settlingIntervalCount intervals with a backlog, the requests that preceded the limit have ended, and a higher gain is stable.
	settlingIntervalCount = 30
	settledIntegralGain   = 3.0 / 16
	// The nth consecutive interval with less than negligibleThrottledCount raises the rate by n times growthGain.
	negligibleThrottledCount = 1.0 / 2
	growthGain               = 1.0 / 64
	// minAdmissionRate is in repositories per second.
	minAdmissionRate = 0.25
	// minSpareAdmissionRate replaces it below spareThrottleShare. An instance of a large fleet has too few reads to estimate its rate.
	minSpareAdmissionRate = 2.0
	// minBacklogShare of the rate goes to the backlog even during an overload.
	minBacklogShare = 1.0 / 8
	// The limit ends after releaseIntervalCount intervals without a backlog, once the share is below its target.
	releaseIntervalCount = 3
	// maxIdleIntervalCount intervals reduce all counts to about 0.
	maxIdleIntervalCount = 16
)

// admissionRate computes, from the throttled share of the reads, the rates at which an instance admits new client requests
// and its backlog. It has no clock and no lock. The zero value is ready to use. See journal/store-overload.md.
type admissionRate struct {
	// integralRate is the integral term, in admissions per second. 0 means no limit.
	integralRate float64
	classifier   throttleClassifier
	baseline     throttleBaseline

	intervalStart time.Time
	// reads and admittedCount are halved after each interval, so they approximate the counts of the last second.
	reads         attemptCounts
	admittedCount float64
	// hasDeferred is set if a new request has joined the backlog in this interval.
	hasDeferred bool
	// These count consecutive intervals.
	unthrottledCount, backlogCount, emptyBacklogCount int
}

func (a *admissionRate) isLimited() bool { return a.integralRate > 0 }

// recordRead takes the result of one attempt of a read of priority High.
func (a *admissionRate) recordRead(isThrottled bool) {
	a.reads.addAttempt(isThrottled)
	a.classifier.reads.addAttempt(isThrottled)
	a.baseline.reads.addAttempt(isThrottled)
	if !a.isLimited() && a.reads.throttled >= minThrottledCount && a.reads.getThrottledShare() > activationThrottleShare {
		a.integralRate, a.emptyBacklogCount = max(a.admittedCount/2, minAdmissionRate), 0
	}
}

// admitsAllNewRequests reports whether a new request may exceed getNewRequestRate.
func (a *admissionRate) admitsAllNewRequests() bool {
	return !a.isLimited() || a.classifier.isLimitIneffective()
}

// getExcessShare returns the throttled share of the reads above the baseline.
func (a *admissionRate) getExcessShare() float64 {
	return max(a.reads.getThrottledShare()-a.baseline.getShare(), 0)
}

// getProportionalFactor returns 2 without an excess share, and 1 at targetThrottleShare.
func (a *admissionRate) getProportionalFactor() float64 {
	return max(2-a.getExcessShare()/targetThrottleShare, 0)
}

func (a *admissionRate) getNewRequestRate() float64 {
	minRate := minAdmissionRate
	if a.getExcessShare() < spareThrottleShare {
		minRate = minSpareAdmissionRate
	}
	return max(a.integralRate*a.getProportionalFactor(), minRate)
}

func (a *admissionRate) getBacklogRate() float64 {
	rate := a.integralRate
	if a.baseline.getShare() > 0 { // integralRate does not grow while minSpareAdmissionRate admits every new request.
		rate = max(rate, a.admittedCount)
	}
	rate *= max(1-a.getExcessShare()/spareThrottleShare, minBacklogShare)
	if a.classifier.isLimitIneffective() { // An unlimited backlog would sustain an overload that was mistaken for an ineffective limit.
		return max(rate, a.admittedCount)
	}
	return rate
}

// updateRates applies the intervals that have ended by now.
func (a *admissionRate) updateRates(now time.Time, hasBacklog bool) {
	a.classifier.evaluatePeriod(now, a.baseline.isHigh())
	for index := range min(now.Sub(a.intervalStart)/controlInterval, maxIdleIntervalCount) {
		if index == 0 || !hasBacklog { // A pause of the process does not show spare capacity.
			a.updateIntegralRate(hasBacklog)
		}
		a.reads, a.admittedCount = attemptCounts{a.reads.total / 2, a.reads.throttled / 2}, a.admittedCount/2
		a.intervalStart, a.hasDeferred = now, false
	}
}

// updateIntegralRate is slow, because admitted requests go on reading for seconds.
func (a *admissionRate) updateIntegralRate(hasBacklog bool) {
	a.unthrottledCount = countConsecutive(a.unthrottledCount, hasBacklog && a.reads.throttled < negligibleThrottledCount)
	a.emptyBacklogCount = countConsecutive(a.emptyBacklogCount, !hasBacklog && !a.hasDeferred)
	a.baseline.endInterval(hasBacklog, a.classifier.hasQueuedRead)
	gain := integralGain
	if a.backlogCount = countConsecutive(a.backlogCount, hasBacklog); a.backlogCount > settlingIntervalCount {
		gain = settledIntegralGain
	}
	switch factor := a.getProportionalFactor(); {
	case !a.isLimited(), a.emptyBacklogCount >= releaseIntervalCount && factor > 1:
		a.integralRate = 0
	case a.unthrottledCount > 1:
		a.integralRate *= 1 + float64(a.unthrottledCount)*growthGain
	case a.hasDeferred || factor < 1: // An unused rate would grow without bound.
		a.integralRate = max(a.integralRate*(1+(factor-1)*gain), minAdmissionRate)
	}
}

func countConsecutive(count int, isContinued bool) int {
	if isContinued {
		return count + 1
	}
	return 0
}
