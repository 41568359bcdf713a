package bench

import (
	"context"
	"errors"
	"fmt"

	"github.com/veltrane/packlog/internal/dev/bench/repogen"
)

// bytesInstanceCount is the default of the workloads that measure bytes, and not contention.
const bytesInstanceCount = 8

// Duplicates measures what the store receives when many agents commit the same files.
type Duplicates struct {
	Agents          int     `help:"Number of agents, each of which pushes once." default:"150" positive:""`
	Rate            float64 `help:"Pushes per second." default:"5" positive:""`
	DependencyFiles int     `help:"Files that every agent adds, of about 1.5 KB each in a pack." default:"8000" positive:""`
}

// Run runs the workload.
func (w *Duplicates) Run(ctx context.Context, h *Harness) error {
	h.options.Peer = false // The peer has no store.
	return h.runOnEachTarget(ctx, bytesInstanceCount, func(ctx context.Context, h *Harness, f *fixture) error {
		dependencies := repogen.GenerateDependencies(h.options.Seed, w.DependencyFiles)
		agents := f.addUnpreparedAgents(w.Agents)
		for _, added := range agents {
			added.generator.Dependencies = dependencies
		}
		return h.measureStoredPushes(ctx, f, fmt.Sprintf("%d pushes of the same %d files", w.Agents, w.DependencyFiles), agents, w.Rate)
	})
}

// Lockfile measures what the store receives when many agents each insert one line into a large file.
type Lockfile struct {
	Agents       int     `help:"Number of agents, each of which pushes once." default:"300" positive:""`
	Rate         float64 `help:"Pushes per second." default:"30" positive:""`
	LockfileSize int     `help:"Size of the file in bytes." default:"1200000" positive:""`
}

// Run runs the workload.
func (w *Lockfile) Run(ctx context.Context, h *Harness) error {
	h.options.Peer = false // The peer has no store.
	return h.runOnEachTarget(ctx, bytesInstanceCount, func(ctx context.Context, h *Harness, f *fixture) error {
		if err := w.pushLockfile(ctx, h, f); err != nil {
			return err
		}
		agents := f.addUnpreparedAgents(w.Agents)
		for _, added := range agents {
			added.generator.EditsLockfile = true
		}
		return h.measureStoredPushes(ctx, f, fmt.Sprintf("%d edits of a file of %d bytes", w.Agents, w.LockfileSize), agents, w.Rate)
	})
}

func (w *Lockfile) pushLockfile(ctx context.Context, h *Harness, f *fixture) error {
	repository, request, err := f.repository.AddLockfile(h.options.Seed, w.LockfileSize)
	if err != nil {
		return err
	}
	f.repository = repository
	f.setExpectedHead(repository.GetHead().ID)
	return h.cluster.RunWithoutLatency(ctx, func() error {
		return errors.Join(getPushError(f.getInstanceClient(0).Push(ctx, f.name, request)), f.server.Settle(ctx, f.name))
	})
}

// measureStoredPushes measures one push of each of agents on warm instances, with the maintenance that follows.
func (h *Harness) measureStoredPushes(ctx context.Context, f *fixture, label string, agents []*agent, rate float64) error {
	if err := errors.Join(preparePushes(ctx, agents), h.resetInstances(ctx, f, "", true)); err != nil {
		return err
	}
	arrivals := drawArrivals(h.newRandom(pushStream), len(agents), getArrivalWindow(len(agents), rate))
	var causes causeMeter
	causes.scrapeTarget(ctx, f.server)
	run, err := h.measureRun(ctx, f.server, label, func(results *recorder) {
		pushOnce(ctx, results, agents, arrivals)
		results.recordFailure(h.cluster.WaitUntilQuiet(ctx))
	})
	if err != nil {
		return err
	}
	run.OfferedRate = rate
	run.AddMetric("pushed", float64(f.pushedBytes.Load())/1e6, "MB")
	addCostPerPush(run)
	causes.scrapeTarget(ctx, f.server)
	causes.addCauses(run, f, 1)
	return h.finishRun(ctx, f, run)
}
