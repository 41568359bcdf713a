package bench

import (
	"fmt"
	"time"

	"github.com/veltrane/packlog/internal/dev/bench/report"
)

// addWindows divides duration into windowCount intervals, and summarizes the pushes by the one in which they ended.
func (r *recorder) addWindows(windowCount int, duration time.Duration) {
	if windowCount < 2 {
		return
	}
	length := duration / time.Duration(windowCount)
	samplesByWindow := map[int][]sample{}
	for _, sample := range r.samples[pushOperation] {
		index := int(sample.finishedAt.Sub(r.startedAt) / length)
		samplesByWindow[index] = append(samplesByWindow[index], sample)
	}
	for index := range windowCount {
		if samples := samplesByWindow[index]; len(samples) > 0 {
			name := fmt.Sprintf("until %s", length*time.Duration(index+1))
			r.run.Windows = append(r.run.Windows, summarizeSamples(name, samples, length))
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
