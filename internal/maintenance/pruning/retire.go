package pruning

import (
	"cmp"
	"context"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance/buildqueue"
	"github.com/veltrane/packlog/internal/maintenance/inventory"
	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/reach"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// retireCondemnedPacks copies what is still needed out of the condemned packs of
// state, and retires them. The packs in closed are known to need nothing from them.
func (p *Pruner) retireCondemnedPacks(ctx context.Context, state *repostate.State, closed []*repostate.Pack, unchecked uncheckedObjects) error {
	condemned, others := job.SplitPacks(state.Packs, job.IsCondemned)
	if len(condemned) == 0 || p.Policy.DryRun {
		return nil
	}
	_, others = job.SplitPacks(others, job.NewPackMatcher(closed))
	p.ReportProgress("retiring %d condemned packs", len(condemned))
	rescued, err := p.listRescuedObjects(ctx, state, others, unchecked)
	if err == nil && len(rescued) > p.queues.MaxSize.ObjectCount {
		return p.cancelPruning(ctx, state)
	}
	if err != nil {
		return job.ClassifyReadError(ctx, p.Repository, state, state.Packs, err)
	}
	_, err = p.submitObjects(ctx, state, repostate.Operation{Retire: &repostate.Retire{Inputs: job.ListKeys(condemned)}}, segmentContent{ids: rescued})
	return err
}

// cancelPruning ends a pruning whose plan is outdated by more than one Retire can carry, as after the
// restoration of a large branch. It returns job.ErrSuperseded, so that the caller plans again.
func (p *Pruner) cancelPruning(ctx context.Context, state *repostate.State) error {
	_, err := job.SubmitUpload(ctx, p.Repository, repostate.Operation{ValidatedAt: state.Slot, Retire: &repostate.Retire{IsCancellation: true}}, nil)
	return cmp.Or(err, job.ErrSuperseded)
}

// listRescuedObjects returns the objects that only condemned packs hold, and
// that a ref, a retained ref value or any object in rootPacks reaches. It adds those of unchecked that
// a ref or a retained value reaches, if every other pack that holds them is damaged.
func (p *Pruner) listRescuedObjects(ctx context.Context, state *repostate.State, rootPacks []*repostate.Pack, unchecked uncheckedObjects) ([]object.ID, error) {
	lease, err := reserveSurveyMemory(ctx, state)
	if err != nil {
		return nil, err
	}
	defer lease.Release()
	state, unreadablePacks := p.omitUnreadablePacks(state)
	_, rootPacks = job.SplitPacks(rootPacks, job.NewPackMatcher(unreadablePacks))
	objects := p.Repository.OpenObjects(state)
	if p.hasCopiesOfAllCondemnedObjects(ctx, state, unchecked) {
		return nil, nil
	}
	values, err := p.loadRoots(ctx, state, objects, len(unreadablePacks) > 0)
	if err != nil {
		return nil, err
	}
	if len(p.Policy.PurgedIDs) > 0 {
		values.retained = slices.DeleteFunc(values.retained, inventory.NewObjectIDs(slices.Clone(unchecked.ids)).Contains)
	}
	roots := slices.Concat(values.retained, values.tips)
	if len(unreadablePacks)+len(unchecked.packs) == 0 && p.areStillUnreachable(ctx, state, roots, rootPacks, unchecked) {
		return nil, nil
	}
	var rescued []object.ID
	err = objects.Retry(ctx, func() error {
		survey, err := surveyRoots(ctx, objects, roots, rootPacks)
		if err != nil {
			return err
		}
		withoutIntactCopy, err := p.findObjectsWithoutIntactCopy(ctx, state, survey, unchecked, roots)
		if err != nil {
			return err
		}
		withoutIntactCopy.AddSet(survey.Reachable.SelectCondemned())
		rescued, err = withoutIntactCopy.ListIDs(ctx)
		return err
	})
	return rescued, err
}

func surveyRoots(ctx context.Context, objects *odb.View, roots []object.ID, rootPacks []*repostate.Pack) (inventory.Survey, error) {
	reachable := reach.NewSet(objects)
	survey := inventory.Survey{Objects: objects, Reachable: reachable}
	if err := reachable.AddHistory(ctx, roots); err != nil {
		return survey, err
	}
	return survey, survey.AddClosures(ctx, rootPacks)
}

// areStillUnreachable reports whether nothing reaches unchecked.ids, the only objects that the Condemn has left without a copy.
// It walks the surveyed packs, whose duplicates and external objects the plan has cached.
// It returns false after a read error, and if those packs fit one segment, which leaves nothing to gain.
func (p *Pruner) areStillUnreachable(ctx context.Context, state *repostate.State, roots []object.ID, rootPacks []*repostate.Pack, unchecked uncheckedObjects) bool {
	if buildqueue.MeasurePacks(unchecked.surveyedPacks).IsWithin(p.queues.MaxSize) {
		return false
	}
	view := *state
	view.Packs = slices.Concat(unchecked.surveyedPacks, rootPacks)
	survey, err := surveyRoots(ctx, p.Repository.OpenObjects(&view), roots, rootPacks)
	if err != nil {
		return false
	}
	needed, err := unchecked.selectReachable(ctx, survey)
	if err != nil {
		return false
	}
	_, err = survey.Reachable.GetSelection(needed) // It fails if the live packs were replaced between the two sets.
	return err == nil && needed.Len() == 0
}
