package bench

import (
	"context"
	"fmt"
	"time"

	"github.com/veltrane/packlog/internal/dev/bench/repogen"
	"github.com/veltrane/packlog/internal/dev/bench/report"
	"github.com/veltrane/packlog/internal/dev/bench/stockgit"
)

// The streams of Harness.newRandom.
const (
	pushStream uint64 = iota
	cloneStream
	faultStream
	creationStream
	cutOffStream
	popularityStream
	listingStream
	checkoutStream
	mergeStream
	hotSetStream
	oldFetchStream
)

const largePushSize = 10 << 20

// BurstOptions describes the pushes of a burst, each by one agent to its own branch.
type BurstOptions struct {
	TrafficOptions
	Pushes           int  `help:"Number of agents, each of which pushes once." default:"300" positive:""`
	StockGit         bool `help:"Push with git processes, and check that each push is visible at once on another instance." xor:"push-client"`
	LargePushes      int  `help:"Number of the pushes that also add a 10 MiB binary file. They are reported separately."`
	RefLimitedTokens bool `help:"Give each agent a token that may write only its own branches."`
}

// prepareBurst creates the pushes of a burst over spread, and returns the function that sends them from start.
func (o BurstOptions) prepareBurst(
	ctx context.Context, h *Harness, f *fixture, spread time.Duration, generator GeneratorOptions,
) (func(results *recorder, start time.Time), error) {
	o.configureFixture(f)
	agents, err := o.addAgents(ctx, f)
	if err != nil {
		return nil, err
	}
	if o.RefLimitedTokens {
		if err := limitTokens(agents); err != nil {
			return nil, err
		}
	}
	var checkouts []stockgit.Directory
	if o.StockGit {
		if checkouts, err = h.createCheckouts(ctx, f, agents); err != nil {
			return nil, err
		}
	}
	for index, agent := range agents {
		if !generator.ownsAgent(index) {
			agent.recordPushStart()
		}
	}
	arrivals := drawArrivals(h.newRandom(pushStream), o.Pushes, spread)
	return func(results *recorder, start time.Time) {
		runOpenLoop(ctx, start, arrivals, func(index int, scheduledAt time.Time) {
			if !generator.ownsAgent(index) {
				return
			}
			operation := pushOperation
			if agents[index].generator.AssetSize > 0 {
				operation += ", large"
			}
			if !o.StockGit {
				_ = agents[index].measurePush(ctx, results, operation, scheduledAt)
				return
			}
			results.recordOperation(operation, scheduledAt, agents[index].pushWithStockGit(ctx, checkouts[index]))
			agents[index].checkVisibilityElsewhere(ctx, results)
		})
	}, nil
}

// addAgents adds the agents of the burst, with the large pushes evenly spaced among them.
func (o BurstOptions) addAgents(ctx context.Context, f *fixture) ([]*agent, error) {
	agents := f.addUnpreparedAgents(o.Pushes)
	for index := range o.LargePushes {
		agents[index*o.Pushes/o.LargePushes].generator.AssetSize = largePushSize
	}
	return agents, preparePushes(ctx, agents)
}

func (o BurstOptions) formatLabel(spread time.Duration) string {
	label := fmt.Sprintf("%d pushes in %s", o.Pushes, spread)
	if spread == 0 {
		label = fmt.Sprintf("%d pushes at once", o.Pushes)
	}
	if o.StockGit {
		label += " with stock git"
	}
	if o.RefLimitedTokens {
		label += " with ref-limited tokens"
	}
	return label
}

// Burst measures many agents that push to their own branches of one repository within seconds.
type Burst struct {
	BurstOptions
	Spread     []time.Duration `help:"Windows over which the pushes arrive; one run for each." default:"2s,0s"`
	Strategies []string        `help:"Commit strategies to compare, such as cooperative,group,backoff." placeholder:"NAME"`
	Cold       bool            `help:"Do not warm up the instances."`
}

// burstCase is one run of Burst, on its own copy of the repository.
type burstCase struct {
	fixture  *fixture
	spread   time.Duration
	strategy string
}

// Run runs the workload.
func (w *Burst) Run(ctx context.Context, h *Harness) error {
	repository, err := h.setUp(ctx, defaultInstanceCount, "default")
	if err != nil {
		return err
	}
	cases, err := w.importCases(ctx, h, repository)
	if err != nil {
		return err
	}
	firstRuns := map[time.Duration]*report.Run{}
	for _, burst := range cases {
		run, err := w.runCase(ctx, h, burst)
		if err != nil {
			return err
		}
		if first := firstRuns[burst.spread]; first == nil {
			firstRuns[burst.spread] = run
		} else if burst.strategy != "" {
			name := fmt.Sprintf("push p99 of %s / %s, %s", run.Strategy, first.Strategy, run.Label)
			h.Report.AddRatio(name, getPushP99(run), getPushP99(first))
		}
	}
	h.compareWithPeer("push p99", getPushP99)
	return nil
}

func (w *Burst) importCases(ctx context.Context, h *Harness, repository *repogen.Repository) ([]burstCase, error) {
	strategies := w.Strategies
	if len(strategies) == 0 {
		strategies = []string{""}
	}
	var cases []burstCase
	for _, spread := range w.Spread {
		for _, strategy := range strategies {
			cases = append(cases, burstCase{h.newFixture(h.cluster, repository), spread, strategy})
		}
		if h.peer != nil {
			cases = append(cases, burstCase{fixture: h.newFixture(h.peer, repository), spread: spread})
		}
	}
	fixtures := make([]*fixture, len(cases))
	for i, burst := range cases {
		fixtures[i] = burst.fixture
	}
	return cases, h.importFixtures(ctx, fixtures...)
}

func (w *Burst) runCase(ctx context.Context, h *Harness, burst burstCase) (*report.Run, error) {
	f := burst.fixture
	sendPushes, err := w.prepareBurst(ctx, h, f, burst.spread, singleGenerator)
	if err != nil {
		return nil, err
	}
	sendTraffic := w.prepareLoad(ctx, h, f, max(burst.spread, time.Second))
	if err := h.resetInstances(ctx, f, burst.strategy, !w.Cold); err != nil {
		return nil, err
	}
	run, err := h.measureRun(ctx, f.server, w.formatLabel(burst.spread), func(results *recorder) {
		runLoads(results, sendTraffic, func(results *recorder) { sendPushes(results, results.startedAt) })
	})
	if err != nil {
		return nil, err
	}
	if burst.spread > 0 {
		run.OfferedRate = float64(w.Pushes) / burst.spread.Seconds()
	}
	return run, h.finishRun(ctx, f, run)
}
