package repolog

import (
	"cmp"
	"sync/atomic"
	"time"
)

const (
	initialRoundTrip = 50 * time.Millisecond
	// minRoundTrip bounds the polling rate on a store that answers at once.
	minRoundTrip = 4 * time.Millisecond
)

// roundTrips is a duration in units of the store's mean round trip. All timing
// in this package uses it, so the protocol follows the store's speed and slows
// down under overload. Timing affects only latency and cost, never an outcome.
type roundTrips float64

// roundTripEstimator is a moving average of the latency of small requests.
type roundTripEstimator struct {
	nanoseconds atomic.Int64
}

func (e *roundTripEstimator) getMean() time.Duration {
	return cmp.Or(time.Duration(e.nanoseconds.Load()), initialRoundTrip)
}

// observe adds the request that began at sentAt. It caps the sample, so that a
// pause or a retry has little effect. A concurrent sample may be lost.
func (e *roundTripEstimator) observe(sentAt time.Time) {
	mean := e.getMean()
	sample := min(time.Since(sentAt), 3*mean)
	e.nanoseconds.Store(int64(max(mean+(sample-mean)/16, minRoundTrip)))
}

func (c *Client) toDuration(count roundTrips) time.Duration {
	return time.Duration(float64(count) * float64(c.roundTrip.getMean()))
}

func (c *Client) toRoundTrips(duration time.Duration) roundTrips {
	return roundTrips(duration) / roundTrips(c.roundTrip.getMean())
}

// getAge returns the time since instant, which is very long for the zero time.
func (c *Client) getAge(instant time.Time) roundTrips {
	return c.toRoundTrips(time.Since(instant))
}
