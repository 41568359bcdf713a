package report_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/veltrane/packlog/internal/dev/bench/report"
)

func TestSummarizeUsesNearestRank(t *testing.T) {
	var latencies []time.Duration
	for milliseconds := 300; milliseconds > 0; milliseconds-- {
		latencies = append(latencies, time.Duration(milliseconds)*time.Millisecond)
	}
	summary := report.Summarize("push", latencies, 2*time.Second)
	assert.Equal(t, []float64{1, 150, 297, 300, 150},
		[]float64{summary.Percentiles[0], summary.P50, summary.P99, summary.Max, summary.PerSecond})
}

func TestDollarsFollowS3Prices(t *testing.T) {
	assert.InDelta(t, 10.8, report.GetDollars(map[string]int64{"PUT": 1e6, "LIST": 1e6, "GET": 2e6, "DELETE": 1e6}), 1e-9)
}
