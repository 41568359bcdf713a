package pruning

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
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
	state, err := p.ExpandState(ctx, state)
	if err != nil {
		return err
	}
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
	state, unreadablePacks := p.omitUnreadablePacks(state)
	_, rootPacks = job.SplitPacks(rootPacks, job.NewPackMatcher(unreadablePacks))
	s, err := p.chooseScope(ctx, state)
	if unchecked.isPartial = s.isPartial; err != nil || p.hasCopiesOfAllCondemnedObjects(ctx, withPacks(state, s.surveyed), unchecked) {
		return nil, err
	}
	if err := p.verifyRecentCopiesOfUnchecked(ctx, s, rootPacks, unchecked); errors.Is(err, errUnreadableRecentCopy) {
		s, unchecked.isPartial = newWholeScope(state), false
	} else if err != nil {
		return nil, err
	}
	values, err := p.loadRoots(ctx, s, len(unreadablePacks) > 0)
	if err != nil {
		return nil, err
	}
	droppedIDs := inventory.ObjectIDs(object.SortIDs(unchecked.ids))
	if len(p.Policy.PurgedIDs) > 0 {
		values.retained = slices.DeleteFunc(values.retained, droppedIDs.Contains)
	}
	roots := slices.Concat(values.retained, values.tips)
	// A walk of one segment costs less than the reference lists.
	isLarge := !buildqueue.MeasurePacks(state.Packs).IsWithin(p.queues.MaxSize)
	if isLarge && unchecked.isPlanned && len(unreadablePacks)+len(unchecked.packs) == 0 && p.areUnreferenced(ctx, state, droppedIDs, roots, rootPacks) {
		return nil, nil
	}
	if s.isPartial {
		var referrers []*repostate.Pack
		referrers, rootPacks = job.SplitPacks(rootPacks, job.NewPackMatcher(s.recent))
		if roots, err = p.selectRoots(ctx, s, roots, referrers); err != nil {
			return nil, err
		}
	}
	var rescued []object.ID
	err = p.walkScope(ctx, s, func(state *repostate.State, objects *odb.View) error {
		survey := inventory.Survey{Objects: objects, Reachable: reach.NewSet(objects)}
		if err := survey.AddRoots(ctx, roots); err != nil {
			return err
		}
		if err := survey.AddClosures(ctx, rootPacks); err != nil {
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

// errReferenced ends the search of areUnreferenced.
var errReferenced = errors.New("a pack holds or refers to a dropped object")

// areUnreferenced reports whether none of droppedIDs is among roots, or among the objects and references of rootPacks.
// The other uncondemned packs refer to none, so nothing reaches one then. After a read error it returns false, so that the walk decides.
func (p *Pruner) areUnreferenced(ctx context.Context, state *repostate.State, droppedIDs inventory.ObjectIDs, roots []object.ID, rootPacks []*repostate.Pack) bool {
	if slices.ContainsFunc(roots, droppedIDs.Contains) {
		return false
	}
	return p.visitReferences(ctx, state, rootPacks, func(rootPack *repostate.Pack, references []object.ID) error {
		entries, err := p.openPacks(state, rootPack).ReadEntries(ctx, rootPack)
		if slices.ContainsFunc(references, droppedIDs.Contains) || slices.ContainsFunc(entries, func(entry pack.Entry) bool { return droppedIDs.Contains(entry.ID) }) {
			return errReferenced
		}
		return err
	}) == nil
}
