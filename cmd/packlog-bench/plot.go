package main

import (
	"encoding/json"
	"fmt"
	"os"

	"github.com/veltrane/packlog/internal/dev/bench/plot"
	"github.com/veltrane/packlog/internal/dev/bench/report"
	"github.com/veltrane/packlog/internal/process/textfile"
)

type plotCommand struct {
	Kind    string   `arg:"" enum:"latency,instances,throughput" help:"The plot: ${enum}."`
	Reports []string `arg:"" type:"existingfile" help:"Reports that --json printed."`
	Output  string   `short:"o" required:"" type:"path" placeholder:"FILE" help:"The SVG file to write."`
}

func (c *plotCommand) Help() string {
	return `Examples:

  packlog-bench burst --strategies cooperative,group --json > burst.json
  packlog-bench plot latency burst.json -o latency.svg`
}

func (c *plotCommand) Run() error {
	var runs []*report.Run
	for _, path := range c.Reports {
		data, err := textfile.Read(path)
		if err != nil {
			return err
		}
		var results report.Report
		if err := json.Unmarshal(data, &results); err != nil {
			return fmt.Errorf("%s is not a report that --json printed: %w", path, err)
		}
		runs = append(runs, results.Runs...)
	}
	createChart := map[string]func([]*report.Run) plot.Chart{
		"latency": plot.ChartLatency, "instances": plot.ChartInstances, "throughput": plot.ChartThroughput,
	}[c.Kind]
	svg, err := createChart(runs).RenderSVG()
	if err != nil {
		return err
	}
	return os.WriteFile(c.Output, svg, 0o644) //nolint:gosec // A plot is meant to be published.
}
