package objstore

import "time"

const (
	// A limit is ineffective after minIneffectivePeriodCount periods in which the store throttled reads although their rate was below its quota.
	classificationPeriod      = 5 * time.Second
	minIneffectivePeriodCount = 3
	// An instance's part of the quota is taken to be at least minQuotaReadRate a second: the initial quota of an S3 bucket gives each of
	// 400 instances more. It is also at least minQuotaShareOfPeak of the highest rate under the limit, less minQuotaReadRate for the variance.
	minQuotaShareOfPeak = 3.0 / 4
	minQuotaReadRate    = 13
	// A push takes about 40 reads. Above maxReadsPerAdmission, most come from work that needs no admission, such as the polls of event streams.
	maxReadsPerAdmission = 80
	// After earlyPeriodCount periods with deferrals, the baselines of all instances have raised the share of a real overload.
	earlyPeriodCount = 5
)

// throttleClassifier detects throttling that fewer admissions do not lower, such as that of a store that fails at random.
// It can mistake the overload of a very large fleet for that, until a read queues. The zero value is ready to use.
type throttleClassifier struct {
	ineffectivePeriodCount int
	peakReadRate           float64
	// deferringCount counts the consecutive periods with a deferral. minShare is the lowest throttled share of all but the first.
	deferringCount int
	minShare       float64

	periodStart                time.Time
	reads                      attemptCounts
	admittedCount              float64
	hasDeferred, hasQueuedRead bool
}

func (d *throttleClassifier) isLimitIneffective() bool {
	return d.ineffectivePeriodCount >= minIneffectivePeriodCount
}

// recordQueueing takes a read that has waited long for a permit, which proves an overload.
func (d *throttleClassifier) recordQueueing() { d.ineffectivePeriodCount, d.hasQueuedRead = 0, true }

// evaluatePeriod does nothing until classificationPeriod has elapsed. hasHighBaseline shows that the limit has never reached its target.
func (d *throttleClassifier) evaluatePeriod(now time.Time, hasHighBaseline bool) {
	if now.Sub(d.periodStart) < classificationPeriod {
		return
	}
	readRate := (d.reads.total - d.reads.throttled) / classificationPeriod.Seconds()
	if d.peakReadRate = max(d.peakReadRate, readRate); !d.hasDeferred || d.hasQueuedRead {
		d.peakReadRate = 0
	}
	if d.deferringCount = countConsecutive(d.deferringCount, d.hasDeferred); d.deferringCount <= 1 {
		d.minShare = 1
	} else {
		d.minShare = min(d.minShare, d.reads.getThrottledShare())
	}
	hasRisen := d.deferringCount > earlyPeriodCount && d.reads.getThrottledShare() > d.minShare+spareThrottleShare
	isBelowQuota := d.hasDeferred && readRate < max(minQuotaReadRate, d.peakReadRate*minQuotaShareOfPeak-minQuotaReadRate)
	// Under a raised share, an instance with a low baseline admits little, and its reads belong to the pushes that other instances admit.
	hasOtherCause := !hasRisen && d.hasDeferred && d.reads.total-d.reads.throttled > maxReadsPerAdmission*max(d.admittedCount, 1)
	// The slow drain of a backlog under such a baseline would otherwise last until a read queues by chance.
	isServedAboveTarget := hasHighBaseline && !d.hasDeferred
	isIneffective := (d.isLimitIneffective() || isBelowQuota || hasOtherCause || isServedAboveTarget) && !d.hasQueuedRead && d.reads.getThrottledShare() > spareThrottleShare
	d.ineffectivePeriodCount = countConsecutive(d.ineffectivePeriodCount, isIneffective)
	d.periodStart, d.reads, d.admittedCount, d.hasDeferred, d.hasQueuedRead = now, attemptCounts{}, 0, false, false
}
