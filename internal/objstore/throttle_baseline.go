package objstore

import (
	"math"
	"slices"
	"time"
)

const (
	// A sample of the throttled share covers at least minSampleDuration and minSampleReadCount.
	minSampleDuration  = 2 * time.Second
	minSampleReadCount = 32
	// baselineSampleCount samples must outlast the requests that were admitted before an overload was detected.
	baselineSampleCount = 3
	// A sample below reliefShareRatio of the target shows, for reliefPeriod, that the limit lowers the share.
	reliefShareRatio = 2.0 / 3
	reliefPeriod     = 30 * time.Second
	// Above maxBaselineShare, the budget of highClass limits the reads whatever the cause.
	maxBaselineShare = 1.0 / 2
	// The target share is minTargetShare, or targetShareMargin above the baseline if that is more.
	minTargetShare    = 1.0 / 4
	targetShareMargin = 1.0 / 8
)

// readCounts counts the attempts of reads.
type readCounts struct{ total, throttled float64 }

func (c *readCounts) addRead(isThrottled bool) {
	c.total++
	if isThrottled {
		c.throttled++
	}
}

func (c *readCounts) getThrottledShare() float64 { return c.throttled / max(c.total, 1) }

// throttleBaseline estimates the throttled share that fewer admissions do not lower, such as that of a store
// that fails at random. The zero value is ready to use.
type throttleBaseline struct {
	share float64

	current      readCounts
	currentStart time.Time
	recentShares [baselineSampleCount]float64
	relievedAt   time.Time
}

// startMeasurement is called when admissions become limited.
func (b *throttleBaseline) startMeasurement(now time.Time) {
	*b = throttleBaseline{share: b.share, currentStart: now}
}

// recordRead takes isDeferring if a request has been deferred during the recent samples.
func (b *throttleBaseline) recordRead(now time.Time, isThrottled, isDeferring bool) {
	b.current.addRead(isThrottled)
	if b.current.total < minSampleReadCount || now.Sub(b.currentStart) < minSampleDuration {
		return
	}
	copy(b.recentShares[1:], b.recentShares[:])
	b.recentShares[0] = b.current.getThrottledShare()
	upperBound := b.recentShares[0] + 2*math.Sqrt(b.current.throttled)/b.current.total
	b.current, b.currentStart = readCounts{}, now
	if b.recentShares[0] < b.getTargetShare()*reliefShareRatio {
		b.relievedAt = now
	}
	// The limit itself keeps an overloaded store near the target share.
	lowest := slices.Min(b.recentShares[:])
	if lowest > b.share && (!isDeferring || lowest > b.getTargetShare() && now.Sub(b.relievedAt) > reliefPeriod) {
		b.share = min(lowest, maxBaselineShare)
	}
	b.share = min(b.share, upperBound)
}

// getTargetShare returns the throttled share at which the admission rate settles.
func (b *throttleBaseline) getTargetShare() float64 {
	return max(minTargetShare, b.share+targetShareMargin)
}
