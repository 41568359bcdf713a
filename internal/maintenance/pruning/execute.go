package pruning

import (
	"context"

	"github.com/veltrane/packlog/internal/maintenance/inventory"
	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/maintenance/lineage"
	"github.com/veltrane/packlog/internal/maintenance/repack"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// executePrune records the dropped objects and stages the kept ones, neither of which removes anything. It then commits the Condemn and the Retire.
func (p *Pruner) executePrune(ctx context.Context, state *repostate.State, plan prunePlan) error {
	// A Retire does not raise the validation floor, so the log would accept this plan after it, with the objects that it dropped.
	if state.HasCondemnedPacks() {
		return job.ErrSuperseded
	}
	if len(plan.inputs) == 0 && min(plan.prunedThroughSlot, state.LastDiscardSlot) <= state.PrunedThroughSlot {
		return nil
	}
	_, closed := job.SplitPacks(state.Packs, job.NewPackMatcher(plan.inputs))
	var merged []*repostate.Pack
	remaining := plan
	err := runConcurrently(ctx, func(ctx context.Context) error { return p.recordPlan(ctx, state, plan) }, func(ctx context.Context) (err error) {
		merged, remaining.keptObjects, err = p.stageMergedPacks(ctx, state, plan)
		return err
	})
	if err != nil {
		return err
	}
	view := *state
	if view.StagedSegmentCount += uint64(len(merged)); plan.isPartial {
		view.Packs = plan.searchedPacks
	}
	return p.condemnInputs(ctx, &view, remaining, append(closed, merged...))
}

func (p *Pruner) recordPlan(ctx context.Context, state *repostate.State, plan prunePlan) error {
	if err := p.recordDroppedObjects(ctx, state, state.Slot, plan.prunedObjects); err != nil {
		return err
	}
	if err := inventory.RecordDroppedPointers(ctx, p.Environment, lineage.SyncedRepository{Repository: p.Repository, State: state}, plan.prunedObjects); err != nil {
		return err
	}
	return p.recordObjectsOfPacks(ctx, state, state.Slot, plan.unreadablePacks)
}

// condemnInputs writes plan.keptObjects as segments, and condemns and retires the inputs. The packs in closed need no dropped object.
func (p *Pruner) condemnInputs(ctx context.Context, state *repostate.State, plan prunePlan, closed []*repostate.Pack) error {
	staged, lastSegment, err := p.stageSegments(ctx, state, plan)
	if err != nil {
		return err
	}
	condemn := &repostate.Condemn{Inputs: job.ListKeys(plan.inputs), PrunedThroughSlot: plan.prunedThroughSlot, RetainedIDs: plan.retainedIDs, IsPartial: plan.isPartial}
	condemn.KeepsObjects = len(plan.prunedObjects)+len(plan.unreadablePacks) == 0
	condemn.SurveyedSegmentCount = state.StagedSegmentCount + uint64(len(staged))
	content := segmentContent{ids: lastSegment, sources: p.listSources(plan), regrouping: repack.Regrouping{Role: plan.role}}
	result, err := p.submitObjects(ctx, addPacksToView(state, staged...), repostate.Operation{Condemn: condemn}, content)
	if err != nil {
		return err
	}
	// If this Condemn condemned nothing, result.State may show another one of the same slot.
	condemned, _ := job.SplitPacks(result.GetStateAfterOperation().Packs, job.IsCondemned)
	if len(condemned) > 0 {
		if closed = append(closed, staged...); result.Pack != nil {
			closed = append(closed, result.Pack)
		}
		err = p.retireCondemnedPacks(ctx, result.State, closed, uncheckedObjects{ids: plan.prunedObjects, packs: plan.unreadablePacks, isPlanned: true})
	}
	wasCopied := len(plan.prunedObjects) > 0 && result.GetStateAfterOperation().StagedSegmentCount > condemn.SurveyedSegmentCount
	// An input that compaction replaced or copied before the Condemn has passed its unreachable objects on. After a partial pruning, another is due anyway.
	if err == nil && !plan.isPartial && (len(condemned) < len(plan.inputs) || wasCopied) {
		return job.ErrSuperseded
	}
	return err
}

// runConcurrently returns the first error of steps, and then cancels the others.
func runConcurrently(ctx context.Context, steps ...func(context.Context) error) error {
	_, err := job.MapConcurrently(ctx, len(steps), steps, func(ctx context.Context, step func(context.Context) error) (any, error) { return nil, step(ctx) })
	return err
}
