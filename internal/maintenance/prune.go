package maintenance

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb/reach"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// pruneDelayDivisor delays pruning by Policy.Retention divided by it, so that
// a repository with constant forced updates is not pruned in every sweep.
const pruneDelayDivisor = 4

// pruneObjects drops the objects that have been unreachable for the retention
// period, in two operations: Condemn and Retire. It first finishes a pruning
// that another instance left between the two.
func (c *collection) pruneObjects(ctx context.Context) error {
	for range maxStepAttempts {
		err := c.resumePruning(ctx, c.getState())
		if err == nil {
			err = c.pruneIfDue(ctx, c.getState())
		}
		if !errors.Is(err, errSuperseded) {
			return err
		}
	}
	if c.policy.Exhaustive {
		return fmt.Errorf("pruning was %w in each of %d attempts, so unreachable objects may remain; run it again", errSuperseded, maxStepAttempts)
	}
	return nil
}

// resumePruning retires the packs that another instance has condemned. That may have run
// format version 1 and recorded nothing, so it records their objects.
func (c *collection) resumePruning(ctx context.Context, state *repostate.State) error {
	if state.CreatedSlot != c.initialState.CreatedSlot || !state.HasCondemnedPacks() {
		return nil
	}
	release, err := c.acquirePruningMemory(ctx, state)
	if err != nil {
		return err
	}
	defer release()
	condemned, _ := splitPacks(state.Packs, isCondemned)
	if err := c.recordCondemnedObjects(ctx, state, condemned); err != nil {
		return err
	}
	return c.retireCondemnedPacks(ctx, state, nil, uncheckedObjects{packs: condemned})
}

// getPruneTime returns when pruning is due, or the zero time if no ref update has discarded objects since the last one.
func (c *collection) getPruneTime(ctx context.Context, state *repostate.State) (time.Time, error) {
	if !state.Exists() || state.LastDiscardSlot <= state.PrunedThroughSlot {
		return time.Time{}, nil
	}
	record, err := c.repository.Log.ReadRecord(ctx, state.PrunedThroughSlot+1)
	if err != nil {
		return time.Time{}, err
	}
	return record.Time.ToTime().Add(c.policy.Retention).Add(c.policy.Retention / pruneDelayDivisor), nil // Their sum may overflow a Duration.
}

func (c *collection) pruneIfDue(ctx context.Context, state *repostate.State) error {
	if state.CreatedSlot != c.initialState.CreatedSlot {
		return nil
	}
	// A fork or a restore inherits objects of ref values that no push in this log discards, so listRoots lacks them.
	if !hasElapsed(c.policy.Retention, state.CreatedAt.ToTime(), c.readTime()) {
		return nil
	}
	pruneAt, err := c.getPruneTime(ctx, state)
	isDue := !pruneAt.IsZero() && (c.policy.Retention == 0 || !c.readTime().Before(pruneAt))
	if err != nil || !state.Exists() || !isDue && !c.policy.Exhaustive {
		return err
	}
	release, err := c.acquirePruningMemory(ctx, state)
	if err != nil {
		return err
	}
	defer release()
	c.reportProgress("searching %d packs for unreachable objects", len(state.Packs))
	plan, err := c.planPrune(ctx, state)
	if err != nil {
		return classifyReadError(ctx, c.repository, state, state.Packs, err)
	}
	c.report.InheritedObjectCount = plan.inheritedObjectCount
	if len(plan.inputs) > 0 {
		c.reportProgress("pruning %d objects from %d packs", len(plan.prunedObjects), len(plan.inputs))
	}
	if !c.policy.DryRun {
		if err := c.executePrune(ctx, state, plan); err != nil {
			return err
		}
		c.stats.prunedObjectCount.Add(int64(len(plan.prunedObjects)))
	}
	c.report.PrunedObjectCount += len(plan.prunedObjects)
	return nil
}

