// Package plot draws benchmark reports as small SVG files.
package plot

import (
	"cmp"
	"slices"
	"strings"

	"github.com/veltrane/packlog/internal/dev/bench/report"
)

// ChartLatency returns the cumulative distribution of the push latency of each run.
func ChartLatency(runs []*report.Run) Chart {
	chart := Chart{
		Title: "Push latency",
		X:     Axis{Label: "milliseconds", IsLogarithmic: true}, Y: Axis{Label: "pushes finished, %"},
	}
	for _, run := range runs {
		for percent, latency := range run.GetOperation("push").Percentiles {
			chart.addPoint(run.GetTitle(), latency, float64(percent))
		}
	}
	return chart
}

// ChartInstances returns the p99 of the push latency against the number of instances.
func ChartInstances(runs []*report.Run) Chart {
	chart := Chart{
		Title: "Push p99 against instances", HasMarkers: true,
		X: Axis{Label: "instances", IsLogarithmic: true}, Y: Axis{Label: "p99, milliseconds", IsLogarithmic: true},
	}
	for _, run := range runs {
		chart.addPoint(run.GetTitle(), float64(run.InstanceCount), run.GetOperation("push").P99)
	}
	return chart
}

// ChartThroughput returns the acknowledged pushes per second against the offered rate.
func ChartThroughput(runs []*report.Run) Chart {
	chart := Chart{
		Title: "Throughput against offered load", HasMarkers: true,
		X: Axis{Label: "offered pushes/s"}, Y: Axis{Label: "acknowledged pushes/s"},
	}
	for _, run := range runs {
		if run.OfferedRate > 0 {
			chart.addPoint(strings.TrimSpace(run.Server+" "+run.Strategy), run.OfferedRate, run.GetOperation("push").PerSecond)
		}
	}
	return chart
}

// addPoint adds a point to the series called name, unless a logarithmic axis cannot show it.
func (c *Chart) addPoint(name string, x, y float64) {
	if c.X.IsLogarithmic && x <= 0 || c.Y.IsLogarithmic && y <= 0 {
		return
	}
	index := slices.IndexFunc(c.Series, func(series Series) bool { return series.Name == name })
	if index < 0 {
		index, c.Series = len(c.Series), append(c.Series, Series{Name: name})
	}
	series := &c.Series[index]
	series.Points = append(series.Points, Point{x, y})
	slices.SortStableFunc(series.Points, func(a, b Point) int { return cmp.Compare(a.X, b.X) })
}
