package pruning

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/veltrane/packlog/internal/maintenance/inventory"
	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/maintenance/lineage"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/reach"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// minInheritedDropRatio is the least number of objects that a fork drops from inherited packs for each that it copies.
// It exceeds minDroppedRatio, because every fork makes its own copies.
const minInheritedDropRatio = 16

// chooseInheritedInputs returns the inherited packs to drop, and adds to survey.Reachable all that the remaining ones refer to.
// An earlier pruning may have moved such an object from an inherited pack to one of own, and a push trusts that it is still stored.
func (p *Pruner) chooseInheritedInputs(ctx context.Context, state *repostate.State, survey inventory.Survey, inherited, own []*repostate.Pack) ([]*repostate.Pack, error) {
	inputs, err := p.selectDroppedInheritedPacks(ctx, state, survey, inherited)
	_, remaining := job.SplitPacks(inherited, job.NewPackMatcher(inputs))
	if err != nil || len(remaining) == 0 {
		return inputs, err
	}
	if len(inputs) == 0 { // The walk is needed only if the pruning can drop an object.
		if _, unreachable, err := survey.ReadObjects(ctx, own...); err != nil || unreachable.Len() == 0 {
			return nil, err
		}
	}
	return inputs, survey.AddClosures(ctx, remaining)
}

// areInheritedPacksIncomplete reports whether one of unreadablePacks is inherited, or held the only copy of an object that inherited refers to.
func areInheritedPacksIncomplete(ctx context.Context, state *repostate.State, survey inventory.Survey, inherited, unreadablePacks []*repostate.Pack) (bool, error) {
	if isInherited := slices.ContainsFunc(unreadablePacks, state.IsInherited); isInherited || len(unreadablePacks) == 0 {
		return isInherited, nil
	}
	err := inventory.Survey{Objects: survey.Objects, Reachable: survey.Reachable.Clone()}.AddClosures(ctx, inherited)
	if errors.Is(err, odb.ErrNotFound) {
		return true, nil
	}
	return false, err
}

// selectDroppedInheritedPacks returns all, none, or those of inherited that hold few objects that the refs or the other packs need.
func (p *Pruner) selectDroppedInheritedPacks(ctx context.Context, state *repostate.State, survey inventory.Survey, inherited []*repostate.Pack) ([]*repostate.Pack, error) {
	if dropsAll, err := p.shouldDropInherited(ctx, state, survey, inherited); err != nil || dropsAll {
		return inherited, err
	} else if len(inherited) < 2 || state.RenamedFrom != "" { // The pin of a rename is never narrowed.
		return nil, nil
	}
	candidates, deferred, err := splitByGarbageShare(ctx, survey, inherited, 0)
	if err != nil || job.SumSizes(candidates) < p.Forks.MinDroppedBytes {
		return nil, err
	}
	closed := inventory.Survey{Objects: survey.Objects, Reachable: survey.Reachable.Clone()}
	if err := closed.AddClosures(ctx, deferred); err != nil {
		return nil, err
	}
	inputs, err := listPacksWithGarbage(ctx, closed, candidates)
	if err != nil {
		return nil, err
	}
	_, remaining := job.SplitPacks(inherited, job.NewPackMatcher(inputs))
	copied, dropped, inputErr := closed.ReadObjects(ctx, inputs...)
	shared, _, err := closed.ReadObjects(ctx, remaining...)
	if err = cmp.Or(inputErr, err); err != nil {
		return nil, err
	}
	copied.Subtract(dropped)
	if copied.Subtract(shared); dropped.Len() < minInheritedDropRatio*copied.Len() {
		return nil, nil
	}
	survey.Reachable.AddSet(closed.Reachable) // It spares a second walk.
	return inputs, nil
}

