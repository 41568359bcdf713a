package report

import (
	"bytes"
	"fmt"

	"github.com/veltrane/packlog/internal/dev/bench/monitor"
)

// TimeTable shows where the time of the pushes of one or more runs went. Times are in milliseconds.
type TimeTable struct {
	RunCount int `json:"run_count"`
	// PushCount counts the pushes with complete records, which all fields but the outcomes describe.
	PushCount int     `json:"push_count"`
	Measured  Outcome `json:"measured"`
	// Limit is the outcome of an ideal protocol in which ColdShare of the pushes read their bases, as measured. In WarmLimit none does.
	Limit     Outcome `json:"limit"`
	WarmLimit Outcome `json:"warm_limit"`
	ColdShare float64 `json:"cold_share"`
	// Phases ends with the whole push.
	Phases   []Phase    `json:"phases"`
	Shares   []Share    `json:"shares"`
	Machines []Machines `json:"machines"`
	// SlowestReasons counts the slowest 1% of the pushes by their reason, and Slowest holds the first few.
	SlowestReasons map[string]int `json:"slowest_reasons"`
	Slowest        []SlowPush     `json:"slowest"`
}

// Outcome summarizes all pushes of a run, or is the mean of several runs.
type Outcome struct {
	P50 float64 `json:"p50_ms"`
	P99 float64 `json:"p99_ms"`
	// LastEnd is the time from the start of the first push to the end of the last.
	LastEnd float64 `json:"last_end_ms"`
}

// AddWeighted adds the product of other and weight to o.
func (o *Outcome) AddWeighted(other Outcome, weight float64) {
	*o = Outcome{P50: o.P50 + weight*other.P50, P99: o.P99 + weight*other.P99, LastEnd: o.LastEnd + weight*other.LastEnd}
}

// Phase describes the duration of one phase of a push.
type Phase struct {
	Name string  `json:"name"`
	Mean float64 `json:"mean_ms"`
	P50  float64 `json:"p50_ms"`
	P90  float64 `json:"p90_ms"`
	P99  float64 `json:"p99_ms"`
	Max  float64 `json:"max_ms"`
	// SlowestMean is the mean in the slowest 1% of the pushes.
	SlowestMean float64 `json:"slowest_mean_ms"`
	// The times from the first push until half, 90% and all of the instances had finished the phase for all their pushes.
	HalfFinished float64 `json:"half_finished_ms"`
	MostFinished float64 `json:"most_finished_ms"`
	AllFinished  float64 `json:"all_finished_ms"`
}

// Share is the fraction of the latency that an activity took, in the fastest 90% and in the slowest 1% of the pushes.
type Share struct {
	Activity string  `json:"activity"`
	Fastest  float64 `json:"fastest"`
	Slowest  float64 `json:"slowest"`
}

// Machines describes the machines with one role, until 90% of the instances had finished.
type Machines struct {
	Role  string        `json:"role"`
	Count int           `json:"count"`
	Mean  monitor.Usage `json:"mean"`
	// MinIdle is the idle share of the busiest one.
	MinIdle float64 `json:"min_idle"`
}

// SlowPush explains the latency of one push.
type SlowPush struct {
	// Start counts from the first push.
	Start    float64 `json:"start_ms"`
	Latency  float64 `json:"latency_ms"`
	Instance string  `json:"instance"`
	// Activity exceeded its median by Excess, more than any other.
	Activity string  `json:"activity"`
	Excess   float64 `json:"excess_ms"`
	Reason   string  `json:"reason"`
}

func (t *TimeTable) appendTables(text *bytes.Buffer) {
	for _, rows := range [][]string{t.formatOutcomes(), t.formatPhases(), t.formatShares(), t.formatMachines(), t.formatSlowest()} {
		text.WriteString("\n")
		appendRows(text, rows)
	}
	fmt.Fprintf(text, "  the slowest 1%%: %s\n", formatMap(t.SlowestReasons, "%s (%d)"))
}

func (t *TimeTable) formatOutcomes() []string {
	formatRow := func(name string, outcome Outcome) string {
		return fmt.Sprintf("%s\t%.0f\t%.0f\t%.0f\t", name, outcome.P50, outcome.P99, outcome.LastEnd)
	}
	return []string{
		"pushes, ms\tp50\tp99\tlast ok\t", formatRow("measured", t.Measured),
		formatRow(fmt.Sprintf("limit, %.0f%% cold", 100*t.ColdShare), t.Limit), formatRow("limit, all warm", t.WarmLimit),
	}
}

func (t *TimeTable) formatPhases() []string {
	rows := []string{"phase, ms\tmean\tp50\tp90\tp99\tmax\tslowest 1%\tfinished on half\ton 90%\ton all\t"}
	for _, phase := range t.Phases {
		rows = append(rows, fmt.Sprintf("%s\t%.0f\t%.0f\t%.0f\t%.0f\t%.0f\t%.0f\t%.0f\t%.0f\t%.0f\t", phase.Name,
			phase.Mean, phase.P50, phase.P90, phase.P99, phase.Max, phase.SlowestMean, phase.HalfFinished, phase.MostFinished, phase.AllFinished))
	}
	return rows
}

func (t *TimeTable) formatShares() []string {
	rows := []string{"share of the latency, %\tfastest 90%\tslowest 1%\t"}
	for _, share := range t.Shares {
		rows = append(rows, fmt.Sprintf("%s\t%.1f\t%.1f\t", share.Activity, 100*share.Fastest, 100*share.Slowest))
	}
	return rows
}

func (t *TimeTable) formatMachines() []string {
	rows := []string{"machines until 90%\tcount\t% user\tsystem\tstolen\tidle\tleast idle\tdisk busy\tMB/s in\tout\tloopback\t"}
	for _, machines := range t.Machines {
		mean := machines.Mean
		rows = append(rows, fmt.Sprintf("%s\t%d\t%.0f\t%.0f\t%.0f\t%.0f\t%.0f\t%.0f\t%.0f\t%.0f\t%.0f\t", machines.Role, machines.Count,
			100*mean.User, 100*mean.System, 100*mean.Stolen, 100*mean.Idle, 100*machines.MinIdle, 100*mean.DiskBusy,
			mean.ReceiveRate/1e6, mean.SendRate/1e6, mean.LoopbackRate/1e6))
	}
	return rows
}

func (t *TimeTable) formatSlowest() []string {
	rows := []string{"slowest, ms\tstarted at\tinstance\tlargest excess over the median\tms\treason\t"}
	for _, push := range t.Slowest {
		rows = append(rows, fmt.Sprintf("%.0f\t%.0f\t%s\t%s\t%.0f\t%s\t", push.Latency, push.Start, push.Instance, push.Activity, push.Excess, push.Reason))
	}
	return rows
}
