package pruning

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance/buildqueue"
	"github.com/veltrane/packlog/internal/maintenance/inventory"
	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/maintenance/repack"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/reach"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// segmentContent describes the pack of an operation, which has none if ids is empty.
type segmentContent struct {
	ids []object.ID
	// sources, unless empty, holds all of ids. The pack then keeps their deltas and change lists, if they are intact.
	sources    []*repostate.Pack
	regrouping repack.Regrouping
}

// submitObjects commits operation, validated on state.
func (p *Pruner) submitObjects(ctx context.Context, state *repostate.State, operation repostate.Operation, content segmentContent) (repolog.Result, error) {
	ids, sources := content.ids, content.sources
	if operation.ValidatedAt = state.Slot; len(ids) == 0 {
		return job.SubmitUpload(ctx, p.Repository, operation, nil)
	}
	queue := p.queues.LargeRepacks
	if len(ids) > queue.MaxObjectCount {
		return repolog.Result{}, fmt.Errorf("%d objects must be rewritten, and the memory limit of %d bytes allows %d",
			len(ids), p.MemoryLimit, queue.MaxObjectCount)
	}
	output, err := queue.BuildPack(ctx, buildqueue.Size{ObjectCount: max(len(ids), job.SumObjectCounts(sources)), ByteCount: min(job.SumSizes(state.Packs), buildqueue.MaxSegmentSize)}, func() (_ *repack.Result, err error) {
		options := queue.GetRepackOptions(state.Format)
		options.Regrouping = content.regrouping
		if options.Tips, err = job.ListTips(ctx, p.Repository, state); err != nil {
			return nil, err
		}
		if subset := options; len(sources) > 0 {
			subset.KeptIDs = ids
			if output, err := repack.OptimizePacks(ctx, p.Repository.OpenObjects(state), sources, subset); !odb.NeedsOtherPack(err) {
				return output, err
			}
		}
		return p.optimizeObjects(ctx, state, ids, options)
	})
	if err != nil {
		return repolog.Result{}, job.ClassifyReadError(ctx, p.Repository, state, state.Packs, err)
	}
	defer output.Close()
	p.Counters.WrittenBytes.Add(output.Pack.Size)
	return p.SubmitDurable(ctx, p.Repository, operation, output, slices.ContainsFunc(p.DueMarkers, p.IsMarkerDue))
}

// optimizeObjects builds a segment of ids from the packs of state. In a partial pruning, state omits
// recent packs, which may hold the only intact copy of an object. So after damage it reads all live packs.
func (p *Pruner) optimizeObjects(ctx context.Context, state *repostate.State, ids []object.ID, options repack.Options) (*repack.Result, error) {
	output, buildErr := repack.OptimizeObjects(ctx, p.Repository.OpenObjects(state), ids, options)
	if _, isUnreadable := odb.FindUnreadablePack(buildErr); !isUnreadable {
		return output, buildErr
	}
	current, err := p.Repository.ReadExpandedState(ctx)
	if err != nil || job.AreLive(current.Packs, state.Packs) {
		return nil, errors.Join(buildErr, err)
	}
	return repack.OptimizeObjects(ctx, p.Repository.OpenObjects(current), ids, options)
}

// RewriteAsSegments replaces inputs, which may be of any size, with segments of the repository's own that hold all their objects.
// It is a pruning that drops nothing, and it does not copy again what an interrupted call has committed.
func (p *Pruner) RewriteAsSegments(ctx context.Context, state *repostate.State, inputs []*repostate.Pack) error {
	release, err := p.acquirePruningMemory(ctx, state)
	if err != nil {
		return err
	}
	defer release()
	plan := prunePlan{inputs: inputs, objects: p.Repository.OpenObjects(state), prunedThroughSlot: state.PrunedThroughSlot}
	err = plan.objects.RetryOnSamePacks(ctx, func() error {
		all := reach.NewSet(plan.objects)
		if err := all.AddPacks(ctx, inputs...); err != nil {
			return err
		}
		return plan.divideObjects(ctx, state, inventory.Survey{Objects: plan.objects, Reachable: all}, p)
	})
	if err != nil {
		return job.ClassifyReadError(ctx, p.Repository, state, state.Packs, err)
	}
	return p.executePrune(ctx, state, plan)
}

// stageSegments commits all segments of plan.keptObjects but the last, whose objects it returns. Each is a Condemn
// without inputs, which only adds copies of live objects. So a crash loses the work of one segment.
func (p *Pruner) stageSegments(ctx context.Context, state *repostate.State, plan prunePlan) (staged []*repostate.Pack, ids []object.ID, err error) {
	remainingCount := plan.keptObjects.Len()
	stageSegment := func(segment *reach.Set, isLast bool) (err error) {
		if ids, err = segment.ListIDs(ctx); err != nil || isLast {
			return err
		}
		p.ReportProgress("writing a segment with %d of %d remaining objects", len(ids), remainingCount)
		added, err := p.AddSegment(ctx, state, len(staged), ids, repack.Regrouping{})
		if remainingCount -= len(ids); err == nil {
			staged = append(staged, added)
			state = addPacksToView(state, added)
		}
		return err
	}
	if remainingCount == 0 || buildqueue.MeasurePacks(plan.inputs).IsWithin(p.queues.MaxSize) {
		err = stageSegment(plan.keptObjects, true)
	} else {
		err = repack.SplitObjects(ctx, plan.objects, plan.keptObjects, p.queues.GetSegmentLimit(), stageSegment)
	}
	if err != nil {
		return nil, nil, job.ClassifyReadError(ctx, p.Repository, state, state.Packs, err)
	}
	return staged, ids, nil
}

// listSources returns the inputs of plan, oldest first, if they fit one segment and a quarter of their objects stay.
func (p *Pruner) listSources(plan prunePlan) []*repostate.Pack {
	if size := buildqueue.MeasurePacks(plan.inputs); !size.IsWithin(p.queues.MaxSize) || 4*plan.keptObjects.Len() < size.ObjectCount || len(plan.unreadablePacks) > 0 {
		return nil
	}
	return slices.SortedStableFunc(slices.Values(plan.inputs), job.CompareAges)
}

// addPacksToView returns a copy of state that also lists packs, whose objects state already has.
// A segment takes the generation numbers of its parents from the segments before it.
func addPacksToView(state *repostate.State, packs ...*repostate.Pack) *repostate.State {
	return withPacks(state, slices.Concat(state.Packs, packs))
}
