package bench

import (
	"context"
	"fmt"
	"time"
)

// NewBranches measures pushes that each create a branch, and whether their latency grows with the number of branches.
type NewBranches struct {
	BurstOptions
	Duration     time.Duration `help:"Window over which the pushes arrive." default:"2s" positive:""`
	Windows      int           `help:"Number of intervals to report separately." default:"1"`
	IdleBranches int           `help:"Number of branches, each with its own commit, that are pushed before the run." default:"50000"`
}

// Run runs the workload.
func (w *NewBranches) Run(ctx context.Context, h *Harness) error {
	return h.runOnEachTarget(ctx, defaultInstanceCount, w.runOnFixture)
}

func (w *NewBranches) runOnFixture(ctx context.Context, h *Harness, f *fixture) error {
	sendPushes, err := w.prepareBurst(ctx, h, f, w.Duration, singleGenerator)
	if err != nil {
		return err
	}
	if err := h.cluster.RunWithoutLatency(ctx, func() error { return w.pushIdleBranches(ctx, h, f) }); err != nil {
		return err
	}
	if err := h.resetInstances(ctx, f, "", false); err != nil {
		return err
	}
	sendTraffic := w.prepareLoad(ctx, h, f, w.Duration)
	label := fmt.Sprintf("%s beside %d idle branches", w.formatLabel(w.Duration), w.IdleBranches)
	run, err := h.measureRun(ctx, f.server, label, func(results *recorder) {
		results.divideIntoWindows(w.Windows, w.Duration)
		runLoads(results, sendTraffic, func(results *recorder) { sendPushes(results, results.startedAt) })
		results.addWindows()
		addDrift(results.run)
	})
	if err != nil {
		return err
	}
	return h.finishRun(ctx, f, run)
}

func (w *NewBranches) pushIdleBranches(ctx context.Context, h *Harness, f *fixture) error {
	h.logf("pushing %d branches", w.IdleBranches)
	f.hasForeignRefs = w.IdleBranches > 0
	for first := 0; first < w.IdleBranches; first += branchesPerPush {
		var branches []string
		for index := first; index < min(first+branchesPerPush, w.IdleBranches); index++ {
			branches = append(branches, fmt.Sprintf("refs/heads/agent-%d/idle-%d", index%w.Pushes, index))
		}
		request, err := f.repository.CreateBranches(branches)
		if err != nil {
			return err
		}
		if err := getPushError(f.getInstanceClient(0).SendPush(ctx, f.name, request)); err != nil {
			return err
		}
	}
	return h.cluster.WaitUntilQuiet(ctx)
}
