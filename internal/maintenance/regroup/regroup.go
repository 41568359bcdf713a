// Package regroup moves the versions of each file out of the segments of history, each of which stores one
// of them whole, into one blob segment, where they share deltas. See journal/blob-segments.md.
package regroup

import (
	"context"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance/buildqueue"
	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/maintenance/pruning"
	"github.com/veltrane/packlog/internal/maintenance/repack"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

const (
	// growthDivisor divides the size of the blob segments to give the new history from which they are rewritten.
	growthDivisor = 4
	// minSourceDivisor divides the limits of a segment to give the size of the smallest source.
	minSourceDivisor = 6
	// keptCountPerRecord bounds the unchanged segments that a resumed regrouping examines again.
	keptCountPerRecord = 32
)

// Plan is one regrouping. It is a pure function of the live packs, so any instance can resume it after any step.
type Plan struct {
	// sources holds the segments of history that may lose blobs.
	sources []*repostate.Pack
	// finished holds the blob segments that an interrupted run has committed, and replaced the older ones.
	finished, replaced []*repostate.Pack
}

// NewPlan reports whether a regrouping of packs, which must be the repository's own, is due. regroupedSequence is that of their state.
func NewPlan(packs []*repostate.Pack, regroupedSequence uint64, maxSize buildqueue.Size) (plan Plan, isDue bool) {
	minSize := buildqueue.Size{ObjectCount: maxSize.ObjectCount / minSourceDivisor, ByteCount: maxSize.ByteCount / minSourceDivisor}
	plan.sources, _ = job.SplitPacks(packs, func(pack *repostate.Pack) bool {
		size := buildqueue.Size{}.AddPack(pack)
		return !size.IsWithin(minSize) && size.IsWithin(maxSize) && storedpack.GetRole(pack.Summary) == storedpack.RoleNone && odb.IsOptimized(pack) &&
			pack.AddedAt >= regroupedSequence
	})
	if len(plan.sources) == 0 || buildqueue.MeasurePacks(packs).IsWithin(maxSize) {
		return plan, false
	}
	newest := slices.MaxFunc(plan.sources, job.CompareAges)
	blobSegments, _ := job.SplitPacks(packs, odb.IsBlobSegment)
	plan.finished, plan.replaced = job.SplitPacks(blobSegments, func(pack *repostate.Pack) bool { return job.CompareAges(pack, newest) > 0 })
	return plan, len(plan.finished) > 0 || slices.ContainsFunc(plan.sources, maxSize.IsFull) &&
		len(plan.sources)+len(plan.replaced) > 1 && growthDivisor*job.SumSizes(plan.sources) >= job.SumSizes(plan.replaced)
}

func hasHistory(pack *repostate.Pack) bool {
	summary, err := storedpack.ParseSummary(pack.Summary)
	return err == nil && odb.IsOptimized(pack) && summary.Graph.CommitCount > 0
}

// Execute commits the blob segments, and then rewrites each other pack of the plan that shares objects with those.
// state is that of the plan. It returns job.ErrSuperseded if another job changes those packs. An error of beforeRewrite ends it too.
func (p Plan) Execute(ctx context.Context, pruner *pruning.Pruner, queues *buildqueue.Queues, state *repostate.State, beforeRewrite func() error) error {
	pruner.ReportProgress("grouping the blobs of %d segments by path", len(p.sources)+len(p.replaced))
	partitioner := partitioner{Plan: p, repository: pruner.Repository, state: state, queues: queues}
	resumedCount := len(p.finished)
	err := partitioner.visitSegments(ctx, func(ids []object.ID, regrouping repack.Regrouping) error {
		pruner.ReportProgress("writing a segment with %d blobs", len(ids))
		added, err := pruner.AddSegment(ctx, state, len(p.finished)-resumedCount, ids, regrouping)
		p.finished = append(p.finished, added)
		return err
	})
	if err != nil {
		return job.ClassifyReadError(ctx, pruner.Repository, state, state.Packs, err)
	}
	return p.removeCopies(ctx, pruner, beforeRewrite)
}

// removeCopies records its progress among the sources that it keeps, since those get no role that would show it.
func (p Plan) removeCopies(ctx context.Context, pruner *pruning.Pruner, beforeRewrite func() error) error {
	inputs, keptCount := slices.Concat(p.replaced, slices.SortedStableFunc(slices.Values(p.sources), job.CompareAges)), 0
	for index, input := range inputs {
		if err := beforeRewrite(); err != nil {
			return err
		}
		pruner.ReportProgress("removing the moved blobs from a segment with %d objects", input.ObjectCount)
		isKept, err := pruner.RemoveCopies(ctx, input, p.finished)
		if isKept {
			keptCount++
		}
		if isLast := index == len(inputs)-1; err == nil && keptCount > 0 && (keptCount == keptCountPerRecord || isLast) {
			progress := &repostate.AdvanceRegrouping{Sequence: input.AddedAt + 1}
			if !isLast { // The segments of a restored backup share one AddedAt.
				progress.Sequence = inputs[index+1].AddedAt
			}
			keptCount, err = 0, pruner.SubmitFinal(ctx, pruner.Repository, repostate.Operation{ValidatedAt: pruner.GetCollapsedState().Slot, AdvanceRegrouping: progress})
		}
		if err != nil {
			return err
		}
	}
	return nil
}
