package compaction

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance/buildqueue"
	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/maintenance/repack"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/process/trace"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/attachment"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// The limits of listParentPacks are measured in journal/long-histories.md.
const (
	minParentSearchSize = 64 << 20
	// parentSearchRatio limits the objects of the searched packs, for each object of the inputs.
	parentSearchRatio = 16
)

// mergePacks replaces the packs of group with one. It returns ErrSuperseded if
// one of them stops being live first.
func (c *Compactor) mergePacks(ctx context.Context, repo *repository.Repository, group mergeGroup) error {
	queue := c.queues.ChooseQueue(buildqueue.MeasurePacks(group.packs), group.optimize)
	if queue == c.queues.SmallMerges { // It saves every reader requests, so it must not wait behind them.
		ctx = admission.WithPriority(ctx, admission.High)
	}
	replace := repostate.NewReplace(group.packs)
	output, err := queue.BuildPack(ctx, buildqueue.MeasurePacks(group.packs), func() (output *repack.Result, err error) {
		output, replace.Holders, err = c.buildMergedPack(ctx, repo, group, queue)
		return output, err
	})
	if output != nil {
		defer output.Close()
		c.Counters.WrittenBytes.Add(output.Pack.Size)
	}
	if err == nil {
		err = c.submitMergedPack(ctx, repo, group, replace, output)
	}
	switch {
	case err == nil:
		c.Counters.MergeCount.Add(1)
		repo.DiscardCachedPacks(slices.DeleteFunc(slices.Clone(group.packs), odb.IsOptimized))
	case errors.Is(err, job.ErrSuperseded):
		c.Counters.SupersededMergeCount.Add(1)
	}
	return err
}

func (g mergeGroup) getCause() trace.Cause {
	if g.optimize {
		return trace.CauseRepack
	}
	return trace.GetPackMergeCause(getSizeClass(attachment.GetContentSize(g.packs[0])))
}

func (c *Compactor) submitMergedPack(ctx context.Context, repo *repository.Repository, group mergeGroup, replace *repostate.Replace, output *repack.Result) error {
	// The merge relies only on its inputs, which were all live after the slot of the newest.
	newest := slices.MaxFunc(group.packs, func(left, right *repostate.Pack) int { return cmp.Compare(left.Slot, right.Slot) })
	operation := repostate.Operation{ValidatedAt: newest.Slot, Replace: replace}
	if group.isTemporary || output == nil {
		result, err := job.SubmitUpload(ctx, repo, operation, output)
		if err == nil {
			c.storeReferenceList(ctx, repo, result.Pack, output)
		}
		return err
	}
	// A repack takes long. If a purge ended meanwhile, storing the output would bring the purged objects back.
	state, err := repo.Log.ReadState(ctx, repolog.Recent)
	if err != nil {
		return err
	}
	if !job.AreLive(group.packs, job.ListMergeablePacks(state)) {
		return job.ErrSuperseded
	}
	_, err = c.SubmitDurable(ctx, repo, operation, output, slices.ContainsFunc(group.packs, job.IsUpload))
	return err
}

// buildMergedPack also returns Replace.Holders. output is nil if those have all objects of group.
func (c *Compactor) buildMergedPack(
	ctx context.Context, repo *repository.Repository, group mergeGroup, queue *buildqueue.Queue,
) (output *repack.Result, holderKeys []string, err error) {
	state := repo.Log.NewCursor().State
	if state.Slot < group.getLastSlot() {
		// The repository was evicted from memory while the merge was queued.
		if state, err = repo.Log.ReadState(ctx, repolog.Fresh); err != nil {
			return nil, nil, err
		}
	}
	if !job.AreLive(group.packs, job.ListMergeablePacks(state)) {
		return nil, nil, job.ErrSuperseded
	}
	build, options := repack.MergePacks, queue.GetRepackOptions(state.Format)
	visible := *state
	if group.optimize {
		plan, err := c.planDeduplication(ctx, repo, state, group.packs)
		if holderKeys = job.ListKeys(plan.holders); err != nil || len(holderKeys) > 0 && len(plan.keptIDs) == 0 {
			return nil, holderKeys, err
		}
		if options.Tips, err = listTips(ctx, repo, state, group.packs); err != nil {
			return nil, nil, err
		}
		build, options.KeptIDs = repack.OptimizePacks, plan.keptIDs
	} else {
		visible.Packs, options.KeepsPointers = listParentPacks(state.Packs, group.packs), group.isTemporary
		options.ListsReferences = group.isTemporary && c.needsReferenceList(state, group.packs)
		if options.KeepsPointers && odb.SumUnoptimizedSizes(state) >= c.Attachments.MinUnoptimizedBytes {
			options.Detachment = c.Attachments.Detachment
		}
	}
	if output, err = build(ctx, repo.OpenObjects(&visible), group.packs, options); err != nil {
		return nil, nil, job.ClassifyReadError(ctx, repo, state, group.packs, err)
	}
	return output, holderKeys, nil
}

// listTips returns the repack.Options.Tips of inputs. Promoted segments need no ref but the default branch, of which a busy repository may have a million.
func listTips(ctx context.Context, repo *repository.Repository, state *repostate.State, inputs []*repostate.Pack) ([]object.ID, error) {
	if slices.ContainsFunc(inputs, func(pack *repostate.Pack) bool { return !pack.IsPromoted }) {
		return job.ListTips(ctx, repo, state)
	}
	return []object.ID{state.GetHeadID()}, nil
}

// listParentPacks returns the live packs in which a merge of inputs searches for the parents of its
// commits, to store their change lists. The output of a small merge is replaced too soon to repay
// those reads. A large one searches the newest packs, so that its cost does not grow with the repository.
func listParentPacks(live, inputs []*repostate.Pack) (searched []*repostate.Pack) {
	if job.SumSizes(inputs) < minParentSearchSize {
		return nil
	}
	_, others := job.SplitPacks(live, job.NewPackMatcher(inputs))
	remainingCount := parentSearchRatio * job.SumObjectCounts(inputs)
	for _, pack := range slices.Backward(others) {
		if count := int(pack.ObjectCount); count <= remainingCount {
			searched, remainingCount = append(searched, pack), remainingCount-count
		}
	}
	slices.Reverse(searched)
	return searched
}
