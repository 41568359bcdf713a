// Package timetable shows where the time of a run's pushes went. It joins three records of each push:
// the client's, the log lines of its instances, and the store requests that the fault proxies traced.
package timetable

import (
	"slices"
	"time"

	"github.com/veltrane/packlog/internal/dev/bench/monitor"
	"github.com/veltrane/packlog/internal/dev/faultproxy"
)

// Trace is what one generator recorded of one run. Its times are those of the generator's clock.
type Trace struct {
	// RunID is the same for all generators of a run.
	RunID string    `json:"run_id"`
	Start time.Time `json:"start"`
	// ClockOffset is how far the clock of the first fault proxy is ahead of the generator's.
	ClockOffset time.Duration `json:"clock_offset_ns"`
	Pushes      []Push        `json:"pushes"`
	// Machines has one element for each monitor, in the same order for all generators.
	Machines []monitor.Recording `json:"machines"`
	// Only one generator of a run records Requests, and the Latency that the proxies injected.
	Requests []faultproxy.TraceEntry `json:"requests"`
	Latency  faultproxy.Latency      `json:"latency"`
}

// Push is the client's record of one push.
type Push struct {
	// RequestID is that of each of its HTTP requests.
	RequestID string `json:"request_id"`
	// Address is the HOST:PORT that received the POST.
	Address  string `json:"address"`
	PackSize int    `json:"pack_size"`
	// IsRepeated means that an attempt failed.
	IsRepeated bool `json:"is_repeated,omitempty"`
	// Due is the scheduled time. AdvertisementStart and PostStart are those of the last attempt.
	Due                time.Time `json:"due"`
	Start              time.Time `json:"start"`
	AdvertisementStart time.Time `json:"advertisement_start"`
	PostStart          time.Time `json:"post_start"`
	End                time.Time `json:"end"`
}

// mergeGenerators returns one trace for each run in traces.
func mergeGenerators(traces []*Trace) (runs []*Trace) {
	for _, trace := range traces {
		if len(trace.Requests) > 0 {
			run := *trace
			run.Pushes, run.Machines = slices.Clip(trace.Pushes), slices.Clone(trace.Machines)
			runs = append(runs, &run)
		}
	}
	for _, trace := range traces {
		if index := slices.IndexFunc(runs, func(run *Trace) bool { return run.RunID == trace.RunID }); index >= 0 && len(trace.Requests) == 0 {
			runs[index].addGenerator(trace)
		}
	}
	return runs
}

func (t *Trace) addGenerator(other *Trace) {
	for _, push := range other.Pushes {
		ShiftTimes(other.ClockOffset-t.ClockOffset, &push.Due, &push.Start, &push.AdvertisementStart, &push.PostStart, &push.End)
		t.Pushes = append(t.Pushes, push)
	}
	for index := range min(len(t.Machines), len(other.Machines)) {
		t.Machines[index].Requests = slices.Concat(t.Machines[index].Requests, other.Machines[index].Requests)
	}
}

// ShiftTimes adds offset to each of times that is not zero.
func ShiftTimes(offset time.Duration, times ...*time.Time) {
	for _, instant := range times {
		if !instant.IsZero() {
			*instant = instant.Add(offset)
		}
	}
}
