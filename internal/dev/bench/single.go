package bench

import (
	"context"
	"time"

	"github.com/veltrane/packlog/internal/dev/bench/report"
	"github.com/veltrane/packlog/internal/process/ctxtime"
)

// Single measures small pushes to a quiet repository, one at a time, each on one connection.
type Single struct {
	Pushes int           `help:"Number of pushes." default:"30" positive:""`
	Pause  time.Duration `help:"Idle time before each push." default:"1s"`
	Rotate bool          `help:"Use another instance for each push. By default all use one."`
}

// Run runs the workload.
func (w *Single) Run(ctx context.Context, h *Harness) error {
	instanceCount := 1
	if w.Rotate {
		instanceCount = defaultInstanceCount
	}
	if err := h.runOnEachTarget(ctx, instanceCount, w.runOnFixture); err != nil {
		return err
	}
	h.compareWithPeer("push p50", func(run *report.Run) float64 { return run.GetOperation(pushOperation).P50 })
	return nil
}

func (w *Single) runOnFixture(ctx context.Context, h *Harness, f *fixture) error {
	agents, err := f.addAgents(ctx, w.Pushes)
	if err != nil {
		return err
	}
	if err := h.resetInstances(ctx, f, "", true); err != nil {
		return err
	}
	run, err := h.measureRun(ctx, f.server, "one push at a time", func(results *recorder) {
		client := f.getInstanceClient(0)
		for index, agent := range agents {
			if !ctxtime.Sleep(ctx, w.Pause) {
				return
			}
			if w.Rotate {
				client = f.getInstanceClient(index)
			}
			startedAt := time.Now()
			results.recordOperation(pushOperation, startedAt, agent.push(ctx, client))
		}
	})
	if err != nil {
		return err
	}
	return h.finishRun(ctx, f, run)
}
