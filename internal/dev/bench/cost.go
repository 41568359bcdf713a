package bench

import (
	"context"
	"fmt"
	"time"

	"github.com/veltrane/packlog/internal/dev/bench/repogen"
	"github.com/veltrane/packlog/internal/dev/bench/target"
	"github.com/veltrane/packlog/internal/process/ctxtime"
)

const costInstanceCount = 3

// Cost measures what idle instances and idle repositories cost, and the bytes of a settled repository.
type Cost struct {
	Repositories int           `help:"Number of idle repositories." default:"1000" positive:""`
	Idle         time.Duration `help:"Length of each idle measurement." default:"10s"`
	Cooldown     time.Duration `help:"Time without traffic after which repositories count as idle." default:"2m"`
	Pushes       int           `help:"Pushes to the repository whose bytes are compared with git gc." default:"1000" positive:""`
}

// Run runs the workload.
func (w *Cost) Run(ctx context.Context, h *Harness) error {
	h.options.Peer = true
	repository, err := h.setUp(ctx, costInstanceCount, "default")
	if err != nil {
		return err
	}
	if err := h.measureIdle(ctx, "idle, after the start", w.Idle); err != nil {
		return err
	}
	if err := w.measureIdleRepositories(ctx, h); err != nil {
		return err
	}
	return w.measureSettledBytes(ctx, h, repository)
}

func (w *Cost) measureIdleRepositories(ctx context.Context, h *Harness) error {
	if err := (&fleet{Harness: h}).fillStore(ctx, w.Repositories); err != nil {
		return err
	}
	h.logf("settling the repositories, and waiting %s", w.Cooldown)
	idleAt := time.Now().Add(w.Cooldown)
	if err := h.cluster.RunWithoutLatency(ctx, func() error { return h.cluster.Settle(ctx, "") }); err != nil {
		return err
	}
	ctxtime.SleepUntil(ctx, idleAt)
	return h.measureIdle(ctx, fmt.Sprintf("idle, after serving %d repositories", w.Repositories), w.Idle)
}

// measureIdle adds a run in which the cluster gets no request.
func (h *Harness) measureIdle(ctx context.Context, label string, duration time.Duration) error {
	run, err := h.measureRun(ctx, h.cluster, label, func(results *recorder) { ctxtime.SleepUntil(ctx, results.startedAt.Add(duration)) })
	if err != nil {
		return err
	}
	endpoints := h.cluster.GetEndpoints()
	endpoints.Client.Close() // Each open connection holds a goroutine of the server.
	metrics, err := target.ScrapeMetrics(ctx, endpoints.InstanceURLs[0])
	if err != nil {
		return err
	}
	run.AddMetric("goroutines of one instance", metrics["go_goroutines"], "")
	run.AddMetric("heap of one instance", metrics["go_memstats_heap_alloc_bytes"]/(1<<20), "MiB")
	return nil
}

func (w *Cost) measureSettledBytes(ctx context.Context, h *Harness, repository *repogen.Repository) error {
	const allowanceFactor, allowancePerPush, maxBranchCount = 1.2, 1000, 100
	fixtures := h.newFixtures(repository)
	if err := h.importFixtures(ctx, fixtures...); err != nil {
		return err
	}
	for _, f := range fixtures {
		branchCount := min(w.Pushes, maxBranchCount)
		err := h.cluster.RunWithoutLatency(ctx, func() error { return h.pushHistory(ctx, f, w.Pushes, branchCount, branchCount) })
		if err != nil {
			return err
		}
	}
	if err := h.cluster.WaitUntilQuiet(ctx); err != nil {
		return err
	}
	onCluster, onPeer := fixtures[0], fixtures[1]
	run, err := h.measureRun(ctx, h.cluster, fmt.Sprintf("settling after %d pushes", w.Pushes), func(results *recorder) {
		results.recordFailure(h.cluster.Settle(ctx, onCluster.name))
	})
	if err != nil {
		return err
	}
	storedBytes, err := h.cluster.GetStoredBytes(ctx, onCluster.name)
	if err != nil {
		return err
	}
	if err := h.peer.Settle(ctx, onPeer.name); err != nil {
		return err
	}
	gitBytes, err := h.peer.GetStoredBytes(onPeer.name)
	run.AddMetric("settled bytes", float64(storedBytes)/1e6, "MB")
	run.AddMetric("pack and index after git gc", float64(gitBytes)/1e6, "MB")
	h.Report.AddRatio("settled bytes / git gc", float64(storedBytes), float64(gitBytes))
	h.Report.AddRatio("settled bytes / (1.2 x git gc + 1 KB per push)",
		float64(storedBytes), allowanceFactor*float64(gitBytes)+float64(allowancePerPush*w.Pushes))
	onCluster.verify(ctx, run)
	return err
}
