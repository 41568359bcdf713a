package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/veltrane/packlog/internal/dev/bench/report"
	"github.com/veltrane/packlog/internal/dev/chaos"
	"github.com/veltrane/packlog/internal/dev/historycheck"
	"github.com/veltrane/packlog/internal/process/ctxtime"
)

const chaosInstanceCount = 12

// chaosEnvironment makes the instances' own maintenance as aggressive as it can be.
var chaosEnvironment = []string{"PACKLOG_GRACE=0s", "PACKLOG_SWEEP_INTERVAL=10s"}

// Chaos records what clients send and receive under faults, and checks the record against the guarantees.
type Chaos struct {
	Duration       time.Duration `help:"Length of the traffic." default:"1m" positive:""`
	Clients        int           `help:"Concurrent clients." default:"96"`
	Window         time.Duration `help:"Report latencies for each window of this length. The default is a tenth of the duration."`
	History        string        `help:"Write every operation to this file, as JSON lines, for check-history." type:"path" placeholder:"FILE"`
	ExpectNoFaults bool          `help:"Nothing injects faults into the running cluster, so any failed request is a violation."`

	// webhooks and instanceEnvironment are nil unless the cluster is the harness's own.
	webhooks            *chaos.WebhookReceiver
	instanceEnvironment []string
}

// Help is the command's detailed help.
func (*Chaos) Help() string {
	return `On a new cluster it kills, pauses, restarts and cuts off instances, restarts the store, makes store requests
fail in every way, and collects garbage with zero grace. On a running cluster (--urls or --ready-file) it only
records and checks, while something else injects the faults; they must end within --timeout after --duration.`
}

// Validate rejects the options with which a run would prove nothing.
func (c *Chaos) Validate() error {
	if c.Duration < time.Second || c.Clients < 1 || c.Window < 0 {
		return errors.New("--duration must be at least 1s, --clients at least 1, and --window not negative")
	}
	return nil
}

// Run implements the workload.
func (c *Chaos) Run(ctx context.Context, h *Harness) error {
	// An unusable path must fail before the run, not after it.
	historyFile, err := os.Create(cmp.Or(c.History, os.DevNull))
	if err != nil {
		return err
	}
	defer historyFile.Close()
	if err := h.openServers(ctx, chaosInstanceCount); err != nil {
		return err
	}
	var secondActorToken, agentToken string
	if h.cluster.Processes != nil {
		if secondActorToken, err = h.cluster.Processes.SignAdminToken("chaos"); err != nil {
			return err
		}
		if agentToken, err = chaos.CreateAgentToken(ctx, h.cluster.Processes); err != nil {
			return err
		}
		if c.webhooks, err = chaos.StartWebhookReceiver(); err != nil {
			return err
		}
		defer c.webhooks.Close()
		c.instanceEnvironment = slices.Concat(chaosEnvironment, c.webhooks.GetEnvironment())
		if err := h.cluster.Processes.RestartInstances(ctx, c.instanceEnvironment...); err != nil {
			return err
		}
	}
	endpoints := h.cluster.GetEndpoints()
	h.logf("seed %d: %d clients on %d instances for %s", h.options.Seed, c.Clients, len(endpoints.InstanceURLs), c.Duration)
	run := &report.Run{Label: "chaos", Server: endpoints.ServerName, Strategy: endpoints.Strategy, InstanceCount: len(endpoints.InstanceURLs)}
	operations := c.recordTraffic(ctx, h, run, chaos.NewTraffic(chaos.TrafficOptions{
		URLs: endpoints.RequestURLs, Token: endpoints.Token, SecondActorToken: secondActorToken, Namespace: "chaos-" + h.runID,
		AgentToken: agentToken, ClientCount: c.Clients, Seed: h.options.Seed, Cluster: h.cluster.Processes,
	}))
	var writeErr error
	if c.History != "" {
		h.logf("writing %d operations to %s", len(operations), c.History)
		writeErr = errors.Join(historycheck.Write(historyFile, operations), historyFile.Close())
	}
	if ctx.Err() != nil {
		return errors.Join(ctx.Err(), writeErr)
	}
	h.checkOperations(run, operations)
	c.summarizeOperations(run, operations)
	h.Report.Runs = append(h.Report.Runs, run)
	return writeErr
}

