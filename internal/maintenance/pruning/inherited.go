package pruning

import (
	"context"
	"slices"

	"github.com/veltrane/packlog/internal/maintenance/inventory"
	"github.com/veltrane/packlog/internal/maintenance/lineage"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// shouldDropInherited decides on all inherited packs at once, since one pin
// covers them. Dropping them copies their reachable objects. If some objects are
// unreachable, that is done in a purge, if none is reachable, if the repository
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
	return p.isSoleHolder(ctx, lineage.SyncedRepository{Repository: p.Repository, State: p.GetState()}, source)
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
