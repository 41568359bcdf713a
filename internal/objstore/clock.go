package objstore

import (
	"sync/atomic"
	"time"
)

const (
	// MaxClockSkew is the largest difference from the store's clock at which the
	// system clock, which is more precise, is used.
	MaxClockSkew = 30 * time.Second
	// maxClockSampleAge discards the answers that a slow link or a pause has delayed.
	maxClockSampleAge = 10 * time.Second
	// maxSampleLag is how far a Date header may lag the store's clock: it has whole seconds, and servers cache it for one.
	maxSampleLag = 2 * time.Second
)

// Clock is a wall clock that follows the store's, so that a machine with a wrong
// system clock still signs valid requests and agrees with the other instances
// on expiry times. The zero value reads the system clock until the first sample.
// See journal/clock-skew.md.
type Clock struct {
	sample, firstSample atomic.Pointer[clockSample]
	// latestSample is the one that gives the latest current time.
	latestSample atomic.Pointer[clockSample]
	steps        forwardSteps
}

type clockSample struct {
	storeTime time.Time
	// minStoreTime is a lower bound of the store's time at takenAt.
	minStoreTime time.Time
	// truncation is the part of a second that storeTime lacks, as far as earlier samples show it.
	truncation time.Duration
	// takenAt has a monotonic reading, so a step of the system clock does not move the estimate.
	takenAt time.Time
	sentAt  time.Time
}

func (s *clockSample) estimateStoreTime(instant time.Time) time.Time {
	return s.storeTime.Add(s.truncation + instant.Sub(s.takenAt))
}

// AddSample records the storeTime in an answer to a request that was sent at sentAt.
func (c *Clock) AddSample(storeTime, sentAt time.Time) {
	if time.Since(sentAt) <= maxClockSampleAge {
		sample := &clockSample{storeTime: storeTime, takenAt: time.Now(), sentAt: sentAt}
		// The previous sample shows how much of the request's duration has passed since storeTime, as in a pause of the process.
		elapsed := c.GetMinStoreTime(sample.takenAt).Sub(storeTime)
		sample.minStoreTime = storeTime.Add(max(0, min(elapsed, sample.takenAt.Sub(sentAt))))
		if previous := c.sample.Load(); previous != nil {
			sample.truncation = max(0, min(previous.estimateStoreTime(sample.takenAt).Sub(storeTime), time.Second))
			if storeTime.Sub(c.GetMaxStoreTime(sample.takenAt)) > MaxClockSkew {
				c.steps.addStep(forwardStep{previous, sample.takenAt})
			}
		}
		c.firstSample.CompareAndSwap(nil, sample)
		c.sample.Store(sample)
		c.ObservePastTime(storeTime)
	}
}

// ObservePastTime records that some clock has shown instant.
func (c *Clock) ObservePastTime(instant time.Time) {
	if latest := c.latestSample.Load(); latest == nil || instant.After(latest.storeTime.Add(time.Since(latest.takenAt))) {
		c.latestSample.Store(&clockSample{storeTime: instant, takenAt: time.Now()})
	}
}

// ReadLatestTime returns the latest current time by the system clock and all observed times, so it ignores a backward step of the store's clock.
func (c *Clock) ReadLatestTime() time.Time {
	now := time.Now()
	if latest := c.latestSample.Load(); latest != nil {
		if estimate := latest.storeTime.Add(now.Sub(latest.takenAt)); estimate.After(now.Round(0)) {
			return estimate
		}
	}
	return now.Round(0)
}

// GetSkew returns how far the system clock is ahead of the store's, or 0 if that is within MaxClockSkew.
func (c *Clock) GetSkew() time.Duration {
	sample := c.sample.Load()
	if sample == nil {
		return 0
	}
	now := time.Now()
	skew := now.Round(0).Sub(sample.estimateStoreTime(now))
	if skew.Abs() <= MaxClockSkew {
		return 0
	}
	return skew
}

// ReadTime returns the system time, corrected by GetSkew.
func (c *Clock) ReadTime() time.Time { return time.Now().Round(0).Add(-c.GetSkew()) }

// GetMaxStoreTime returns an upper bound of the store's time at instant, a result of time.Now. Before the first sample it returns instant.
func (c *Clock) GetMaxStoreTime(instant time.Time) time.Time {
	sample := c.sample.Load()
	if sample == nil {
		return instant
	}
	return sample.storeTime.Add(maxSampleLag + instant.Sub(sample.sentAt))
}

// GetMinStoreTime is GetMaxStoreTime for a lower bound. Before the first sample it returns the zero time.
func (c *Clock) GetMinStoreTime(instant time.Time) time.Time {
	sample := c.sample.Load()
	if sample == nil {
		return time.Time{}
	}
	return sample.minStoreTime.Add(instant.Sub(sample.takenAt))
}

// GetStartTime returns the store's time at the first sampled request, or the zero time before that.
// It uses the system clock only if that agrees with the last sample, and is otherwise an upper bound.
func (c *Clock) GetStartTime() time.Time {
	sample := c.sample.Load()
	if sample == nil {
		return time.Time{}
	}
	storeTimeAtSend := sample.storeTime.Add(maxSampleLag)
	if sample.sentAt.Before(storeTimeAtSend) && !sample.takenAt.Before(sample.storeTime) {
		storeTimeAtSend = sample.sentAt.Round(0)
	}
	return storeTimeAtSend.Add(-sample.sentAt.Sub(c.firstSample.Load().sentAt))
}
