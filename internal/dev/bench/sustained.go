package bench

import (
	"context"
	"fmt"
	"time"

	"github.com/veltrane/packlog/internal/dev/bench/report"
	"github.com/veltrane/packlog/internal/dev/bench/target"
	"github.com/veltrane/packlog/internal/process/ctxtime"
)

// closedLoopRampUp is the window over which the agents of a closed loop start.
const closedLoopRampUp = time.Second

// Steady measures a moderate, constant rate of pushes to one repository.
type Steady struct {
	TrafficOptions
	Rate     float64       `help:"Pushes per second." default:"10" positive:""`
	Duration time.Duration `help:"Length of the run." default:"30s" positive:""`
	Agents   int           `help:"Number of agents, which push in turn." default:"100" positive:""`
}

// Run runs the workload.
func (w *Steady) Run(ctx context.Context, h *Harness) error {
	return (&Sustained{
		GeneratorOptions: singleGenerator, TrafficOptions: w.TrafficOptions, Agents: w.Agents, Duration: w.Duration, Rates: []float64{w.Rate},
	}).Run(ctx, h)
}

// Sustained measures the throughput of one repository, and whether its latency drifts.
type Sustained struct {
	GeneratorOptions
	TrafficOptions
	Agents   int           `help:"Number of agents." default:"1000" positive:""`
	Duration time.Duration `help:"Length of each run." default:"5m" positive:""`
	Windows  int           `help:"Number of intervals to report separately." default:"10"`
	Rates    []float64     `help:"Offered pushes per second; one run for each. With 0, each agent pushes again as soon as it has its answer." default:"0"`
}

// Run runs the workload.
func (w *Sustained) Run(ctx context.Context, h *Harness) error {
	if err := w.validate(h.options, w.TrafficOptions, 0); err != nil {
		return err
	}
	repository, err := h.setUp(ctx, defaultInstanceCount, "default")
	if err != nil {
		return err
	}
	for _, rate := range w.Rates {
		for _, f := range h.newFixtures(repository) {
			if err := w.runOnFixture(ctx, h, f, rate); err != nil {
				return err
			}
		}
	}
	h.compareWithPeer("throughput", func(run *report.Run) float64 { return run.GetOperation(pushOperation).PerSecond })
	h.compareWithPeer("push p99", getPushP99)
	return nil
}

// prepareAgents returns nil for each agent of another generator.
func (w *Sustained) prepareAgents(ctx context.Context, h *Harness, f *fixture) ([]*agent, error) {
	if w.Generator == 0 {
		if err := h.importFixtures(ctx, f); err != nil {
			return nil, err
		}
	}
	agents, err := f.addAgents(ctx, w.Agents)
	for index, foreign := range agents {
		if !w.ownsAgent(index) {
			delete(f.agents, foreign.branch)
			agents[index], f.hasForeignRefs = nil, true
		}
	}
	if err != nil || w.Generator > 0 {
		f.server = unmeteredTarget{f.server}
		return agents, err
	}
	return agents, h.resetInstances(ctx, f, "", true)
}

func (w *Sustained) runOnFixture(ctx context.Context, h *Harness, f *fixture, rate float64) error {
	w.configureFixture(f)
	agents, err := w.prepareAgents(ctx, h, f)
	if err != nil {
		return err
	}
	label := fmt.Sprintf("%d agents for %s", w.Agents, w.Duration)
	if rate > 0 {
		label = fmt.Sprintf("%g pushes/s by %s", rate, label)
	}
	getDueTime := w.planPushes(h, rate)
	sendTraffic := w.prepareLoad(ctx, h, f, w.Duration)
	var packCounts []int
	var causes causeMeter
	causes.scrapeTarget(ctx, f.server)
	run, err := h.measureRun(ctx, f.server, label, func(results *recorder) {
		results.divideIntoWindows(w.Windows, w.Duration)
		results.pendingOperations.Go(func() { sendTraffic(results) })
		results.pendingOperations.Go(func() { packCounts = w.sampleLivePacks(ctx, f, results) })
		runConcurrently(len(agents), func(index int) {
			if !w.ownsAgent(index) {
				return
			}
			agents[index].pushRepeatedly(ctx, results, func(turn int) (time.Time, bool) {
				return getDueTime(results.startedAt, turn*len(agents)+index)
			})
		})
		results.pendingOperations.Wait()
		results.addWindows()
		addDrift(results.run)
	})
	if err != nil {
		return err
	}
	addCostPerPush(run)
	causes.scrapeTarget(ctx, f.server)
	causes.addCauses(run, f, w.PushGenerators)
	if run.OfferedRate = rate; len(packCounts) > 0 {
		run.AddRange("live packs", packCounts)
		run.AddMetric("live packs after the last window", float64(packCounts[len(packCounts)-1]), "")
	}
	return h.finishRun(ctx, f, run)
}

// sampleLivePacks returns the number of live packs after each window, which shows whether maintenance keeps up.
func (w *Sustained) sampleLivePacks(ctx context.Context, f *fixture, results *recorder) (counts []int) {
	cluster, isPacklog := f.server.(*target.Cluster)
	for index := 1; isPacklog && index <= w.Windows; index++ {
		ctxtime.SleepUntil(ctx, results.startedAt.Add(w.Duration/time.Duration(w.Windows)*time.Duration(index)))
		packs, err := cluster.DescribeLivePacks(ctx, f.name)
		if results.recordFailure(err); err == nil {
			counts = append(counts, packs.Count)
		}
	}
	return counts
}

// planPushes returns a function that gives the time at which a push is due, or false
// if it is after the run. Pushes are numbered in turn over the agents.
func (w *Sustained) planPushes(h *Harness, rate float64) func(start time.Time, number int) (time.Time, bool) {
	arrivals := drawArrivals(h.newRandom(pushStream), getArrivalCount(rate, w.Duration), w.Duration)
	if rate == 0 {
		arrivals = drawArrivals(h.newRandom(pushStream), w.Agents, min(closedLoopRampUp, w.Duration))
	}
	return func(start time.Time, number int) (time.Time, bool) {
		if number < len(arrivals) {
			// Past saturation, the backlog is dropped once it is as long as the run. An agent's first push waits for no other.
			return start.Add(arrivals[number]), number < w.Agents || time.Since(start) < 2*w.Duration+closedLoopRampUp
		}
		return time.Now(), rate == 0 && time.Since(start) < w.Duration
	}
}

// pushRepeatedly pushes at each time that getDueTime returns. It stops at a
// failure, after which the value of the branch is unknown.
func (a *agent) pushRepeatedly(ctx context.Context, results *recorder, getDueTime func(turn int) (time.Time, bool)) {
	for turn := 0; ; turn++ {
		dueAt, isDue := getDueTime(turn)
		if !isDue || !ctxtime.SleepUntil(ctx, dueAt) {
			return
		}
		if a.measurePush(ctx, results, pushOperation, dueAt) != nil {
			return
		}
		if err := a.preparePush(); err != nil {
			results.recordFailure(err)
			return
		}
	}
}
