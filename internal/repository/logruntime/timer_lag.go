package logruntime

import (
	"slices"
	"sync"
	"time"
)

// The limits are measured in journal/slow-instances.md.
const (
	lagTimerDuration          = 20 * time.Millisecond
	minLagMeasurementInterval = 200 * time.Millisecond
	// A process whose last lagSampleCount timers all fired at least minStarvedLag late is starved of CPU time.
	lagSampleCount = 3
	minStarvedLag  = 50 * time.Millisecond
	// lagsPerRead is the weight of that lag in the read latency. A request also waits for CPU time between its reads.
	lagsPerRead = 2
)

// timerLagMeter measures how late timers fire. The duration of a read hides most of a periodic
// suspension, as by a CPU quota, because the store works during it. An idle process measures nothing.
type timerLagMeter struct {
	mutex     sync.Mutex
	startedAt time.Time
	// lags has the newest sample first.
	lags [lagSampleCount]time.Duration
}

// startMeasurement does nothing within minLagMeasurementInterval of the previous one.
func (m *timerLagMeter) startMeasurement() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if time.Since(m.startedAt) < minLagMeasurementInterval {
		return
	}
	startedAt := time.Now()
	m.startedAt = startedAt
	time.AfterFunc(lagTimerDuration, func() { m.addSample(time.Since(startedAt) - lagTimerDuration) })
}

func (m *timerLagMeter) addSample(lag time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	copy(m.lags[1:], m.lags[:])
	m.lags[0] = lag
}

// getPenalty returns what to add to the read latency, which is 0 unless the process is starved.
func (m *timerLagMeter) getPenalty() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if lag := slices.Min(m.lags[:]); lag >= minStarvedLag {
		return lagsPerRead * lag
	}
	return 0
}
