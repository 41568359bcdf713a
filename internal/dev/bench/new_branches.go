package bench

import (
	"context"
	"fmt"
	"slices"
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
	if err := h.pushIdleBranches(ctx, f, listIdleBranches(w.IdleBranches, w.Pushes)); err != nil {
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

// listIdleBranches returns branchCount names, spread over the directories of agentCount agents.
func listIdleBranches(branchCount, agentCount int) []string {
	branches := make([]string, branchCount)
	for index := range branches {
		branches[index] = fmt.Sprintf("refs/heads/agent-%d/idle-%d", index%agentCount, index)
	}
	return branches
}

// pushIdleBranches creates each of branches at the commit of repogen.Repository.EncodeEmptyCommit.
func (h *Harness) pushIdleBranches(ctx context.Context, f *fixture, branches []string) error {
	h.logf("pushing %d branches", len(branches))
	f.hasForeignRefs = len(branches) > 0
	return h.cluster.RunWithoutLatency(ctx, func() error {
		for batch := range slices.Chunk(branches, branchesPerPush) {
			request, err := f.repository.CreateBranches(batch)
			if err != nil {
				return err
			}
			if err := getPushError(f.getInstanceClient(0).SendPush(ctx, f.name, request)); err != nil {
				return err
			}
		}
		return h.cluster.WaitUntilQuiet(ctx)
	})
}