func (c *collection) executePrune(ctx context.Context, state *repostate.State, plan prunePlan) error {
	// A Retire does not raise the validation floor, so the log would accept this plan after it, with the objects that it dropped.
	if state.HasCondemnedPacks() {
		return errSuperseded
	}
	if len(plan.inputs) == 0 && min(plan.prunedThroughSlot, state.LastDiscardSlot) <= state.PrunedThroughSlot {
		return nil
	}
	if err := c.recordDroppedObjects(ctx, state, state.Slot, plan.prunedObjects); err != nil {
		return err
	}
	if err := c.recordObjectsOfPacks(ctx, state, state.Slot, plan.unreadablePacks); err != nil {
		return err
	}
	staged, lastSegment, err := c.stageSegments(ctx, state, plan)
	if err != nil {
		return err
	}
	condemn := &repostate.Condemn{Inputs: listKeys(plan.inputs), PrunedThroughSlot: plan.prunedThroughSlot}
	result, err := c.submitObjects(ctx, addPacksToView(state, staged...), lastSegment, repostate.Operation{Condemn: condemn}, c.listSources(plan)...)
	if err != nil {
		return err
	}
	// If this Condemn condemned nothing, result.State may show another one of the same slot.
	condemned, _ := splitPacks(result.GetStateAfterOperation().Packs, isCondemned)
	if len(condemned) > 0 {
		_, closed := splitPacks(state.Packs, newPackMatcher(plan.inputs))
		if closed = append(closed, staged...); result.Pack != nil {
			closed = append(closed, result.Pack)
		}
		err = c.retireCondemnedPacks(ctx, result.State, closed, uncheckedObjects{ids: plan.prunedObjects, packs: plan.unreadablePacks})
	}
	// An input that compaction replaced before the Condemn has passed its unreachable objects on.
	if err == nil && len(condemned) < len(plan.inputs) {
		return errSuperseded
	}
	return err
}

// retireCondemnedPacks copies what is still needed out of the condemned packs of
// state, and retires them. The packs in closed are known to need nothing from them.
func (c *collection) retireCondemnedPacks(ctx context.Context, state *repostate.State, closed []*repostate.Pack, unchecked uncheckedObjects) error {
	condemned, others := splitPacks(state.Packs, isCondemned)
	if len(condemned) == 0 || c.policy.DryRun {
		return nil
	}
	_, others = splitPacks(others, newPackMatcher(closed))
	c.reportProgress("retiring %d condemned packs", len(condemned))
	rescued, err := c.listRescuedObjects(ctx, state, others, unchecked)
	if err != nil {
		return classifyReadError(ctx, c.repository, state, state.Packs, err)
	}
	_, err = c.submitObjects(ctx, state, rescued, repostate.Operation{Retire: &repostate.Retire{Inputs: listKeys(condemned)}})
	return err
}

// listRescuedObjects returns the objects that only condemned packs hold, and
// that a ref, a retained ref value or any object in rootPacks reaches. It adds those of unchecked that
// a ref or a retained value reaches, if every other pack that holds them is damaged.
func (c *collection) listRescuedObjects(ctx context.Context, state *repostate.State, rootPacks []*repostate.Pack, unchecked uncheckedObjects) ([]object.ID, error) {
	lease, err := reserveSurveyMemory(ctx, state)
	if err != nil {
		return nil, err
	}
	defer lease.Release()
	state, unreadablePacks := c.omitUnreadablePacks(state)
	_, rootPacks = splitPacks(rootPacks, newPackMatcher(unreadablePacks))
	objects := c.repository.OpenObjects(state)
	roots, _, err := c.listRoots(ctx, state, objects, len(unreadablePacks) > 0)
	if err != nil {
		return nil, err
	}
	if c.hasCopiesOfAllCondemnedObjects(ctx, state, unchecked, roots) {
		return nil, nil
	}
	var rescued []object.ID
	err = objects.Retry(ctx, func() error {
		reachable := reach.NewSet(objects)
		if err := reachable.AddHistory(ctx, roots); err != nil {
			return err
		}
		if err := (packSurvey{objects, reachable}).addClosures(ctx, rootPacks); err != nil {
			return err
		}
		withoutIntactCopy, err := c.findObjectsWithoutIntactCopy(ctx, state, packSurvey{objects, reachable}, unchecked, roots)
		if err != nil {
			return err
		}
		withoutIntactCopy.AddSet(reachable.SelectCondemned())
		rescued, err = withoutIntactCopy.ListIDs(ctx)
		return err
	})
	return rescued, err
}
