package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"time"

	"github.com/veltrane/packlog/internal/dev/bench/monitor"
	"github.com/veltrane/packlog/internal/dev/bench/report"
	"github.com/veltrane/packlog/internal/dev/bench/target"
	"github.com/veltrane/packlog/internal/dev/bench/timetable"
	"github.com/veltrane/packlog/internal/dev/faultproxy"
	"github.com/veltrane/packlog/internal/process/ctxtime"
)

const (
	// logDelay lets the instances write the lines of the last requests.
	logDelay = 200 * time.Millisecond
	// otherGeneratorsDelay keeps the store's trace running for the last pushes of the other generators.
	otherGeneratorsDelay = 3 * time.Second
	// traceLeadTime lets all proxies start their traces before Options.TraceAfter has passed.
	traceLeadTime = time.Second
)

// measureRun runs load against server, and adds a run to the report, with a breakdown if the options ask for it.
func (h *Harness) measureRun(ctx context.Context, server target.Target, label string, load func(*recorder)) (run *report.Run, err error) {
	if h.pushTracer == nil || server.GetEndpoints().ServerName == target.PeerName {
		return h.measureUntraced(ctx, server, label, load)
	}
	monitors, stopMonitor, err := h.openMonitors(ctx)
	if err != nil {
		return nil, err
	}
	defer stopMonitor()
	trace := &timetable.Trace{RunID: fmt.Sprint(h.runID, "-", len(h.Report.Runs)), ClockOffset: h.cluster.MeasureProxyClockOffset(ctx)}
	if run, err = h.measureTraced(ctx, server, label, load, trace); err != nil {
		return nil, err
	}
	if len(trace.Pushes) > 0 && ctxtime.Sleep(ctx, logDelay) {
		if trace.Machines, err = h.readMonitors(ctx, monitors, trace.Start); err != nil {
			return nil, err
		}
	}
	if len(trace.Requests) > 0 {
		run.Breakdown = timetable.BuildBreakdown(trace)
	}
	return run, h.writeTrace(trace)
}

// measureTraced is measureUntraced, and adds to trace the pushes and the store requests from Options.TraceAfter on.
func (h *Harness) measureTraced(ctx context.Context, server target.Target, label string, load func(*recorder), trace *timetable.Trace) (*report.Run, error) {
	_, isUnmetered := server.(unmeteredTarget)
	isDelayed := h.options.TraceAfter > traceLeadTime && h.cluster.HasProxies()
	if !isUnmetered && !isDelayed {
		if err := h.cluster.StartStoreTrace(ctx); err != nil {
			return nil, err
		}
	}
	var startErr error
	run, err := h.measureUntraced(ctx, server, label, func(results *recorder) {
		trace.Start = results.startedAt.Add(h.options.TraceAfter)
		if !isUnmetered && isDelayed {
			results.pendingOperations.Go(func() {
				ctxtime.SleepUntil(ctx, trace.Start.Add(-traceLeadTime))
				startErr = h.cluster.StartStoreTrace(ctx)
			})
		}
		load(results)
	})
	trace.Pushes = slices.DeleteFunc(h.pushTracer.takePushes(), func(push timetable.Push) bool { return push.Due.Before(trace.Start) })
	if err = errors.Join(err, startErr); isUnmetered {
		return run, err
	}
	return run, errors.Join(err, h.addStoreRequests(ctx, trace))
}

// addStoreRequests stops the store's trace, and adds to trace the requests that arrived after trace.Start.
func (h *Harness) addStoreRequests(ctx context.Context, trace *timetable.Trace) error {
	if !h.options.StartAt.IsZero() {
		ctxtime.Sleep(ctx, otherGeneratorsDelay)
	}
	requests, err := h.cluster.StopStoreTrace(ctx)
	if err != nil {
		return err
	}
	trace.Requests = slices.DeleteFunc(requests, func(request faultproxy.TraceEntry) bool { return request.Start.Before(trace.Start) })
	trace.Latency, err = h.cluster.ReadStoreLatency(ctx)
	return err
}

// openMonitors returns those of Options.MonitorURLs, or else starts one for this machine.
func (h *Harness) openMonitors(ctx context.Context) (monitors []monitor.Client, stop func(), _ error) {
	for _, url := range h.options.MonitorURLs {
		client := monitor.Client{URL: url}
		if _, err := client.ReadClock(ctx); err != nil {
			return nil, nil, err
		}
		monitors = append(monitors, client)
	}
	if len(monitors) > 0 {
		return monitors, func() {}, nil
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, nil, err
	}
	ctx, stop = context.WithCancel(ctx)
	// If it fails, so does readMonitors.
	go func() {
		_ = monitor.Serve(ctx, listener, monitor.Options{Role: "local", Logs: h.cluster.FindLogDirectory()})
	}()
	return []monitor.Client{{URL: "http://" + listener.Addr().String()}}, stop, nil
}

// readMonitors returns the recordings since start, in the time of this machine.
func (h *Harness) readMonitors(ctx context.Context, monitors []monitor.Client, start time.Time) ([]monitor.Recording, error) {
	recordings := make([]monitor.Recording, len(monitors))
	return recordings, runWorkers(ctx, len(monitors), len(monitors), func(index int) (err error) {
		offset := target.MeasureClockOffset(ctx, monitors[index].ReadClock)
		recording := &recordings[index]
		*recording, err = monitors[index].ReadRecording(ctx, time.Since(start)+time.Second, h.pushTracer.requestIDPrefix)
		for index := range recording.Samples {
			timetable.ShiftTimes(-offset, &recording.Samples[index].Time)
		}
		return err
	})
}

func (h *Harness) writeTrace(trace *timetable.Trace) error {
	if h.options.Trace == "" {
		return nil
	}
	encoded, err := json.Marshal(trace)
	if err != nil {
		return err
	}
	return os.WriteFile(h.options.Trace, encoded, 0o600)
}

// TimeTable prints one breakdown for the traces of several generators or runs.
type TimeTable struct {
	Files []string `arg:"" type:"existingfile" help:"Files that --trace wrote. Each run needs that of generator 0."`
}

// Run adds the breakdown to the report.
func (c *TimeTable) Run(h *Harness) error {
	traces := make([]*timetable.Trace, len(c.Files))
	for index, path := range c.Files {
		encoded, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		traces[index] = &timetable.Trace{}
		if err := json.Unmarshal(encoded, traces[index]); err != nil {
			return fmt.Errorf("%s is not a file of --trace: %w", path, err)
		}
	}
	breakdown := timetable.BuildBreakdown(traces...)
	if len(breakdown.Requests) == 0 {
		return errors.New("no file has store requests: expected the --trace of generator 0")
	}
	h.Report.Runs = append(h.Report.Runs, &report.Run{Server: "packlog", Label: fmt.Sprintf("%d traces", len(traces)), Breakdown: breakdown})
	return nil
}
