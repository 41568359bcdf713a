package bench

import (
	"context"
	"time"

	"github.com/veltrane/packlog/internal/dev/bench/report"
	"github.com/veltrane/packlog/internal/process/ctxtime"
)

const (
	// sizeSamplesPerWindow smooths the sawtooth that collections cause.
	sizeSamplesPerWindow = 5
	// maxListingShare is the share of a window that one listing may take, before only the last sample of each window is taken.
	maxListingShare = 0.02
)

// sampleStoredBytes returns the mean size of the busiest repository in each window, or 0 where it cannot be read.
func (m *mixedRun) sampleStoredBytes(ctx context.Context, results *recorder) []int64 {
	sizes := make([]int64, m.Windows)
	var listingTime time.Duration
	for window := range sizes {
		var sum, sampleCount int64
		for sample := 1; sample <= sizeSamplesPerWindow; sample++ {
			if sample < sizeSamplesPerWindow && listingTime.Seconds() > maxListingShare*results.windowLength.Seconds() {
				continue
			}
			if !ctxtime.SleepUntil(ctx, results.startedAt.Add(results.windowLength*time.Duration(window*sizeSamplesPerWindow+sample)/sizeSamplesPerWindow)) {
				return sizes
			}
			startedAt := time.Now()
			size, err := m.harness.cluster.GetStoredBytes(ctx, m.busiest.name)
			if listingTime = time.Since(startedAt); err != nil {
				m.harness.logf("window %d: no stored bytes: %v", window+1, err)
				break
			}
			sum, sampleCount = sum+size, sampleCount+1
		}
		sizes[window] = sum / max(sampleCount, 1)
		m.harness.logf("window %d: stored MiB, busiest repository: %d", window+1, sizes[window]>>20)
	}
	return sizes
}

// addStoredBytes takes the result of sampleStoredBytes. Growth in proportion to time gives a drift of about 2.
func addStoredBytes(run *report.Run, timeline *report.Timeline, sizes []int64) {
	for index, size := range sizes {
		timeline.SetValue("stored MiB, busiest repository", index, float64(size)/(1<<20))
	}
	if last, middle := len(sizes)-1, (len(sizes)-1)/2; last > 0 && sizes[last] > 0 && sizes[middle] > 0 {
		run.AddMetric("drift of stored bytes, last window / middle", float64(sizes[last])/float64(sizes[middle]), "x")
	}
}
