package bench

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/veltrane/packlog/internal/dev/bench/repogen"
	"github.com/veltrane/packlog/internal/process/ctxtime"
)

// History measures a cold instance on a repository that has received many pushes.
type History struct {
	Pushes        int           `help:"Number of pushes in the repository's history." default:"50000" positive:""`
	AgentBranches []int         `help:"Number of branches that the pushes go to; one run for each." default:"300,50000" positive:""`
	Concurrency   int           `help:"Concurrent pushes while the history is written." default:"300" positive:""`
	Samples       int           `help:"Cold instances that list the refs; as many others clone with depth 1." default:"5" positive:""`
	Settle        bool          `help:"Run packlog gc before the measurement. By default only the instances' own maintenance has run."`
	Grace         time.Duration `help:"While the history is written, delete the packs that were replaced this long ago. 0s keeps them: about 100 KB per push." placeholder:"DURATION"`
}

// Run runs the workload.
func (w *History) Run(ctx context.Context, h *Harness) error {
	h.options.Peer = false // The peer has no cold state.
	repository, err := h.setUp(ctx, 2*w.Samples+1, "default")
	if err != nil {
		return err
	}
	for _, branchCount := range w.AgentBranches {
		if err := w.runOnFixture(ctx, h, h.newFixture(h.cluster, repository), min(branchCount, w.Pushes)); err != nil {
			return err
		}
	}
	return nil
}

func (w *History) runOnFixture(ctx context.Context, h *Harness, f *fixture, branchCount int) error {
	if err := h.importFixtures(ctx, f); err != nil {
		return err
	}
	err := h.cluster.RunWithoutLatency(ctx, func() error {
		err := w.runWithCollection(ctx, h, func(ctx context.Context) error {
			return h.pushHistory(ctx, f, w.Pushes, branchCount, w.Concurrency)
		})
		if err != nil {
			return err
		}
		h.logf("waiting for maintenance")
		if err := h.cluster.WaitUntilQuiet(ctx); err != nil || !w.Settle {
			return err
		}
		return h.cluster.Settle(ctx, f.name)
	})
	if err != nil {
		return err
	}
	if err := h.resetInstances(ctx, f, "", false); err != nil {
		return err
	}
	label := fmt.Sprintf("cold, after %d pushes to %d branches", w.Pushes, branchCount)
	run, err := h.measureRun(ctx, f.server, label, func(results *recorder) { w.readCold(ctx, h, f, results) })
	if err != nil {
		return err
	}
	return h.finishRun(ctx, f, run)
}

// runWithCollection collects garbage for as long as push runs. The repository
// is never quiet in that time, so the collections do not settle it.
func (w *History) runWithCollection(ctx context.Context, h *Harness, push func(context.Context) error) error {
	group, ctx := errgroup.WithContext(ctx)
	collectionContext, stopCollection := context.WithCancel(ctx)
	group.Go(func() error {
		defer stopCollection()
		return push(ctx)
	})
	group.Go(func() error {
		for w.Grace > 0 && ctxtime.Sleep(collectionContext, w.Grace/2) {
			if err := h.cluster.Collect(collectionContext, "", w.Grace); err != nil && collectionContext.Err() == nil {
				return err
			}
		}
		return nil
	})
	return group.Wait()
}

// readCold gives each operation its own instance.
func (w *History) readCold(ctx context.Context, h *Harness, f *fixture, results *recorder) {
	samples := slices.Repeat([]*fixture{f}, w.Samples)
	h.measureCold(ctx, results, "list refs", samples, func(index int) error {
		_, err := f.listRefs(ctx, f.getInstanceClient(index))
		return err
	})
	h.measureCold(ctx, results, shallowClone.operation, samples, func(index int) error {
		return f.clone(ctx, f.getInstanceClient(w.Samples+index), shallowClone)
	})
	h.measureCold(ctx, results, fullClone.operation, samples[:1], func(int) error {
		return f.clone(ctx, f.getInstanceClient(2*w.Samples), fullClone)
	})
}

// pushHistory makes pushCount real pushes, spread evenly over branchCount new branches.
// It skips the advertisement, which is megabytes long with tens of thousands of branches.
func (h *Harness) pushHistory(ctx context.Context, f *fixture, pushCount, branchCount, concurrency int) (err error) {
	h.logf("pushing %d commits to %d branches", pushCount, branchCount)
	agents := f.addUnpreparedAgents(branchCount)
	var pushedCount atomic.Int64
	h.runWithProgress(func() string { return fmt.Sprintf("pushed %d", pushedCount.Load()) }, func() {
		err = runWorkers(ctx, concurrency, branchCount, func(index int) error {
			agent := agents[index]
			send := func(ctx context.Context) error {
				return getPushError(f.client.SendPush(ctx, f.name, agent.getRequest()))
			}
			for number := index; number < pushCount; number += branchCount {
				if err := agent.preparePush(); err != nil {
					return err
				}
				if err := agent.pushWith(ctx, send); err != nil {
					return err
				}
				pushedCount.Add(1)
			}
			// The agent has finished: release its tree and its pack.
			agent.next = repogen.Push{Version: repogen.Version{Commit: agent.next.Commit}}
			return nil
		})
	})
	return err
}
