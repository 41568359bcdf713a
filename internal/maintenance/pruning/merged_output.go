package pruning

import (
	"context"
	"errors"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance/buildqueue"
	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/maintenance/repack"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/reach"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// concurrentMergeCount lets the attachment reads, the build and the upload of different outputs overlap. The queue runs one build at a time.
const concurrentMergeCount = 4

// stageMergedPacks commits merged packs with the kept objects of the unoptimized inputs of plan, a partial one. It neither searches
// deltas nor reads the large blobs of attachments. It returns the kept objects that need a segment.
func (p *Pruner) stageMergedPacks(ctx context.Context, state *repostate.State, plan prunePlan) (staged []*repostate.Pack, remaining *reach.Set, _ error) {
	isSource := func(input *repostate.Pack) bool {
		return !odb.IsOptimized(input) && !state.IsInherited(input) && !p.queues.MaxSize.IsOversized(input)
	}
	if !plan.isPartial || plan.keptObjects.Len() == 0 || !slices.ContainsFunc(plan.inputs, isSource) {
		return nil, plan.keptObjects, nil
	}
	keptIDs, err := plan.keptObjects.ListIDs(ctx)
	var subsets []inputSubset
	if err == nil {
		subsets, err = p.readInputSubsets(ctx, state, plan.inputs, keptIDs)
	}
	if odb.NeedsOtherPack(err) { // As in tryStageGroup.
		return nil, plan.keptObjects, nil
	} else if err != nil {
		return nil, nil, job.ClassifyReadError(ctx, p.Repository, state, state.Packs, err)
	}
	groups := cutSubsetGroups(slices.DeleteFunc(subsets, func(subset inputSubset) bool { return !isSource(subset.input) }), p.queues.MaxSize)
	outputs, err := job.MapConcurrently(ctx, concurrentMergeCount, groups, func(ctx context.Context, group subsetGroup) (*repostate.Pack, error) {
		return p.tryStageGroup(ctx, state, plan, group)
	})
	if err != nil {
		return nil, nil, err
	}
	var copiedIDs []object.ID
	for index, output := range outputs {
		if output != nil {
			staged, copiedIDs = append(staged, output), append(copiedIDs, groups[index].listIDs()...)
		}
	}
	_, remainingIDs := object.SplitSortedIDs(object.SortIDs(keptIDs), object.SortIDs(copiedIDs))
	remaining = reach.NewSet(plan.objects)
	if err := remaining.Add(ctx, remainingIDs...); err != nil {
		return nil, nil, job.ClassifyReadError(ctx, p.Repository, state, state.Packs, err)
	}
	return staged, remaining, nil
}

// tryStageGroup returns nil if an input of group is damaged or has been replaced. A segment can take its objects from any other pack.
func (p *Pruner) tryStageGroup(ctx context.Context, state *repostate.State, plan prunePlan, group subsetGroup) (*repostate.Pack, error) {
	output, err := p.stageGroup(ctx, state, plan, group)
	if !odb.NeedsOtherPack(err) && !errors.Is(err, job.ErrSuperseded) {
		return output, err
	}
	if p.GetCollapsedState().ValidationFloor > state.Slot {
		return nil, job.ErrSuperseded
	}
	return nil, nil //nolint:nilnil // The caller falls back.
}

func (p *Pruner) stageGroup(ctx context.Context, state *repostate.State, plan prunePlan, group subsetGroup) (*repostate.Pack, error) {
	attachments, err := p.listKeptAttachments(ctx, state, group, plan.prunedObjects)
	if err != nil {
		return nil, err
	}
	queue, sources := p.queues.LargeRepacks, group.listInputs() // Pack merges must not wait for a pruning.
	options := queue.GetRepackOptions(state.Format)
	options.KeepsPointers, options.KeptIDs, options.KeptAttachments = true, group.listIDs(), map[string]bool{}
	for _, kept := range attachments {
		options.KeptIDs, options.KeptAttachments[kept.key] = append(options.KeptIDs, kept.ids...), true
	}
	size := buildqueue.Size{ObjectCount: job.SumObjectCounts(sources), ByteCount: group.sumBytes()}
	output, err := queue.BuildPack(ctx, size, func() (*repack.Result, error) {
		return repack.MergePacks(ctx, p.openPacks(state, sources...), sources, options)
	})
	if err != nil {
		return nil, err
	}
	defer output.Close()
	p.Counters.WrittenBytes.Add(output.Pack.Size)
	result, err := job.SubmitUpload(ctx, p.Repository, repostate.Operation{ValidatedAt: state.Slot, Condemn: repostate.NewCopyingCondemn(sources)}, output)
	return result.Pack, err
}
