package objstore

import "time"

const (
	// minReadCount keeps a few throttled reads from counting as a high share.
	minReadCount = 8
	// futilityPeriod must outlast the requests that were admitted before an overload was detected.
	futilityPeriod = 10 * time.Second
	// futileAdmittedShare is the share of the new requests below which a limit should reach targetThrottleShare.
	futileAdmittedShare = 1.0 / 8
)

// readCounts counts the attempts of reads.
type readCounts struct{ total, throttled float64 }

func (c *readCounts) addRead(isThrottled bool) {
	c.total++
	if isThrottled {
		c.throttled++
	}
}

func (c *readCounts) getThrottledShare() float64 { return c.throttled / max(c.total, minReadCount) }

// futilityDetector detects throttling that fewer admissions do not lower, such as that of a store that fails at random.
// It can mistake an extreme overload for that, until a read queues. The zero value is ready to use.
type futilityDetector struct {
	isFutile bool

	periodStart                 time.Time
	reads                       readCounts
	arrivalCount, admittedCount float64
	hasQueuedRead               bool
}

// recordQueueing takes a read that has waited long for a permit, which proves an overload.
func (d *futilityDetector) recordQueueing() { d.isFutile, d.hasQueuedRead = false, true }

// evaluatePeriod does nothing until futilityPeriod has elapsed.
func (d *futilityDetector) evaluatePeriod(now time.Time) {
	if now.Sub(d.periodStart) < futilityPeriod {
		return
	}
	hasTriedLimit := d.isFutile || d.admittedCount < d.arrivalCount*futileAdmittedShare
	*d = futilityDetector{isFutile: hasTriedLimit && !d.hasQueuedRead && d.reads.getThrottledShare() > targetThrottleShare, periodStart: now}
}
