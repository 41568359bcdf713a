package bench

import (
	"fmt"
	"time"

	"github.com/veltrane/packlog/internal/dev/bench/report"
)

// divideIntoWindows makes r count each operation in the one of windowCount intervals of duration in which it ends.
// It must precede the first operation.
func (r *recorder) divideIntoWindows(windowCount int, duration time.Duration) {
	if windowCount > 0 {
		r.windowCount, r.windowLength = windowCount, max(duration/time.Duration(windowCount), 1)
	}
}

// getWindowIndex returns the window that contains instant, or windowCount after the last.
func (r *recorder) getWindowIndex(instant time.Time) int {
	if r.windowCount == 0 {
		return 0
	}
	return min(int(instant.Sub(r.startedAt)/r.windowLength), r.windowCount)
}

// addWindows summarizes the pushes of each window.
func (r *recorder) addWindows() {
	for index, histogram := range r.histograms[pushOperation] {
		if r.windowCount > 1 && index < r.windowCount && !histogram.IsEmpty() {
			name := fmt.Sprintf("until %s", r.windowLength*time.Duration(index+1))
			r.run.Windows = append(r.run.Windows, histogram.Summarize(name, r.windowLength))
		}
	}
}

// countByArrival separates the operations after an overload from its backlog. It must follow divideIntoWindows.
func (r *recorder) countByArrival() { r.arrivalWindows = make([]report.Histogram, r.windowCount+1) }

func (r *recorder) addArrivalWindows() {
	for index, histogram := range r.arrivalWindows[:r.windowCount] {
		if r.windowCount > 1 && !histogram.IsEmpty() {
			name := fmt.Sprintf("started by %s", r.windowLength*time.Duration(index+1))
			r.run.Windows = append(r.run.Windows, histogram.Summarize(name, r.windowLength))
		}
	}
}

// addDrift compares the last window of run with the second, since the first holds the ramp-up.
func addDrift(run *report.Run) {
	if len(run.Windows) > 2 {
		second, last := run.Windows[1], run.Windows[len(run.Windows)-1]
		run.AddMetric("drift of p50, last window / second", last.P50/second.P50, "x")
		run.AddMetric("drift of p99, last window / second", last.P99/second.P99, "x")
	}
}
