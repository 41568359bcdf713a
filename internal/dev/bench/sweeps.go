package bench

import (
	"context"
	"fmt"
	"time"

	"github.com/veltrane/packlog/internal/dev/bench/report"
	"github.com/veltrane/packlog/internal/dev/bench/target"
)

// Sweeps measures pushes to one repository while sweeps work off many others, against the same pushes alone.
type Sweeps struct {
	Repositories  int           `help:"Number of repositories that are due for collection." default:"35000" positive:""`
	Rate          float64       `help:"Pushes per second, each to a new branch." default:"30" positive:""`
	Duration      time.Duration `help:"Length of each run." default:"50s" positive:""`
	SweepInterval time.Duration `help:"The instances' --sweep-interval." default:"20s" positive:""`
}

// Run runs the workload.
func (w *Sweeps) Run(ctx context.Context, h *Harness) error {
	if h.options.Cluster.IsRunning() {
		return target.ErrNotOwned
	}
	h.options.Peer = false // The peer has no sweeps.
	return h.runOnEachTarget(ctx, defaultInstanceCount, func(ctx context.Context, h *Harness, f *fixture) error {
		alone, err := w.measurePushes(ctx, h, f, 0)
		if err != nil {
			return err
		}
		besideSweeps, err := w.measurePushes(ctx, h, f, w.Repositories)
		if err == nil {
			h.Report.AddRatio("push p99, with due repositories / without", getPushP99(besideSweeps), getPushP99(alone))
		}
		return err
	})
}

func (w *Sweeps) measurePushes(ctx context.Context, h *Harness, f *fixture, dueCount int) (*report.Run, error) {
	agents, err := f.addAgents(ctx, getArrivalCount(w.Rate, w.Duration))
	if err != nil {
		return nil, err
	}
	if err := w.createDueRepositories(ctx, h, dueCount); err != nil {
		return nil, err
	}
	if err := h.warmUp(ctx, f); err != nil {
		return nil, err
	}
	arrivals := drawArrivals(h.newRandom(pushStream), len(agents), w.Duration)
	run, err := h.measureRun(ctx, h.cluster, fmt.Sprintf("%g pushes/s with %d due repositories", w.Rate, dueCount), func(results *recorder) {
		pushOnce(ctx, results, agents, arrivals)
	})
	if err != nil {
		return nil, err
	}
	run.OfferedRate = w.Rate
	return run, h.finishRun(ctx, f, run)
}

// createDueRepositories creates count repositories, and then restarts the instances with a grace period that makes them due.
func (w *Sweeps) createDueRepositories(ctx context.Context, h *Harness, count int) error {
	if count > 0 {
		if err := h.cluster.RestartWithEnvironment(ctx, "PACKLOG_GRACE=1h", "PACKLOG_SWEEP_INTERVAL=0s"); err != nil {
			return err
		}
		if err := (&fleet{Harness: h}).fillStore(ctx, count); err != nil {
			return err
		}
	}
	return h.cluster.RestartWithEnvironment(ctx, "PACKLOG_GRACE="+w.SweepInterval.String(), "PACKLOG_SWEEP_INTERVAL="+w.SweepInterval.String())
}
