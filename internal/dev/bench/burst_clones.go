package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/veltrane/packlog/internal/dev/bench/report"
)

// cloneMix is the agents' usual traffic: 70% depth 1, 20% blobless and 10% full.
var cloneMix = []cloneKind{
	shallowClone, shallowClone, bloblessClone, shallowClone, fullClone,
	shallowClone, shallowClone, bloblessClone, shallowClone, shallowClone,
}

// plannedClone is one clone of a run.
type plannedClone struct {
	kind     cloneKind
	isSample bool
}

// planClones returns count clones of cloneMix in random order, with samplesPerKind samples of each kind.
func planClones(random *rand.Rand, count int) []plannedClone {
	clones := make([]plannedClone, count)
	counts := map[cloneKind]int{}
	for i := range clones {
		kind := cloneMix[i%len(cloneMix)]
		counts[kind]++
		clones[i] = plannedClone{kind: kind, isSample: counts[kind] <= samplesPerKind}
	}
	random.Shuffle(count, func(i, j int) { clones[i], clones[j] = clones[j], clones[i] })
	return clones
}

// BurstClones measures a burst on cold instances, among thousands of clones.
type BurstClones struct {
	BurstOptions
	GeneratorOptions
	Spread          time.Duration `help:"Window over which the pushes arrive." default:"2s"`
	BurstDelay      time.Duration `help:"Time from the start of the clones to the start of the pushes." default:"0s"`
	Clones          int           `help:"Number of clones: 70% depth 1, 20% blobless and 10% full." default:"2000"`
	CloneWindow     time.Duration `help:"Window over which the clones arrive." default:"10s"`
	Warm            bool          `help:"Warm up the instances."`
	CloneGenerators int           `help:"Make the clones in this many other processes, with the same options and --start-at." placeholder:"N"`
}

// Run runs the workload.
func (w *BurstClones) Run(ctx context.Context, h *Harness) error {
	if err := w.validate(h.options, w.TrafficOptions, w.CloneGenerators); err != nil {
		return err
	}
	if w.Generator > 0 {
		return w.runShare(ctx, h)
	}
	if err := h.runOnEachTarget(ctx, defaultInstanceCount, w.runOnFixture); err != nil {
		return err
	}
	h.compareWithPeer("push p99", getPushP99)
	h.compareWithPeer("depth-1 clone p99", func(run *report.Run) float64 { return run.GetOperation(shallowClone.operation).P99 })
	return nil
}

func (w *BurstClones) runOnFixture(ctx context.Context, h *Harness, f *fixture) error {
	sendPushes, err := w.prepareBurst(ctx, h, f, w.Spread, w.GeneratorOptions)
	if err != nil {
		return err
	}
	if err := h.resetInstances(ctx, f, "", w.Warm); err != nil {
		return err
	}
	return w.measureLoad(ctx, h, f, sendPushes)
}

// runShare makes a share of the pushes or of the clones on the repository of generator 0.
func (w *BurstClones) runShare(ctx context.Context, h *Harness) error {
	f, err := h.openFixture(ctx)
	if err != nil {
		return err
	}
	sendPushes, err := w.prepareBurst(ctx, h, f, w.Spread, w.GeneratorOptions)
	if err != nil {
		return err
	}
	return w.measureLoad(ctx, h, f, sendPushes)
}

// ownsClone reports whether this process makes the clone at index of the schedule.
func (w *BurstClones) ownsClone(index int) bool {
	return w.Generator == w.PushGenerators+index%max(w.CloneGenerators, 1) || w.CloneGenerators == 0 && w.Generator == 0
}

func (w *BurstClones) measureLoad(ctx context.Context, h *Harness, f *fixture, sendPushes func(*recorder, time.Time)) error {
	random := h.newRandom(cloneStream)
	clones, arrivals := planClones(random, w.Clones), drawArrivals(random, w.Clones, w.CloneWindow)
	label := fmt.Sprintf("%s among %d clones in %s", w.formatLabel(w.Spread), w.Clones, w.CloneWindow)
	sendTraffic := w.prepareLoad(ctx, h, f, w.CloneWindow)
	run, err := h.measureRun(ctx, f.server, label, func(results *recorder) {
		var otherLoads sync.WaitGroup
		otherLoads.Go(func() { sendTraffic(results) })
		otherLoads.Go(func() { sendPushes(results, results.startedAt.Add(w.BurstDelay)) })
		runOpenLoop(ctx, results.startedAt, arrivals, func(index int, scheduledAt time.Time) {
			if clone := clones[index]; w.ownsClone(index) {
				results.recordOperation(clone.kind.operation, scheduledAt, f.cloneAndSample(ctx, f.client, clone.kind, clone.isSample))
			}
		})
		otherLoads.Wait()
	})
	if err != nil {
		return err
	}
	return h.finishRun(ctx, f, run)
}
