package logruntime

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/commitpolicy"
)

const (
	initialLatency = 50 * time.Millisecond
	// minLatency bounds the polling rate on a store that answers at once.
	minLatency = 4 * time.Millisecond
	// A sample counts as at most maxSampleRatio times the mean at its start, so that a
	// pause or a retry has little effect. That limit stays within these bounds.
	maxSampleRatio                 = 3
	minSampleLimit, maxSampleLimit = 400 * time.Millisecond, 2 * time.Second
	// averagedSampleCount is the inverse of a sample's weight, once there are that many.
	averagedSampleCount = 16
	// maxSampledSize excludes the requests whose time depends on the bandwidth.
	maxSampledSize = 256 << 10
)

// RoundTrips is the unit of all timing of the log, so the protocol follows the store's
// speed and slows down under overload. Timing affects only latency and cost, never an outcome.
type RoundTrips = commitpolicy.RoundTrips

// The ages of a known head that the reading side and the checks for lost slots share.
const (
	// RecentAge is the age up to which a state is good enough to validate with.
	RecentAge RoundTrips = 4
	// MaxBaseAge is the age up to which a head may be the base of an upload. It covers a cold validation.
	MaxBaseAge RoundTrips = commitpolicy.WindowLength / 2
	// MaxProbeAge is the age past which a listing finds the head sooner than probes do, and in which a store may have restarted.
	MaxProbeAge RoundTrips = 12
)

// latencyMeter measures each kind of request by itself: on S3, a write takes several times as long as a read.
type latencyMeter struct {
	mutex             sync.Mutex
	read, write, list movingAverage
}

type movingAverage struct {
	mean        time.Duration
	sampleCount int64
}

func (a *movingAverage) addSample(sample time.Duration) {
	if a.sampleCount == 0 && sample < initialLatency { // A mean that is too low causes false timeouts.
		a.mean, a.sampleCount = initialLatency, 1
	}
	if sample < a.mean/maxSampleRatio { // An overload has ended, so the earlier samples say little.
		a.sampleCount = max(1, a.sampleCount/4)
	}
	a.sampleCount = min(a.sampleCount+1, averagedSampleCount)
	a.mean = max(a.mean+time.Duration(int64(sample-a.mean)/a.sampleCount), minLatency)
}

// estimateMean returns prior if there is no sample. While there are few, it counts a
// similar prior as further samples: a single slow upload would otherwise delay every probe after it.
func (a *movingAverage) estimateMean(prior time.Duration) time.Duration {
	const minSampleCount = 4
	if a.sampleCount >= minSampleCount || a.sampleCount > 0 && (a.mean > 2*prior || prior > 2*a.mean) {
		return a.mean
	}
	return prior + (a.mean-prior)*time.Duration(a.sampleCount)/minSampleCount
}

// MeterStore returns a store whose answered requests are samples.
func (r *Runtime) MeterStore(store objstore.Store) objstore.Store {
	m := &r.latency
	return objstore.Intercept(store, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
		average := m.selectAverage(request.Kind)
		if average == nil || request.Size > maxSampledSize {
			return send(ctx)
		}
		m.mutex.Lock()
		limit, sentAt := min(max(maxSampleRatio*average.mean, minSampleLimit), maxSampleLimit), time.Now()
		m.mutex.Unlock()
		response, err := send(ctx)
		isAnswered := err == nil || errors.Is(err, objstore.ErrNotFound) || errors.Is(err, objstore.ErrExists)
		if isAnswered && len(response.Data) <= maxSampledSize {
			if request.Kind == objstore.KindGet {
				r.Speed.addSample(time.Since(sentAt))
			}
			if request.Kind == objstore.KindGet && time.Since(sentAt) > minStalledReadTime {
				r.ObserveOverload()
			}
			m.mutex.Lock()
			defer m.mutex.Unlock()
			average.addSample(min(time.Since(sentAt), limit))
		}
		return response, err
	})
}

// selectAverage returns nil for the kinds that no commit waits for.
func (m *latencyMeter) selectAverage(kind objstore.Kind) *movingAverage {
	switch kind {
	case objstore.KindGet:
		return &m.read
	case objstore.KindPut, objstore.KindCreate:
		return &m.write
	case objstore.KindList:
		return &m.list
	default:
		return nil
	}
}

// GetLatency returns the mean duration of each kind of request.
func (r *Runtime) GetLatency() commitpolicy.Latency {
	m := &r.latency
	m.mutex.Lock()
	defer m.mutex.Unlock()
	read := cmp.Or(m.read.mean, initialLatency)
	list := cmp.Or(m.list.mean, read)
	return commitpolicy.Latency{Read: read, Write: m.write.estimateMean(max(read, list)), List: list}
}

// ToDuration converts count at the current latency.
func (r *Runtime) ToDuration(count RoundTrips) time.Duration {
	return r.GetLatency().ToDuration(count)
}

// ToRoundTrips is the inverse of ToDuration.
func (r *Runtime) ToRoundTrips(duration time.Duration) RoundTrips {
	return RoundTrips(duration) / RoundTrips(r.GetLatency().GetRoundTrip())
}

// GetAge returns the time since instant, which is very long for the zero time.
func (r *Runtime) GetAge(instant time.Time) RoundTrips {
	return r.ToRoundTrips(time.Since(instant))
}
