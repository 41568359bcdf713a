package blockcache

import (
	"sync/atomic"
	"time"
)

// The limits are measured in journal/congested-links.md.
const (
	// A bulk read that takes congestedRoundTripCount times as long as a small one shows a congested link.
	congestedRoundTripCount = 3
	// congestionPeriod is how long the link then counts as congested.
	congestionPeriod = 2 * time.Second
	// maxYieldingLoadsInFlight limits the bulk loads of all clones on a congested link, while pushes are in progress.
	maxYieldingLoadsInFlight = 2
	// yieldCheckInterval is how often a clone that waits for one of those checks whether it must still yield.
	yieldCheckInterval = 500 * time.Millisecond
)

// Link tells whether the path between the process and the store is congested. That affects only the order and size of reads.
type Link struct {
	// GetRoundTrip returns the mean duration of a small request. If it is nil, loads report no congestion. Set it before the first load.
	GetRoundTrip func() time.Duration
	congestedAt  atomic.Pointer[time.Time]
}

// GetLink returns the link that the loads of c use.
func (c *Cache) GetLink() *Link { return &c.queue.link }

// ReportCongestion makes IsCongested true for congestionPeriod.
func (l *Link) ReportCongestion() { l.congestedAt.Store(new(time.Now())) }

// IsCongested reports whether a recent bulk read was limited by the bandwidth.
func (l *Link) IsCongested() bool {
	congestedAt := l.congestedAt.Load()
	return congestedAt != nil && time.Since(*congestedAt) < congestionPeriod
}

// startReadTimer reports congestion when a bulk read exceeds its expected duration, and again when it ends.
func (l *Link) startReadTimer() (stop func()) {
	if l.GetRoundTrip == nil {
		return func() {}
	}
	timer := time.AfterFunc(congestedRoundTripCount*l.GetRoundTrip(), l.ReportCongestion)
	return func() {
		if !timer.Stop() {
			l.ReportCongestion()
		}
	}
}
