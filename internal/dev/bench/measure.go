package bench

import (
	"context"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/veltrane/packlog/internal/dev/bench/report"
	"github.com/veltrane/packlog/internal/dev/bench/target"
	"github.com/veltrane/packlog/internal/dev/faultproxy"
)

const (
	// pushOperation starts the name of every operation that counts as a push in the cost per push.
	pushOperation    = "push"
	progressInterval = 2 * time.Second
)

// recorder collects the results of one run. It is safe for concurrent use.
type recorder struct {
	startedAt time.Time
	mutex     sync.Mutex
	// arrivalWindows counts each operation in the window in which it was scheduled. It may be nil.
	arrivalWindows []report.Histogram
	// histograms holds, for each kind of operation, one element for each window and one for the time after them.
	histograms   map[string][]report.Histogram
	windowCount  int
	windowLength time.Duration
	run          *report.Run
	// pendingOperations holds operations that outlive the load that started them. The run ends after them.
	pendingOperations sync.WaitGroup
}

// recordOperation adds an operation that was due at scheduledAt and has just ended with err.
func (r *recorder) recordOperation(operation string, scheduledAt time.Time, err error) {
	r.recordLatency(operation, scheduledAt, err == nil)
	if err != nil {
		r.recordFailure(fmt.Errorf("%s: %w", operation, err))
	}
}

// recordLatency is recordOperation for an operation whose failure is recorded elsewhere.
func (r *recorder) recordLatency(operation string, scheduledAt time.Time, isSuccess bool) {
	now := time.Now()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.histograms[operation] == nil {
		r.histograms[operation] = make([]report.Histogram, r.windowCount+1)
	}
	r.histograms[operation][r.getWindowIndex(now)].AddLatency(now.Sub(scheduledAt), isSuccess)
	if r.arrivalWindows != nil {
		r.arrivalWindows[r.getWindowIndex(scheduledAt)].AddLatency(now.Sub(scheduledAt), isSuccess)
	}
}

// recordFailure adds an error or a wrong answer, unless err is nil.
func (r *recorder) recordFailure(err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.run.AddFailure(err)
}

func (r *recorder) formatProgress() string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var text strings.Builder
	for _, operation := range slices.Sorted(maps.Keys(r.histograms)) {
		successCount := 0
		for _, window := range r.histograms[operation] {
			successCount += window.SuccessCount
		}
		fmt.Fprintf(&text, "%s %d, ", operation, successCount)
	}
	return fmt.Sprintf("%sfailures %d", text.String(), r.run.FailureCount)
}

// addOperations summarizes each kind of operation over the whole run.
func (r *recorder) addOperations(elapsed time.Duration) {
	for _, operation := range slices.Sorted(maps.Keys(r.histograms)) {
		var total report.Histogram
		for _, window := range r.histograms[operation] {
			total.AddHistogram(window)
		}
		r.run.Operations = append(r.run.Operations, total.Summarize(operation, elapsed))
	}
}

// measureUntraced runs load against server, and adds a run with its latencies and resource use to the report.
func (h *Harness) measureUntraced(ctx context.Context, server target.Target, label string, load func(*recorder)) (*report.Run, error) {
	endpoints := server.GetEndpoints()
	run := &report.Run{
		Label: label, Server: endpoints.ServerName, Strategy: endpoints.Strategy, InstanceCount: len(endpoints.InstanceURLs),
	}
	h.logf("measuring %s", run.GetTitle())
	runtime.GC() // The garbage of set-up must not be collected during the run.
	before, err := h.prepareStart(ctx, server)
	if err != nil {
		return nil, err
	}
	results := &recorder{histograms: map[string][]report.Histogram{}, run: run}
	results.startedAt = time.Now()
	h.runWithProgress(results.formatProgress, func() {
		load(results)
		results.pendingOperations.Wait()
	})
	elapsed := time.Since(results.startedAt)
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	after, err := server.ReadCounters(ctx)
	if err != nil {
		return nil, err
	}
	run.Seconds, run.CPUSeconds, run.Memory = elapsed.Seconds(), after.GetCPUSecondsSince(before), after.Memory
	run.MachineLoad = min((after.MachineCPUSeconds-before.MachineCPUSeconds)/run.Seconds/float64(runtime.NumCPU()), 1)
	results.addOperations(elapsed)
	if after.Store != nil {
		run.Store = summarizeStore(after.Store.Subtract(*before.Store), countPushes(run))
		run.Store.ProxyRoundTrips = after.ListRoundTripsSince(before)
		run.Store.InjectedLatency = report.ToMilliseconds(after.Faults.GetMeanLatency(run.Store.Requests))
	}
	h.Report.Runs = append(h.Report.Runs, run)
	return run, nil
}

