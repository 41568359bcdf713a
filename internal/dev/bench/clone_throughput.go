package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"
)

// CloneThroughput measures how many clones per second a number of instances serve.
type CloneThroughput struct {
	Kind           string        `help:"Kind of clone: ${enum}. The mix is that of burst-clones." enum:"mix,depth-1,blobless,full" default:"mix"`
	Duration       time.Duration `help:"Length of each run." default:"10s" positive:""`
	Concurrency    int           `help:"Concurrent clones." default:"64" positive:""`
	InstanceCounts []int         `help:"Use only the first N instances; one run for each. The default is all." placeholder:"N"`
}

// Run runs the workload.
func (w *CloneThroughput) Run(ctx context.Context, h *Harness) error {
	return h.runOnEachTarget(ctx, defaultInstanceCount, func(ctx context.Context, h *Harness, f *fixture) error {
		if err := h.resetInstances(ctx, f, "", true); err != nil {
			return err
		}
		urls, counts := f.server.GetEndpoints().RequestURLs, w.InstanceCounts
		if len(counts) == 0 || len(urls) == 1 {
			counts = []int{len(urls)}
		}
		for _, count := range counts {
			if count < 1 || count > len(urls) {
				return fmt.Errorf("--instance-counts has %d, but the cluster has %d instances", count, len(urls))
			}
			if err := w.runOnFixture(ctx, h, f, urls[:count]); err != nil {
				return err
			}
		}
		return nil
	})
}

func (w *CloneThroughput) runOnFixture(ctx context.Context, h *Harness, f *fixture, urls []string) error {
	kinds := map[string][]cloneKind{
		"mix": cloneMix, "depth-1": {shallowClone}, "blobless": {bloblessClone}, "full": {fullClone},
	}[w.Kind]
	client := f.client.WithRouter(func() string { return urls[rand.IntN(len(urls))] })
	run, err := h.measureRun(ctx, f.server, fmt.Sprintf("%d concurrent clones, %s", w.Concurrency, w.Kind), func(results *recorder) {
		runConcurrently(w.Concurrency, func(worker int) {
			for turn := 0; ctx.Err() == nil && (turn == 0 || time.Since(results.startedAt) < w.Duration); turn++ {
				kind, startedAt := kinds[(worker+turn)%len(kinds)], time.Now()
				results.recordOperation(kind.operation, startedAt, f.cloneAndSample(ctx, client, kind, turn == 0 && worker < len(kinds)))
			}
		})
	})
	if err != nil {
		return err
	}
	if !h.options.Cluster.Balancer {
		run.InstanceCount = len(urls)
	}
	clonesPerSecond := 0.0
	for _, operation := range run.Operations {
		clonesPerSecond += operation.PerSecond
	}
	run.AddMetric("throughput", clonesPerSecond, "clones/s")
	return h.finishRun(ctx, f, run)
}
