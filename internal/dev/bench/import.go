package bench

import (
	"context"
	"time"

	"github.com/veltrane/packlog/internal/dev/bench/stockgit"
	"github.com/veltrane/packlog/internal/dev/bench/target"
	"github.com/veltrane/packlog/internal/git/object"
)

const importOperation = "import"

// Import measures the first push of a large repository, against git index-pack.
type Import struct{}

// Run runs the workload.
func (w *Import) Run(ctx context.Context, h *Harness) error {
	repository, err := h.setUp(ctx, 1, "large")
	if err != nil {
		return err
	}
	h.logf("running git index-pack")
	gitDuration, gitCPU, err := measureIndexPack(ctx, repository.Pack)
	if err != nil {
		return err
	}
	for _, f := range h.newFixtures(repository) {
		run, err := h.measureRun(ctx, f.server, "first push", func(results *recorder) {
			results.recordOperation(importOperation, results.startedAt, f.importRepository(ctx, f.getInstanceClient(0)))
		})
		if err != nil {
			return err
		}
		run.AddMetric("git index-pack, duration", gitDuration.Seconds(), "s")
		run.AddMetric("git index-pack, CPU", gitCPU.Seconds(), "s")
		h.Report.AddRatio("duration of the whole push to "+run.Server+" / git index-pack", run.Seconds, gitDuration.Seconds())
		h.Report.AddRatio("CPU of "+run.Server+" / git index-pack", run.CPUSeconds[target.ComponentServer], gitCPU.Seconds())
		run.AddFailure(f.clone(ctx, f.client, fullClone))
		run.AddFailure(f.sampleFetch(ctx, []object.ID{repository.GetHead().ID}))
		if err := h.finishRun(ctx, f, run); err != nil {
			return err
		}
	}
	return nil
}

// measureIndexPack returns the wall and CPU time of git index-pack --stdin with its default threads.
func measureIndexPack(ctx context.Context, pack []byte) (duration, cpu time.Duration, err error) {
	err = stockgit.RunInTemporaryRepository(ctx, func(git stockgit.Directory) error {
		startedAt, cpuBefore := time.Now(), stockgit.GetConsumedCPU()
		err := git.AddPack(ctx, pack)
		duration, cpu = time.Since(startedAt), stockgit.GetConsumedCPU()-cpuBefore
		return err
	})
	return duration, cpu, err
}