// countInheritedGarbage counts the objects of the inherited packs that plan keeps which are not in reachable.
func (p *prunePlan) countInheritedGarbage(ctx context.Context, state *repostate.State, reachable *reach.Set) error {
	inherited, _ := job.SplitPacks(state.Packs, state.IsInherited)
	_, remaining := job.SplitPacks(inherited, job.NewPackMatcher(p.inputs))
	_, unreachable, err := inventory.Survey{Objects: p.objects, Reachable: reachable}.ReadObjects(ctx, remaining...)
	if err == nil {
		p.inheritedObjectCount = unreachable.Len()
	}
	return err
}

// subtractInheritedCopies removes from the kept objects of plan, if that drops only some inherited packs, those that the others hold intact.
func (p *Pruner) subtractInheritedCopies(ctx context.Context, state *repostate.State, plan *prunePlan) error {
	inherited, _ := job.SplitPacks(state.Packs, state.IsInherited)
	inputs, remaining := job.SplitPacks(inherited, job.NewPackMatcher(plan.inputs))
	if len(inputs) == 0 || len(remaining) == 0 {
		return nil
	}
	return p.subtractIntactEntries(ctx, withPacks(state, remaining), plan.objects, plan.keptObjects)
}

// shouldDropInherited decides on all inherited packs at once. Dropping them copies their
// reachable objects. If some objects are unreachable, that is done in a purge, if none is reachable, if the repository
// stored one of them under a former name, or if no other repository uses the packs.
func (p *Pruner) shouldDropInherited(ctx context.Context, state *repostate.State, survey inventory.Survey, inherited []*repostate.Pack) (bool, error) {
	if len(inherited) == 0 {
		return false, nil
	}
	all, unreachable, err := survey.ReadObjects(ctx, inherited...)
	if err != nil || unreachable.Len() == 0 || unreachable.Len() == all.Len() || p.Policy.IsPurge() {
		return err == nil && unreachable.Len() > 0, err
	}
	source := lineage.FindSourceOfPack(state, inherited[0])
	own, err := lineage.ListPacksOfFormerNames(ctx, p.Environment, state, source)
	if err != nil {
		return false, err
	}
	if _, unreachable, err = survey.ReadObjects(ctx, own...); err != nil || unreachable.Len() > 0 {
		return err == nil, err
	}
	return p.isSoleUser(ctx, source)
}

// isSoleUser reports whether the packs that came from source are stored for
// this repository alone, as they are after a rename. Copying them then stores nothing twice.
func (p *Pruner) isSoleUser(ctx context.Context, source repostate.Source) (bool, error) {
	state, err := p.LoadState(ctx)
	if err != nil {
		return false, err
	}
	return p.isSoleHolder(ctx, lineage.SyncedRepository{Repository: p.Repository, State: state}, source)
}

func (p *Pruner) isSoleHolder(ctx context.Context, holder lineage.SyncedRepository, source repostate.Source) (bool, error) {
	parent, err := lineage.LoadAncestor(ctx, p.Environment, lineage.StateCache{}, holder, source)
	if err != nil || !parent.HasPin() || parent.Exists() {
		return false, err
	}
	state, pin := parent.State, parent.Pin
	var isLive map[string]bool
	if source.Name != p.Repository.Name { // After a rename to an earlier name, the live packs are this repository's.
		isLive = repostate.NewKeySet(state.Packs)
	}
	isOtherUse := func(retained repostate.RetainedPack) bool {
		return pin.Covers(retained) && (isLive[retained.Pack.Key] ||
			slices.ContainsFunc(state.Pins, func(other repostate.Pin) bool { return other.ID != pin.ID && other.Covers(retained) }))
	}
	if slices.ContainsFunc(state.Retained, isOtherUse) {
		return false, nil
	}
	for _, origin := range state.Sources {
		isFromOrigin := func(retained repostate.RetainedPack) bool {
			return pin.Covers(retained) && retained.Pack.AddedAt == origin.AddedAt
		}
		if slices.ContainsFunc(state.Retained, isFromOrigin) {
			return p.isSoleHolder(ctx, parent.SyncedRepository, origin)
		}
	}
	return true, nil
}