// prepareStart returns the initial counters of server, at the time when the run must start.
func (h *Harness) prepareStart(ctx context.Context, server target.Target) (target.Counters, error) {
	if err := h.waitForStart(ctx, counterLeadTime); err != nil {
		return target.Counters{}, err
	}
	counters, err := server.ReadCounters(ctx)
	if err != nil {
		return counters, err
	}
	return counters, h.waitForStart(ctx, 0)
}

// runWithProgress runs work, and logs the result of formatProgress at intervals until it ends.
func (h *Harness) runWithProgress(formatProgress func() string, work func()) {
	done := make(chan struct{})
	var logger sync.WaitGroup
	logger.Go(func() {
		for ticks := time.Tick(progressInterval); ; {
			select {
			case <-ticks:
				h.logf("  %s", formatProgress())
			case <-done:
				return
			}
		}
	})
	work()
	close(done)
	logger.Wait()
}

// addCostPerPush records the store requests and the server CPU of run, divided by its pushes.
func addCostPerPush(run *report.Run) {
	pushCount := float64(countPushes(run))
	if pushCount == 0 || run.Store == nil {
		return
	}
	run.AddMetric("store requests per push", float64(run.Store.CountRequests())/pushCount, "")
	run.AddMetric("GETs and LISTs per push", float64(run.Store.Requests["GET"]+run.Store.Requests["LIST"])/pushCount, "")
	run.AddMetric("server CPU per push", 1000*run.CPUSeconds[target.ComponentServer]/pushCount, "ms")
}

func countPushes(run *report.Run) int {
	count := 0
	for _, operation := range run.Operations {
		if strings.HasPrefix(operation.Name, pushOperation) && operation.Name != healthyPushOperation {
			count += operation.Count
		}
	}
	return count
}

func summarizeStore(stats faultproxy.Stats, pushCount int) *report.Store {
	store := &report.Store{
		RoundTrip: report.ToMilliseconds(stats.GetMeanRoundTrip()), Requests: stats.Requests,
		BytesRead: stats.BytesRead, BytesWritten: stats.BytesWritten, Dollars: report.GetDollars(stats.Requests),
	}
	if pushCount > 0 {
		store.DollarsPerMillionPushes = store.Dollars * 1e6 / float64(pushCount)
	}
	return store
}

// finishRun measures the maintenance after run, if that was requested, and verifies the repository.
func (h *Harness) finishRun(ctx context.Context, f *fixture, run *report.Run) error {
	if h.options.Maintenance {
		if err := h.addMaintenanceCost(ctx, run, f.name); err != nil {
			return err
		}
	}
	h.logf("verifying")
	f.verify(ctx, run)
	return nil
}

// addMaintenanceCost records the requests of the maintenance that follows the pushes of run:
// what the instances do by themselves, and then a collection with no grace period.
func (h *Harness) addMaintenanceCost(ctx context.Context, run *report.Run, repositoryName string) error {
	if run.Store == nil || countPushes(run) == 0 {
		return nil
	}
	h.logf("settling the repository to measure the cost of maintenance")
	before, err := h.cluster.ReadCounters(ctx)
	if err != nil {
		return err
	}
	if err := h.cluster.WaitUntilQuiet(ctx); err != nil {
		return err
	}
	if err := h.cluster.Settle(ctx, repositoryName); err != nil {
		return err
	}
	after, err := h.cluster.ReadCounters(ctx)
	if err != nil {
		return err
	}
	store := summarizeStore(after.Store.Subtract(*before.Store), countPushes(run))
	run.AddMetric("maintenance after the run", store.DollarsPerMillionPushes, "$ per million pushes")
	return nil
}
