package maintenance

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance/repack"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// The limits of listParentPacks are measured in journal/long-histories.md.
const (
	minParentSearchSize = 64 << 20
	// parentSearchRatio limits the objects of the searched packs, for each object of the inputs.
	parentSearchRatio = 16
)

// mergePacks replaces the packs of group with one. It returns errSuperseded if
// one of them stops being live first.
func (m *Maintainer) mergePacks(ctx context.Context, repo *repository.Repository, group mergeGroup) error {
	queue := m.queues.chooseQueue(group)
	if queue == m.queues.smallMerges { // It saves every reader requests, so it must not wait behind them.
		ctx = admission.WithPriority(ctx, admission.High)
	}
	output, err := queue.buildPack(ctx, measureJob(group.packs), func() (*repack.Result, error) { return m.buildMergedPack(ctx, repo, group, queue) })
	if err == nil {
		defer output.Close()
		m.stats.writtenBytes.Add(output.Pack.Size)
		err = m.submitMergedPack(ctx, repo, group, output)
	}
	switch {
	case err == nil:
		m.stats.mergeCount.Add(1)
		repo.DiscardCachedPacks(slices.DeleteFunc(slices.Clone(group.packs), odb.IsOptimized))
	case errors.Is(err, errSuperseded):
		m.stats.supersededMergeCount.Add(1)
	}
	return err
}

func (m *Maintainer) submitMergedPack(ctx context.Context, repo *repository.Repository, group mergeGroup, output *repack.Result) error {
	// The merge relies only on its inputs, which were all live after the slot of the newest.
	newest := slices.MaxFunc(group.packs, func(left, right *repostate.Pack) int { return cmp.Compare(left.Slot, right.Slot) })
	operation := repostate.Operation{ValidatedAt: newest.Slot, Replace: repostate.NewReplace(group.packs)}
	if group.isTemporary {
		_, err := submitUpload(ctx, repo, operation, output)
		return err
	}
	// A repack takes long. If a purge ended meanwhile, storing the output would bring the purged objects back.
	state, err := repo.Log.ReadState(ctx, repolog.Recent)
	if err != nil {
		return err
	}
	if !areLive(group.packs, listMergeablePacks(state)) {
		return errSuperseded
	}
	_, err = m.submitDurable(ctx, repo, operation, output, slices.ContainsFunc(group.packs, isUpload))
	return err
}

func (m *Maintainer) buildMergedPack(ctx context.Context, repo *repository.Repository, group mergeGroup, queue *jobQueue) (*repack.Result, error) {
	state := repo.Log.NewCursor().State
	if state.Slot < group.getLastSlot() {
		// The repository was evicted from memory while the merge was queued.
		var err error
		if state, err = repo.Log.ReadState(ctx, repolog.Fresh); err != nil {
			return nil, err
		}
	}
	if !areLive(group.packs, listMergeablePacks(state)) {
		return nil, errSuperseded
	}
	build, options := repack.MergePacks, m.getRepackOptions(state, queue)
	visible := *state
	if group.optimize {
		tips, err := listTips(ctx, repo, state)
		if err != nil {
			return nil, err
		}
		build, options.Tips = repack.OptimizePacks, tips
	} else {
		visible.Packs = listParentPacks(state.Packs, group.packs)
	}
	output, err := build(ctx, repo.OpenObjects(&visible), group.packs, options)
	if err != nil {
		return nil, classifyReadError(ctx, repo, state, group.packs, err)
	}
	return output, nil
}

// listParentPacks returns the live packs in which a merge of inputs searches for the parents of its
// commits, to store their change lists. The output of a small merge is replaced too soon to repay
// those reads. A large one searches the newest packs, so that its cost does not grow with the repository.
func listParentPacks(live, inputs []*repostate.Pack) (searched []*repostate.Pack) {
	if sumSizes(inputs) < minParentSearchSize {
		return nil
	}
	_, others := splitPacks(live, newPackMatcher(inputs))
	remainingCount := parentSearchRatio * sumObjectCounts(inputs)
	for _, pack := range slices.Backward(others) {
		if count := int(pack.ObjectCount); count <= remainingCount {
			searched, remainingCount = append(searched, pack), remainingCount-count
		}
	}
	slices.Reverse(searched)
	return searched
}

func (m *Maintainer) getRepackOptions(state *repostate.State, queue *jobQueue) repack.Options {
	return repack.Options{
		Format: state.Format, Concurrency: m.options.ThreadCount,
		MemoryLimit: queue.contentMemoryLimit, SpoolDirectory: m.options.SpoolDirectory,
	}
}

// listTips returns the values of the refs, the default branch first.
func listTips(ctx context.Context, repo *repository.Repository, state *repostate.State) ([]object.ID, error) {
	refs, err := repo.Log.LoadAllRefs(ctx, state)
	if err != nil {
		return nil, err
	}
	tips := make([]object.ID, 0, state.Refs.Len())
	if head := state.GetHeadID(); !head.IsZero() {
		tips = append(tips, head)
	}
	for ref := range refs.All() {
		if ref.Name != state.Head {
			tips = append(tips, ref.ID)
		}
	}
	return tips, nil
}

// classifyReadError returns errSuperseded in place of readErr if packs, which
// are live in state, have since been replaced or pruned: their absence is then no damage.
func classifyReadError(ctx context.Context, repo *repository.Repository, state *repostate.State, packs []*repostate.Pack, readErr error) error {
	current, err := repo.Log.ReadState(ctx, repolog.Fresh)
	if err == nil && (current.ValidationFloor > state.Slot || !areLive(packs, current.Packs) ||
		state.HasCondemnedPacks() && !current.HasCondemnedPacks()) {
		return errSuperseded
	}
	return errors.Join(readErr, err)
}

func areLive(packs, livePacks []*repostate.Pack) bool {
	_, missing := splitPacks(packs, newPackMatcher(livePacks))
	return len(missing) == 0
}
