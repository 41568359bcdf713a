package bench

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/veltrane/packlog/internal/dev/bench/report"
	"github.com/veltrane/packlog/internal/dev/faultproxy"
)

// Mixed measures all traffic of a fleet at once. Its memory does not grow with the duration or the number of branches, as long as the expiry rule deletes its half.
type Mixed struct {
	GeneratorOptions
	FailureOptions
	Scale    float64       `help:"Multiplies every rate, the numbers of agents, streams, branches and repositories, and the default of 200 instances." default:"1" positive:""`
	Duration time.Duration `help:"Length of the run." default:"10m" positive:""`
	Windows  int           `help:"Number of intervals to report separately." default:"10" positive:""`

	Agents          int           `help:"Agents of the busiest repository, each with a ref-limited token." default:"5000" positive:""`
	PushRate        float64       `help:"Their pushes per second. Each is fetched at once." default:"1000" positive:""`
	PushesPerBranch int           `help:"Pushes after which an agent starts a new branch from the default branch." default:"4" positive:""`
	AgentBranches   int           `help:"Branches that the agents have before the run." default:"1000000"`
	BranchLifetime  time.Duration `help:"Time after which a finished branch is deleted: half by pushes, and half by an expiry rule, which needs sweeps. 0s keeps them." default:"1m"`
	SmallPushes     bool          `help:"Omit the binary files that give those pushes a median of 20 KiB and a p99 of 3 MiB."`
	MergeRate       float64       `help:"Finished branches per second that the API merges into the default branch." default:"4"`
	CheckoutRate    float64       `help:"Sparse blobless checkouts of the default branch per second." default:"300"`
	OldFetchRate    float64       `help:"Fetches per second, by ID, of a sample of finished branches of all ages." default:"20"`
	UnknownHaves    int           `help:"Commits that the server lacks, among the haves of every second such fetch." default:"256"`
	Streams         int           `help:"Event streams, each of which receives every event." default:"3000"`

	Repositories   int           `help:"Number of other repositories, with Zipf popularity." default:"100000" positive:""`
	FleetRate      float64       `help:"Pushes per second to new branches of those." default:"1500"`
	HotSetInterval time.Duration `help:"Interval at which all of them get another popularity." default:"1m" positive:""`
	CreationRate   float64       `help:"New repositories per second." default:"250"`

	SlowRate  float64 `help:"Fraction of the store requests that take 0.3 to 1 s." default:"0.01"`
	ErrorRate float64 `help:"Fraction of them that get 503, 409 or no reply." default:"0.01"`
}

// mixedTraffic is one part of Mixed in one generator.
type mixedTraffic interface {
	sendTraffic(ctx context.Context, results *recorder)
	// verify checks the stored state after the run.
	verify(ctx context.Context, run *report.Run)
}

// mixedRun holds what the parts of one generator's run share.
type mixedRun struct {
	*Mixed
	harness *Harness
	busiest *fixture
	causes  causeMeter
}

func (w *Mixed) scaleCount(count int) int { return int(math.Ceil(float64(count) * w.Scale)) }

// Run runs the workload.
func (w *Mixed) Run(ctx context.Context, h *Harness) error {
	h.options.Peer = false // The peer has no API.
	if err := errors.Join(w.validateGenerators(h.options, 0), w.validateFailures(h.options.Cluster)); err != nil {
		return err
	}
	if w.scaleCount(w.Agents) < w.PushGenerators {
		return fmt.Errorf("--agents and --scale give %d agents, fewer than --push-generators", w.scaleCount(w.Agents))
	}
	// In the 1,500 files of the shape "default", most concurrent branches conflict.
	repository, err := h.setUp(ctx, w.scaleCount(defaultInstanceCount), "monorepo")
	if err != nil {
		return err
	}
	m := &mixedRun{Mixed: w, harness: h, busiest: h.newFixture(h.cluster, repository)}
	parts, err := m.prepareTraffic(ctx)
	if err != nil {
		return err
	}
	run, err := m.measureTraffic(ctx, parts)
	if err != nil {
		return err
	}
	h.logf("verifying")
	// Verification then reads only what is in the store.
	if err := h.cluster.Restart(ctx, ""); err != nil {
		return err
	}
	return h.cluster.RunWithoutLatency(ctx, func() error {
		for _, part := range parts {
			part.verify(ctx, run)
		}
		return nil
	})
}

// prepareTraffic fills the store, if this is generator 0.
func (m *mixedRun) prepareTraffic(ctx context.Context) ([]mixedTraffic, error) {
	h, others := m.harness, m.newZipfTraffic()
	var err error
	if m.Generator == 0 {
		err = errors.Join(others.fillStore(ctx), h.importFixtures(ctx, m.busiest))
	} else {
		m.busiest.server = unmeteredTarget{m.busiest.server}
		_, err = m.busiest.planAging(h.options.Age)
	}
	if err != nil {
		return nil, err
	}
	m.busiest.repository.Pack = nil // It can have gigabytes.
	busiest, err := m.newBusiestTraffic()
	if err == nil && m.Generator == 0 {
		err = h.cluster.RunWithoutLatency(ctx, func() error {
			return errors.Join(busiest.pushInitialBranches(ctx), busiest.remover.setExpiryRule(ctx), h.cluster.WaitUntilQuiet(ctx))
		})
	}
	if err != nil {
		return nil, err
	}
	return []mixedTraffic{busiest, others}, errors.Join(h.cluster.Restart(ctx, ""), busiest.events.readStartSlot(ctx))
}

func (m *mixedRun) measureTraffic(ctx context.Context, parts []mixedTraffic) (run *report.Run, err error) {
	timeline := &report.Timeline{WindowSeconds: m.Duration.Seconds() / float64(m.Windows), Failures: make([]string, m.Windows)}
	var storedSizes []int64
	loads := []loadFunc{}
	for _, part := range parts {
		loads = append(loads, func(results *recorder) { part.sendTraffic(ctx, results) })
	}
	if m.Generator == 0 {
		loads = append(loads,
			func(results *recorder) { m.sampleResources(ctx, results, timeline) },
			func(results *recorder) { storedSizes = m.sampleStoredBytes(ctx, results) },
			func(results *recorder) { m.injectFailures(ctx, results, timeline.Failures) })
	}
	measure := func() (err error) {
		m.causes.scrapeTarget(ctx, m.busiest.server)
		run, err = m.harness.measureRun(ctx, m.busiest.server, fmt.Sprintf("scale %g for %s", m.Scale, m.Duration), func(results *recorder) {
			results.divideIntoWindows(m.Windows, m.Duration)
			runLoads(results, loads...)
			addStoredBytes(results.run, timeline, storedSizes)
			results.addTimeline(timeline)
		})
		return err
	}
	if cluster := m.harness.cluster; m.Generator > 0 || !cluster.HasProxies() {
		err = measure()
	} else {
		err = cluster.RunWithFaults(ctx, func(faults *faultproxy.Faults) { setFaultRates(faults, m.SlowRate, m.ErrorRate) }, measure)
	}
	if err != nil {
		return nil, err
	}
	if m.PushGenerators == 1 {
		addCostPerPush(run)
	}
	m.causes.scrapeTarget(ctx, m.busiest.server)
	m.causes.addCauses(run, m.busiest, m.PushGenerators)
	return run, nil
}
