package bench

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/veltrane/packlog/internal/dev/bench/report"
)

func TestCauseMeterSumsIncreasesAcrossRestartsAndMissedScrapes(t *testing.T) {
	newSamples := func(startTime, fetchedBytes, uploadCount float64) map[string]float64 {
		return map[string]float64{
			processStartMetric: startTime,
			`packlog_store_bytes_by_cause_total{cause="fetch",kind="get"}`:   fetchedBytes,
			`packlog_store_requests_by_cause_total{cause="push",kind="put"}`: uploadCount,
			`packlog_store_bytes_total{kind="get"}`:                          fetchedBytes,
		}
	}
	var meter causeMeter
	meter.addScrape(map[string]map[string]float64{"restarted": newSamples(1, 500, 5), "paused": newSamples(1, 100, 1)})
	meter.addScrape(map[string]map[string]float64{"restarted": newSamples(1, 600, 6)})
	meter.addScrape(map[string]map[string]float64{"restarted": newSamples(2, 700, 1), "paused": newSamples(1, 300, 1)})

	var run report.Run
	var f fixture
	f.pushCount.Store(1)
	f.pushedBytes.Store(100)
	meter.addCauses(&run, &f, 2)
	expectedTraffic := []report.CauseTraffic{{Cause: "fetch", BytesRead: 1000}, {Cause: "push", WriteCount: 2}}
	assert.Equal(t, &report.Causes{PushCount: 2, PushedBytes: 200, Traffic: expectedTraffic}, run.Causes)
	assert.Equal(t, report.Metric{Name: "store bytes read per push", Value: 5, Unit: "P"}, run.Metrics[0])
}
