package objstore

import (
	"math"
	"time"
)

const (
	// controlInterval separates the updates of an admissionRate.
	controlInterval = 500 * time.Millisecond
	// The rate is limited after a second with at least minThrottledCount throttled
	// reads, if their share exceeds the target share by activationShareMargin.
	minThrottledCount     = 12
	activationShareMargin = 1.0 / 12
	integralGain          = 1.0 / 16
	// minAdmissionRate is in repositories per second.
	minAdmissionRate = 0.25
	// minBacklogShare of the admissions go to the backlog even during an overload.
	minBacklogShare = 1.0 / 8
	// The backlog's rate grows in each uncongested interval, and decays at the start of each congestion.
	backlogGrowthFactor, backlogDecayFactor = 9.0 / 8, 2.0 / 3
	// The limit on new requests ends after releaseIntervalCount intervals in which none has waited, once the share is below its target.
	releaseIntervalCount = 3
	// A congestion that the backlog may have caused limits new requests only after backlogPauseIntervalCount intervals.
	backlogPauseIntervalCount = 4
	// maxIdleIntervalCount intervals reduce all counts to about 0.
	maxIdleIntervalCount = 16
)

// admissionRate computes, from the throttled share of the reads, the rates at which an instance admits new client requests
// and its backlog. It has no clock and no lock. The zero value is ready to use. See journal/store-overload.md.
type admissionRate struct {
	// integralRate is the integral term, in admissions per second. 0 means no limit.
	integralRate float64
	// spareRate is the rate of the backlog that causes no throttling.
	spareRate float64
	baseline  throttleBaseline

	intervalStart time.Time
	// reads and admittedCount are halved after each interval, so they approximate the counts of the last second.
	reads         readCounts
	admittedCount float64
	// hasDeferred is set if a new request has joined the backlog in this interval.
	hasDeferred bool
	// These count consecutive intervals.
	congestedCount, uncongestedCount, undeferredCount int
}

func (a *admissionRate) isLimited() bool { return a.integralRate > 0 }

// recordRead takes the result of one attempt of a read of priority High.
func (a *admissionRate) recordRead(now time.Time, isThrottled bool) {
	a.reads.addRead(isThrottled)
	a.baseline.recordRead(now, isThrottled, time.Duration(a.undeferredCount)*controlInterval < baselineSampleCount*minSampleDuration)
	if a.isLimited() || a.spareRate > 0 && a.congestedCount < backlogPauseIntervalCount {
		return
	}
	if a.reads.throttled >= minThrottledCount && a.reads.getThrottledShare() > a.baseline.getTargetShare()+activationShareMargin {
		a.integralRate, a.undeferredCount = max(a.admittedCount/2, minAdmissionRate), 0
		a.baseline.startMeasurement(now)
	}
}

// recordQueueing takes a read that has waited long for a permit. That proves an overload, which a baseline may have hidden.
func (a *admissionRate) recordQueueing(now time.Time) {
	a.baseline = throttleBaseline{currentStart: now}
}

// isCongested reports whether the throttled reads exceed those of the baseline by two standard deviations.
func (a *admissionRate) isCongested() bool {
	expectedCount := a.reads.total * a.baseline.share
	return a.reads.throttled > expectedCount+2*math.Sqrt(expectedCount)+0.5
}

// getProportionalFactor returns 2 at the baseline share, and 1 at the target share.
func (a *admissionRate) getProportionalFactor() float64 {
	excess := (a.reads.getThrottledShare() - a.baseline.share) / (a.baseline.getTargetShare() - a.baseline.share)
	return min(max(2-excess, 0), 2)
}

func (a *admissionRate) getNewRequestRate() float64 {
	return max(a.integralRate*a.getProportionalFactor(), minAdmissionRate)
}

func (a *admissionRate) getBacklogRate() float64 {
	guaranteedRate := max(a.admittedCount, minAdmissionRate) * minBacklogShare
	if a.isCongested() {
		return guaranteedRate
	}
	return max(a.spareRate, guaranteedRate)
}

// updateRates applies the intervals that have ended by now.
func (a *admissionRate) updateRates(now time.Time, hasBacklog bool) {
	for index := range min(now.Sub(a.intervalStart)/controlInterval, maxIdleIntervalCount) {
		a.congestedCount = countConsecutive(a.congestedCount, a.isCongested())
		a.uncongestedCount = countConsecutive(a.uncongestedCount, !a.isCongested())
		a.undeferredCount = countConsecutive(a.undeferredCount, !a.hasDeferred)
		if a.updateIntegralRate(); index == 0 { // A pause of the process does not show spare capacity.
			a.updateSpareRate(hasBacklog)
		}
		a.reads, a.admittedCount = readCounts{a.reads.total / 2, a.reads.throttled / 2}, a.admittedCount/2
		a.intervalStart, a.hasDeferred = now, false
	}
}

// updateIntegralRate is slow, because admitted requests go on reading for seconds.
func (a *admissionRate) updateIntegralRate() {
	switch factor := a.getProportionalFactor(); {
	case !a.isLimited(), a.undeferredCount >= releaseIntervalCount && factor > 1:
		a.integralRate = 0
	case a.hasDeferred && a.uncongestedCount > 1:
		a.integralRate *= 2
	case a.hasDeferred || factor < 1: // An unused rate would grow without bound.
		a.integralRate = max(a.integralRate*(1+(factor-1)*integralGain), minAdmissionRate)
	}
}

func (a *admissionRate) updateSpareRate(hasBacklog bool) {
	switch {
	case !hasBacklog:
		a.spareRate = 0
	case a.congestedCount == 1:
		a.spareRate *= backlogDecayFactor
	case a.congestedCount == 0 && !a.hasDeferred:
		a.spareRate = max(a.getBacklogRate()*backlogGrowthFactor, minAdmissionRate)
	}
}

func countConsecutive(count int, isContinued bool) int {
	if isContinued {
		return count + 1
	}
	return 0
}
