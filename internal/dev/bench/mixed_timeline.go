package bench

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/veltrane/packlog/internal/dev/bench/report"
	"github.com/veltrane/packlog/internal/dev/bench/target"
	"github.com/veltrane/packlog/internal/process/ctxtime"
)

// samplingTimeout keeps a paused instance from delaying the sample of a window.
const samplingTimeout = 3 * time.Second

// sampleResources adds the state of the cluster after each window to timeline, and logs it. A figure that cannot be read stays 0.
func (m *mixedRun) sampleResources(ctx context.Context, results *recorder, timeline *report.Timeline) {
	cluster := m.harness.cluster
	previous, _ := cluster.ReadCounters(ctx)
	for index := 0; index < m.Windows && ctxtime.SleepUntil(ctx, results.startedAt.Add(results.windowLength*time.Duration(index+1))); index++ {
		var current target.Counters
		var samplesByURL map[string]map[string]float64
		var packs target.LivePacks
		var readers sync.WaitGroup
		ctx, cancel := context.WithTimeout(ctx, samplingTimeout)
		readers.Go(func() { current, _ = cluster.ReadCounters(ctx) })
		readers.Go(func() { samplesByURL = cluster.ScrapeInstances(ctx) })
		readers.Go(func() { packs, _ = cluster.DescribeLivePacks(ctx, m.busiest.name) })
		readers.Wait()
		cancel()
		m.causes.addScrape(samplesByURL)
		metrics := target.SumSamples(samplesByURL)
		timeline.SetValue("live packs, busiest repository", index, float64(packs.Count))
		timeline.SetValue("unoptimized MiB, busiest repository", index, float64(packs.UnoptimizedSize>>20))
		timeline.SetValue("unpromoted updates, busiest repository", index, float64(packs.UnpromotedUpdates))
		for _, kind := range []string{"merges", "packs", "repositories"} {
			timeline.SetValue("maintenance backlog, "+kind, index, metrics[`packlog_maintenance_backlog{kind="`+kind+`"}`])
		}
		addResourceUse(timeline, index, previous, current)
		previous = current
		m.harness.logf("window %d: %s; %s", index+1, timeline.FormatWindow(index), results.formatWindow(index))
	}
}

// formatWindow returns the count, p50 and p99 of each operation that has ended in the window at index.
func (r *recorder) formatWindow(index int) string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var fields []string
	for _, operation := range slices.Sorted(maps.Keys(r.histograms)) {
		if histogram := r.histograms[operation][index]; !histogram.IsEmpty() {
			summary := histogram.Summarize(operation, r.windowLength)
			fields = append(fields, fmt.Sprintf("%s: %d, p50 %.0f ms, p99 %.0f ms", operation, summary.Count, summary.P50, summary.P99))
		}
	}
	return strings.Join(fields, "; ")
}

func addResourceUse(timeline *report.Timeline, index int, previous, current target.Counters) {
	if current.Memory != nil {
		timeline.SetValue("resident MiB, mean", index, current.Memory.MeanMiB)
		timeline.SetValue("resident MiB, max", index, current.Memory.MaxMiB)
	}
	setRate := func(name string, total float64) { timeline.SetValue(name, index, total/timeline.WindowSeconds) }
	if previous.CPUSeconds != nil {
		setRate("server CPU, % of a core", 100*current.GetCPUSecondsSince(previous)[target.ComponentServer])
	}
	if previous.Store != nil && current.Store != nil {
		store := summarizeStore(current.Store.Subtract(*previous.Store), 0)
		setRate("store requests/s", float64(store.CountRequests()))
		setRate("store MB/s read", float64(store.BytesRead)/1e6)
		setRate("store MB/s written", float64(store.BytesWritten)/1e6)
		timeline.SetValue("R, ms", index, store.RoundTrip)
	}
	if roundTrips := current.ListRoundTripsSince(previous); roundTrips != nil {
		timeline.SetValue("R of the slowest proxy, ms", index, slices.Max(roundTrips))
	}
}

// addTimeline adds the p99 of each operation to timeline, and timeline to the run.
// The last window includes the operations that ended after it.
func (r *recorder) addTimeline(timeline *report.Timeline) {
	r.run.Timeline = timeline
	for _, operation := range slices.Sorted(maps.Keys(r.histograms)) {
		name, windows := "p99 ms, "+operation, slices.Clone(r.histograms[operation])
		var last report.Histogram
		last.AddHistogram(windows[r.windowCount-1])
		last.AddHistogram(windows[r.windowCount])
		for index, window := range append(windows[:r.windowCount-1], last) {
			if !window.IsEmpty() {
				timeline.SetValue(name, index, window.Summarize(name, r.windowLength).P99)
			}
		}
		// The first window holds the cold start.
		if values := timeline.GetValues(name); strings.HasPrefix(operation, pushOperation) && len(values) > 2 && values[1] > 0 {
			r.run.AddMetric("drift of p99, last window / second: "+operation, values[len(values)-1]/values[1], "x")
		}
	}
}
