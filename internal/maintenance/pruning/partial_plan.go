package pruning

import (
	"cmp"
	"context"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance/inventory"
	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/reach"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// The constants are derived in journal/partial-pruning.md.
const (
	// minDroppedRatio is the least number of objects that a partial pruning drops from a pack for each that it copies,
	// until the pack has been live for two retention periods.
	minDroppedRatio = 3
	// maxInputSegmentCount times the objects of a segment bounds the inputs of one Condemn, whose IDs are in memory.
	maxInputSegmentCount = 4
)

// planPartialPrune drops the objects of surveyed packs that no ref, no retained value and no object of a remaining pack reaches.
func (p *Pruner) planPartialPrune(ctx context.Context, s scope) (prunePlan, error) {
	plan := prunePlan{isPartial: true}
	var valueRoots []object.ID
	var deferrableSlot uint64
	err := runConcurrently(ctx, func(ctx context.Context) error {
		values, err := p.loadRoots(ctx, s, false)
		if plan.prunedThroughSlot = values.prunedThroughSlot; err == nil {
			valueRoots, err = p.selectRoots(ctx, s, append(values.retained, values.tips...), nil)
		}
		return err
	}, func(ctx context.Context) (err error) {
		plan.basis, err = p.advanceBasis(ctx, s)
		return err
	}, func(ctx context.Context) (err error) {
		overdueAt := p.Clock.ReadTime().Add(-p.Policy.Retention).Add(-p.Policy.Retention) // Their sum may overflow a Duration.
		deferrableSlot, err = p.findFirstSlotAfter(ctx, overdueAt, s.surveyed)
		return err
	})
	if err != nil {
		return prunePlan{}, err
	}
	err = p.walkScope(ctx, s, func(state *repostate.State, objects *odb.View) error {
		plan.objects, plan.searchedPacks = objects, state.Packs
		survey := inventory.Survey{Objects: objects, Reachable: reach.NewSet(objects)}
		if err := survey.LoadPacks(ctx, s.surveyed); err != nil {
			return err
		}
		if err := survey.AddRoots(ctx, slices.Concat(valueRoots, plan.basis.roots)); err != nil {
			return err
		}
		if err := p.choosePartialInputs(ctx, s, survey, deferrableSlot, &plan); err != nil {
			return err
		}
		return p.dividePartialInputs(ctx, state, survey, &plan)
	})
	if err != nil {
		return prunePlan{}, err
	}
	if plan.hasFurtherBatch {
		plan.prunedThroughSlot = s.state.PrunedThroughSlot
	}
	return plan, p.verifyRecentCopies(ctx, s.state, s.recent, plan.prunedObjects)
}

// choosePartialInputs sets the inputs and hasFurtherBatch of plan. It adds to survey.Reachable all that the remaining packs refer to.
func (p *Pruner) choosePartialInputs(ctx context.Context, s scope, survey inventory.Survey, deferrableSlot uint64, plan *prunePlan) error {
	inherited, own := job.SplitPacks(s.surveyed, s.state.IsInherited)
	inheritedInputs, err := p.chooseInheritedInputs(ctx, s.state, survey, inherited, own)
	if err != nil {
		return err
	}
	candidates, deferred, err := splitByGarbageShare(ctx, survey, own, deferrableSlot)
	if err != nil {
		return err
	}
	batch, remaining := cutBatch(candidates, maxInputSegmentCount*p.queues.MaxSize.ObjectCount)
	plan.inputs = inheritedInputs
	roots, err := p.selectRoots(ctx, scope{state: s.state, surveyed: s.surveyed}, nil, remaining)
	if err == nil {
		err = cmp.Or(survey.AddRoots(ctx, roots), survey.AddClosures(ctx, deferred))
	}
	if err != nil {
		return err
	}
	// The share is not tested again: each pack refers to its predecessor, so none would ever be an input.
	batch, err = listPacksWithGarbage(ctx, survey, batch)
	plan.inputs, plan.hasFurtherBatch = append(plan.inputs, batch...), len(batch) > 0 && len(remaining) > 0
	return err
}

// cutBatch returns the packs with the newest content, until they have maxObjectCount objects. Older packs rarely refer to those.
func cutBatch(packs []*repostate.Pack, maxObjectCount int) (batch, remaining []*repostate.Pack) {
	getLastSequence := func(pack *repostate.Pack) uint64 { return cmp.Or(pack.Contents.Last, pack.AddedAt) }
	slices.SortStableFunc(packs, func(left, right *repostate.Pack) int {
		return cmp.Compare(getLastSequence(right), getLastSequence(left))
	})
	count := 0
	for ; count < len(packs) && maxObjectCount > 0; count++ {
		maxObjectCount -= int(packs[count].ObjectCount)
	}
	return packs[:count], packs[count:]
}

// splitByGarbageShare omits the packs without unreachable objects. A reachable object that a larger segment holds too, such as a thin base, counts as neither dropped nor copied.
func splitByGarbageShare(ctx context.Context, survey inventory.Survey, packs []*repostate.Pack, deferrableSlot uint64) (candidates, deferred []*repostate.Pack, _ error) {
	segments, others := job.SplitPacks(packs, odb.IsOptimized)
	slices.SortStableFunc(segments, func(left, right *repostate.Pack) int { return cmp.Compare(right.ObjectCount, left.ObjectCount) })
	inSegments := reach.NewSet(survey.Objects)
	for _, pack := range append(segments, others...) {
		members, unreachable, err := survey.ReadObjects(ctx, pack)
		if err != nil {
			return nil, nil, err
		}
		members.Subtract(unreachable)
		if members.Subtract(inSegments); odb.IsOptimized(pack) {
			inSegments.AddSet(members)
		}
		switch {
		case unreachable.Len() == 0:
		case pack.Slot < deferrableSlot || unreachable.Len() >= minDroppedRatio*members.Len():
			candidates = append(candidates, pack)
		default:
			deferred = append(deferred, pack)
		}
	}
	return candidates, deferred, nil
}

// dividePartialInputs keeps each reachable object of the inputs of plan, unless a segment that stays has an intact copy.
func (p *Pruner) dividePartialInputs(ctx context.Context, state *repostate.State, survey inventory.Survey, plan *prunePlan) error {
	kept, pruned, err := survey.ReadObjects(ctx, plan.inputs...)
	if err != nil {
		return err
	}
	kept.Subtract(pruned)
	isInput := job.NewPackMatcher(plan.inputs)
	holders, _ := job.SplitPacks(state.Packs, func(pack *repostate.Pack) bool {
		return !isInput(pack) && (odb.IsOptimized(pack) || state.IsInherited(pack))
	})
	if err := p.subtractIntactEntries(ctx, withPacks(state, holders), survey.Objects, kept); err != nil {
		return err
	}
	plan.keptObjects = kept
	plan.prunedObjects, err = listSortedIDs(ctx, pruned)
	return err
}
