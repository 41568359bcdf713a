package maintenance

import (
	"context"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance/repack"
	"github.com/veltrane/packlog/internal/repository/odb/reach"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// GetSegmentLimit returns the size at which history is cut. A quarter of a segment's bytes is left for its trailer and for estimation errors.
func (m *Maintainer) GetSegmentLimit() repack.SegmentLimit {
	maxSize := m.getMaxJobSize()
	return repack.SegmentLimit{ObjectCount: maxSize.objectCount, ByteCount: maxSize.byteCount / 4 * 3}
}

// rewriteAsSegments replaces inputs, which may be of any size, with segments of the repository's own that hold all their objects.
// It is a pruning that drops nothing, and it does not copy again what an interrupted call has committed.
func (c *collection) rewriteAsSegments(ctx context.Context, state *repostate.State, inputs []*repostate.Pack) error {
	release, err := c.acquirePruningMemory(ctx, state)
	if err != nil {
		return err
	}
	defer release()
	plan := prunePlan{inputs: inputs, objects: c.repository.OpenObjects(state), prunedThroughSlot: state.PrunedThroughSlot}
	all := reach.NewSet(plan.objects)
	if err = all.AddPacks(ctx, inputs...); err == nil {
		err = plan.divideObjects(ctx, state, packSurvey{plan.objects, all}, c)
	}
	if err != nil {
		return classifyReadError(ctx, c.repository, state, state.Packs, err)
	}
	return c.executePrune(ctx, state, plan)
}

// stageSegments commits all segments of plan.keptObjects but the last, whose objects it returns. Each is a Condemn
// without inputs, which only adds copies of live objects. So a crash loses the work of one segment.
func (c *collection) stageSegments(ctx context.Context, state *repostate.State, plan prunePlan) (staged []*repostate.Pack, ids []object.ID, err error) {
	remainingCount := plan.keptObjects.Len()
	stageSegment := func(segment *reach.Set, isLast bool) (err error) {
		if ids, err = segment.ListIDs(ctx); err != nil || isLast {
			return err
		}
		c.reportProgress("writing a segment with %d of %d remaining objects", len(ids), remainingCount)
		result, err := c.submitObjects(ctx, state, ids, repostate.Operation{Condemn: &repostate.Condemn{}})
		if remainingCount -= len(ids); err == nil {
			staged = append(staged, result.Pack)
			state = addPacksToView(state, result.Pack)
		}
		return err
	}
	if measureJob(plan.inputs).isWithin(c.getMaxJobSize()) {
		err = stageSegment(plan.keptObjects, true)
	} else {
		err = repack.SplitObjects(ctx, plan.objects, plan.keptObjects, c.GetSegmentLimit(), stageSegment)
	}
	if err != nil {
		return nil, nil, classifyReadError(ctx, c.repository, state, state.Packs, err)
	}
	return staged, ids, nil
}

// listSources returns the inputs of plan, oldest first, if they fit one segment and most of their objects stay.
func (c *collection) listSources(plan prunePlan) []*repostate.Pack {
	if size := measureJob(plan.inputs); !size.isWithin(c.getMaxJobSize()) || 2*plan.keptObjects.Len() < size.objectCount || len(plan.unreadablePacks) > 0 {
		return nil
	}
	return slices.SortedStableFunc(slices.Values(plan.inputs), compareAges)
}

// addPacksToView returns a copy of state that also lists packs, whose objects state already has.
// A segment takes the generation numbers of its parents from the segments before it.
func addPacksToView(state *repostate.State, packs ...*repostate.Pack) *repostate.State {
	view := *state
	view.Packs = append(slices.Clip(view.Packs), packs...)
	return &view
}
