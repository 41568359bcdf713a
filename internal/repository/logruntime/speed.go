package logruntime

import (
	"slices"
	"sync"
	"time"
)

// The limits are measured in journal/slow-instances.md.
const (
	// The read latency is the median of the last maxSpeedSampleCount reads within speedSamplePeriod, if there are minSpeedSampleCount.
	minSpeedSampleCount, maxSpeedSampleCount = 3, 15
	speedSamplePeriod                        = 3 * time.Second
	// A process is slow if its reads take slowRatio times as long as those of a log's writer, and minSlowExcess longer.
	// It has recovered below recoveredRatio and half of that excess.
	slowRatio, recoveredRatio = 3, 2
	minSlowExcess             = 100 * time.Millisecond
	// confirmationPeriod is how long all writers must contradict the status before it changes. They have then noticed a change of the store's latency too.
	confirmationPeriod = 1500 * time.Millisecond
	// maxEvidenceAge limits the time from the first of those slots to the last.
	maxEvidenceAge = 30 * time.Second
	// maxSlowPeriod ends the status without new slots, which a process that a balancer avoids does not read.
	maxSlowPeriod = 5 * time.Minute
)

// SpeedMonitor compares the read latency of the process with the one that the writers of slots state.
// That latency includes the waits for CPU time. The status affects only who does shared work, never an outcome.
type SpeedMonitor struct {
	timerLag timerLagMeter

	mutex   sync.Mutex
	samples []speedSample
	// slowUntil is in the past unless the process is slow, and writerLatency is the latency that last showed that.
	slowUntil     time.Time
	writerLatency time.Duration
	// contradictedAt is zero, or when a slot first contradicted the status. contradictedWallTime is that time by the store's clock.
	contradictedAt, contradictedWallTime time.Time
}

type speedSample struct {
	endedAt  time.Time
	duration time.Duration
}

func (m *SpeedMonitor) addSample(duration time.Duration) {
	m.timerLag.startMeasurement()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if len(m.samples) == maxSpeedSampleCount {
		m.samples = slices.Delete(m.samples, 0, 1)
	}
	m.samples = append(m.samples, speedSample{time.Now(), duration})
	if !m.isSlowLocked() {
		return
	}
	if latency := m.getLatencyLocked(time.Time{}); latency > 0 {
		m.checkRecoveryLocked(latency)
	}
}

func isMuchSlower(latency, writerLatency time.Duration) bool {
	return latency > max(slowRatio*writerLatency, writerLatency+minSlowExcess)
}

func isRecovered(latency, writerLatency time.Duration) bool {
	return latency < max(recoveredRatio*writerLatency, writerLatency+minSlowExcess/2)
}

func (m *SpeedMonitor) checkRecoveryLocked(latency time.Duration) {
	if isRecovered(latency, m.writerLatency) {
		m.slowUntil, m.contradictedAt = time.Time{}, time.Time{}
	}
}

func (m *SpeedMonitor) observeRecoveryProbe(latency time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.checkRecoveryLocked(latency)
}

func (m *SpeedMonitor) observeConfirmationProbe(latency, writerLatency time.Duration) (hasBecomeSlow bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.isSlowLocked() || !isMuchSlower(latency, writerLatency) {
		return false
	}
	m.slowUntil, m.writerLatency, m.contradictedAt = time.Now().Add(maxSlowPeriod), writerLatency, time.Time{}
	return true
}

// GetLatency returns the median duration of the last small reads, or 0 if too few are recent.
func (m *SpeedMonitor) GetLatency() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.getLatencyLocked(time.Time{})
}

func (m *SpeedMonitor) getLatencyLocked(startedAfter time.Time) time.Duration {
	durations, oldest := make([]time.Duration, 0, maxSpeedSampleCount), time.Now().Add(-speedSamplePeriod)
	for _, sample := range m.samples {
		if sample.endedAt.After(oldest) && sample.endedAt.Add(-sample.duration).After(startedAfter) {
			durations = append(durations, sample.duration)
		}
	}
	if len(durations) < minSpeedSampleCount {
		return 0
	}
	slices.Sort(durations)
	return durations[len(durations)/2] + m.timerLag.getPenalty()
}

// IsSlow reports whether the process is much slower than the other writers of its logs.
func (m *SpeedMonitor) IsSlow() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.isSlowLocked()
}

func (m *SpeedMonitor) isSlowLocked() bool { return time.Now().Before(m.slowUntil) }

// ObserveWriter takes the latency that another process has stated in a slot with the time writtenAt, or 0.
func (r *Runtime) ObserveWriter(writerLatency time.Duration, writtenAt time.Time) {
	if writerLatency > 0 && r.Speed.compareWithWriter(writerLatency, writtenAt, r.ReadWallClock()) {
		r.confirmSlowness(writerLatency)
	}
}

// compareWithWriter renews or ends the status of a slow process. Only a probe starts that status.
func (m *SpeedMonitor) compareWithWriter(writerLatency time.Duration, writtenAt, wallTime time.Time) (needsProbe bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if time.Since(m.contradictedAt) > maxEvidenceAge {
		m.contradictedAt = time.Time{}
	}
	latency := m.getLatencyLocked(m.contradictedAt) // Only later reads confirm it, since one pause prolongs all that are in flight.
	if latency == 0 {
		return false
	}
	wasSlow, isSlower := m.isSlowLocked(), isMuchSlower(latency, writerLatency)
	if wasSlow {
		isSlower = !isRecovered(latency, writerLatency)
	}
	switch {
	case isSlower == wasSlow:
	case m.contradictedAt.IsZero():
		m.contradictedAt, m.contradictedWallTime = time.Now(), wallTime
		return false
	case time.Since(m.contradictedAt) < confirmationPeriod || writtenAt.Sub(m.contradictedWallTime) < confirmationPeriod:
		return false
	}
	m.slowUntil, m.contradictedAt = time.Time{}, time.Time{}
	if isSlower && wasSlow {
		m.slowUntil, m.writerLatency = time.Now().Add(maxSlowPeriod), writerLatency
	}
	return isSlower && !wasSlow
}
