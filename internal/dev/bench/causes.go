package bench

import (
	"context"
	"maps"
	"regexp"
	"slices"
	"sync"

	"github.com/veltrane/packlog/internal/dev/bench/report"
	"github.com/veltrane/packlog/internal/dev/bench/target"
	"github.com/veltrane/packlog/internal/objstore"
)

const processStartMetric = "process_start_time_seconds"

var causeSampleSyntax = regexp.MustCompile(`^packlog_store_(requests|bytes)_by_cause_total\{cause="(\w+)",kind="(\w+)"\}$`)

// causeMeter sums the instances' store traffic by cause, from its first scrape to its last. An instance
// that stops loses only its traffic since the preceding scrape. The zero value is ready, and safe for concurrent use.
type causeMeter struct {
	mutex sync.Mutex
	// previous holds the last samples of each instance, by URL. It is nil before the first scrape.
	previous map[string]map[string]float64
	traffic  map[string]*report.CauseTraffic
}

// scrapeTarget does nothing unless server is a cluster whose counters this process reads.
func (m *causeMeter) scrapeTarget(ctx context.Context, server target.Target) {
	if cluster, isCluster := server.(*target.Cluster); isCluster {
		m.addScrape(cluster.ScrapeInstances(ctx))
	}
}

// addScrape takes a result of Cluster.ScrapeInstances.
func (m *causeMeter) addScrape(samplesByURL map[string]map[string]float64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.previous == nil {
		m.previous, m.traffic = maps.Clone(samplesByURL), map[string]*report.CauseTraffic{}
		return
	}
	for url, samples := range samplesByURL {
		previous := m.previous[url]
		if previous[processStartMetric] != samples[processStartMetric] {
			previous = nil
		}
		for name, value := range samples {
			if match := causeSampleSyntax.FindStringSubmatch(name); match != nil && value > previous[name] {
				m.addIncrease(match[1], match[2], objstore.Kind(match[3]), int64(value-previous[name]))
			}
		}
		m.previous[url] = samples
	}
}

func (m *causeMeter) addIncrease(unit, cause string, kind objstore.Kind, increase int64) {
	if m.traffic[cause] == nil {
		m.traffic[cause] = &report.CauseTraffic{Cause: cause}
	}
	switch traffic, isRead := m.traffic[cause], kind == objstore.KindGet || kind == objstore.KindList; {
	case unit == "bytes" && isRead:
		traffic.BytesRead += increase
	case unit == "bytes":
		traffic.BytesWritten += increase
	case isRead:
		traffic.ReadCount += increase
	default:
		traffic.WriteCount += increase
	}
}

// addCauses relates the traffic to the pushes to f, of which this process has sent one in generatorCount.
// It adds nothing if the instances do not report causes.
func (m *causeMeter) addCauses(run *report.Run, f *fixture, generatorCount int) {
	causes := &report.Causes{PushCount: f.pushCount.Load() * int64(generatorCount), PushedBytes: f.pushedBytes.Load() * int64(generatorCount)}
	for _, cause := range slices.Sorted(maps.Keys(m.traffic)) {
		causes.Traffic = append(causes.Traffic, *m.traffic[cause])
	}
	if len(causes.Traffic) == 0 || causes.PushedBytes == 0 {
		return
	}
	run.Causes = causes
	run.AddMetric("store bytes read per push", causes.ToPushSizes(causes.GetTotal().BytesRead), "P")
	run.AddMetric("store bytes written per push", causes.ToPushSizes(causes.GetTotal().BytesWritten), "P")
}
