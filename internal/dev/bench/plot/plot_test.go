package plot_test

import (
	"encoding/xml"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/bench/plot"
	"github.com/veltrane/packlog/internal/dev/bench/report"
)

func newRun(strategy string, scale int) *report.Run {
	latencies := []time.Duration{time.Duration(scale) * time.Millisecond, time.Duration(scale) * time.Second}
	return &report.Run{
		Server: "packlog", Strategy: strategy, Label: "<burst>", InstanceCount: scale, OfferedRate: float64(scale),
		Operations: []report.Operation{report.Summarize("push", latencies, time.Second)},
	}
}

func TestEachChartHasOneLinePerStrategy(t *testing.T) {
	runs := []*report.Run{newRun("cooperative", 200), newRun("group", 10), newRun("cooperative", 1)}
	for _, chart := range []plot.Chart{plot.ChartLatency(runs), plot.ChartInstances(runs), plot.ChartThroughput(runs)} {
		svg, err := chart.RenderSVG()
		require.NoError(t, err)
		var document struct {
			Lines []struct{} `xml:"polyline"`
		}
		require.NoError(t, xml.Unmarshal(svg, &document))
		assert.Len(t, document.Lines, 2)
		assert.NotContains(t, string(svg), "NaN")
	}
	assert.Equal(t, []plot.Point{{1, 1000}, {200, 200_000}}, plot.ChartInstances(runs).Series[0].Points)
}

func TestChartWithoutFiguresIsAnError(t *testing.T) {
	_, err := plot.ChartThroughput([]*report.Run{{}}).RenderSVG()
	require.ErrorContains(t, err, "no run with the figures")
}