func (c *Chaos) recordTraffic(ctx context.Context, h *Harness, run *report.Run, traffic *chaos.Traffic) []*historycheck.Operation {
	trafficContext, cancel := context.WithCancel(ctx)
	defer cancel()
	start, stop := time.Now(), make(chan struct{})
	go func() {
		run.AddFailure(c.injectFaults(ctx, h, run, traffic))
		time.AfterFunc(h.options.Timeout, cancel)
		close(stop)
	}()
	h.runWithProgress(
		func() string { return fmt.Sprint("operations ", len(traffic.GetOperations())) },
		func() { traffic.SendTraffic(trafficContext, stop) })
	<-stop
	run.Seconds = time.Since(start).Seconds()
	if c.webhooks != nil {
		c.auditWebhooks(ctx, h, run, traffic)
	}
	progressContext, cancelProgress := context.WithTimeout(ctx, h.options.Timeout)
	defer cancelProgress()
	run.AddFailure(traffic.ConfirmProgress(progressContext))
	if h.cluster.Processes != nil {
		run.AddFailure(traffic.RestartInstances(ctx))
		run.AddFailure(traffic.VerifyBucket(ctx))
		run.AddFailure(traffic.AuditLogs(ctx))
	}
	finishContext, cancelFinish := context.WithTimeout(ctx, h.options.Timeout)
	defer cancelFinish()
	traffic.Finish(finishContext)
	if h.cluster.Processes != nil || c.ExpectNoFaults {
		for _, failure := range traffic.ListUnexplainedFailures() {
			run.AddFailure(failure)
		}
	}
	return traffic.GetOperations()
}

// auditWebhooks precedes every further write, which could make a sweep visit a repository that it would have missed.
func (c *Chaos) auditWebhooks(ctx context.Context, h *Harness, run *report.Run, traffic *chaos.Traffic) {
	ctx, cancel := context.WithTimeout(ctx, h.options.Timeout)
	defer cancel()
	c.webhooks.StopFaults()
	start := time.Now()
	run.AddFailure(traffic.AuditWebhooks(ctx, c.webhooks))
	messageCount, duplicateCount := c.webhooks.CountMessages()
	run.AddMetric("webhook messages", float64(messageCount), "")
	run.AddMetric("webhook duplicates", float64(duplicateCount), "")
	run.AddMetric("last webhook after the traffic", time.Since(start).Seconds(), "s")
}

// injectFaults returns after c.Duration, or after an error. It only waits if the cluster is not the harness's own.
func (c *Chaos) injectFaults(ctx context.Context, h *Harness, run *report.Run, traffic *chaos.Traffic) error {
	cluster := h.cluster.Processes
	if cluster == nil {
		ctxtime.Sleep(ctx, c.Duration)
		return nil
	}
	injector := chaos.Injector{Cluster: cluster, Traffic: traffic, InstanceEnvironment: c.instanceEnvironment, Seed: h.options.Seed, Duration: c.Duration}
	counts, injectErr := injector.Run(ctx)
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		run.AddMetric(name, float64(counts[name]), "")
	}
	stats, statsErr := cluster.Proxy.GetStats(ctx)
	for _, fault := range slices.Sorted(maps.Keys(stats.Faults)) {
		run.AddMetric("store requests with fault "+string(fault), float64(stats.Faults[fault]), "")
	}
	run.Store = summarizeStore(stats, 0)
	return errors.Join(injectErr, statsErr)
}

// summarizeOperations adds the latencies of each outcome, and those of each kind in each window.
func (c *Chaos) summarizeOperations(run *report.Run, operations []*historycheck.Operation) {
	window := cmp.Or(c.Window, c.Duration/10)
	byOutcome, byWindow := map[string][]time.Duration{}, map[string][]time.Duration{}
	for _, operation := range operations {
		latency := operation.Return - operation.Call
		name := fmt.Sprint(operation.Kind, " ", operation.Outcome)
		byOutcome[name] = append(byOutcome[name], latency)
		if operation.Outcome != historycheck.OutcomeUnknown {
			name = string(operation.Kind) + " answered"
		}
		if slices.Contains([]historycheck.Kind{historycheck.KindList, historycheck.KindPush, historycheck.KindFetch}, operation.Kind) {
			name = fmt.Sprintf("%s from %7.1f s", name, operation.Call.Truncate(window).Seconds())
			byWindow[name] = append(byWindow[name], latency)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(byOutcome)) {
		run.Operations = append(run.Operations, report.Summarize(name, byOutcome[name], c.Duration))
	}
	for _, name := range slices.Sorted(maps.Keys(byWindow)) {
		run.Operations = append(run.Operations, report.Summarize(name, byWindow[name], window))
	}
}
