package report

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
)

// maxRoundTripInflation is the ratio of R to the injected latency above which the store or the machine is saturated.
const maxRoundTripInflation = 1.2

// WriteTable prints the report for a terminal.
func (r *Report) WriteTable(output io.Writer) error {
	var text bytes.Buffer
	fmt.Fprintf(&text, "%s: seed %d, %d cores", r.Workload, r.Seed, r.CoreCount)
	if r.Repository != "" {
		fmt.Fprintf(&text, ", repository of %s", r.Repository)
	}
	text.WriteString("\n")
	for _, run := range r.Runs {
		run.appendTable(&text)
	}
	if len(r.Comparisons) > 0 {
		text.WriteString("\n")
		appendMetrics(&text, "", r.Comparisons)
	}
	_, err := text.WriteTo(output)
	return err
}

// GetTitle names the run's server, strategy and label.
func (r *Run) GetTitle() string {
	return strings.TrimSpace(r.Server+" "+r.Strategy) + ", " + r.Label
}

func (r *Run) appendTable(text *bytes.Buffer) {
	text.WriteString("\n" + r.GetTitle())
	if r.InstanceCount > 0 {
		fmt.Fprintf(text, " (instances: %d, %.1f s)", r.InstanceCount, r.Seconds)
	}
	text.WriteString("\n")
	r.appendOperations(text)
	if r.Store != nil {
		r.Store.appendSummary(text)
	}
	if len(r.CPUSeconds) > 0 {
		fmt.Fprintf(text, "  CPU seconds: %s; machine %.0f%% busy\n", formatMap(r.CPUSeconds, "%s %.2f"), 100*r.MachineLoad)
	}
	if memory := r.Memory; memory != nil {
		fmt.Fprintf(text, "  resident MiB per instance: mean %.1f, max %.1f, peak %.1f\n",
			memory.MeanMiB, memory.MaxMiB, memory.PeakMiB)
	}
	appendMetrics(text, "  ", r.Metrics)
	if r.Causes != nil {
		r.Causes.appendTable(text)
	}
	if r.Breakdown != nil {
		r.Breakdown.appendTables(text)
	}
	if r.Timeline != nil {
		r.Timeline.appendTables(text)
	}
	if r.FailureCount > 0 {
		fmt.Fprintf(text, "  FAILURES: %d\n    %s\n", r.FailureCount, strings.Join(r.Failures, "\n    "))
	}
}

func (s *Store) appendSummary(text *bytes.Buffer) {
	fmt.Fprintf(text, "  store: R %.1f ms; %s; %.1f MB read, %.1f MB written; $%.4f", s.RoundTrip,
		formatMap(s.Requests, "%s %d"), float64(s.BytesRead)/1e6, float64(s.BytesWritten)/1e6, s.Dollars)
	if s.DollarsPerMillionPushes > 0 {
		fmt.Fprintf(text, ", $%.2f per million pushes", s.DollarsPerMillionPushes)
	}
	text.WriteString("\n")
	if len(s.ProxyRoundTrips) > 0 {
		fmt.Fprintf(text, "  R of each proxy, ms: %.0f\n", s.ProxyRoundTrips)
	}
	if s.InjectedLatency > 0 && s.RoundTrip > maxRoundTripInflation*s.InjectedLatency {
		fmt.Fprintf(text, "  WARNING: R is %.1f times the injected %.0f ms, so the figures in R understate the latency\n",
			s.RoundTrip/s.InjectedLatency, s.InjectedLatency)
	}
}

func (r *Run) appendOperations(text *bytes.Buffer) {
	if len(r.Operations) == 0 {
		return
	}
	rows := []string{"operation\tcount\tper s\tp50 ms\tp99 ms\tmax ms\tp50 R\tp99 R\tmax R\t"}
	for _, operation := range slices.Concat(r.Operations, r.Windows) {
		rows = append(rows, fmt.Sprintf("%s\t%d\t%.1f\t%.0f\t%.0f\t%.0f\t%s\t%s\t%s\t",
			operation.Name, operation.Count, operation.PerSecond, operation.P50, operation.P99, operation.Max,
			r.formatRoundTrips(operation.P50), r.formatRoundTrips(operation.P99), r.formatRoundTrips(operation.Max)))
	}
	appendRows(text, rows)
}

// appendRows aligns rows, whose cells end with tabs.
func appendRows(text *bytes.Buffer, rows []string) {
	// The table writes to a bytes.Buffer, which does not fail.
	table := tabwriter.NewWriter(text, 0, 0, 2, ' ', tabwriter.AlignRight)
	_, _ = fmt.Fprintln(table, strings.Join(rows, "\n"))
	_ = table.Flush()
}

func (r *Run) formatRoundTrips(milliseconds float64) string {
	if r.Store == nil || r.Store.RoundTrip == 0 {
		return "-"
	}
	return fmt.Sprintf("%.2f", milliseconds/r.Store.RoundTrip)
}

func formatMap[Value any](values map[string]Value, format string) string {
	var parts []string
	for _, key := range slices.Sorted(maps.Keys(values)) {
		parts = append(parts, fmt.Sprintf(format, key, values[key]))
	}
	return strings.Join(parts, ", ")
}

func appendMetrics(text *bytes.Buffer, indent string, metrics []Metric) {
	for _, metric := range metrics {
		value := strings.TrimSuffix(strings.TrimRight(fmt.Sprintf("%.3f", metric.Value), "0"), ".")
		if metric.Max > metric.Value {
			value += fmt.Sprintf(" (max %g)", metric.Max)
		}
		fmt.Fprintf(text, "%s%s: %s\n", indent, metric.Name, strings.TrimSpace(value+" "+metric.Unit))
	}
}
