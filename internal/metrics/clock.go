package metrics

import "github.com/veltrane/packlog/internal/objstore"

// AddClock reports the skew that clock corrects.
func (m *Metrics) AddClock(clock *objstore.Clock) {
	m.addGauge("clock_skew_seconds", "How far the system clock is ahead of the store's; 0 within 30 s.", nil, func() int64 {
		return int64(clock.GetSkew().Seconds())
	})
}
