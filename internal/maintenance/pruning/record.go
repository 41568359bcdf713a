package pruning

import (
	"context"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance/inventory"
	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/maintenance/lineage"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/reach"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// recorder stores the IDs of the objects that a run drops.
type recorder struct{ *job.Run }

// recordDroppedObjects stores the IDs of the objects that the repository had in slot and is about to drop.
// A fork may keep them, and a later purge has no other way to learn what to search for.
func (r *recorder) recordDroppedObjects(ctx context.Context, state *repostate.State, slot uint64, ids []object.ID) error {
	if len(ids) == 0 {
		return nil
	}
	record := inventory.Record{ObjectIDs: object.SortIDs(ids), Slot: slot}
	cache := lineage.StateCache{}
	for _, source := range state.Sources {
		ancestors, err := r.listAncestors(ctx, cache, source)
		if err != nil {
			return err
		}
		for _, ancestor := range ancestors {
			record.Names = append(record.Names, ancestor.Name)
		}
	}
	return inventory.StorePurgeRecord(ctx, r.Environment, r.Repository.Name, record)
}

// recordCondemnedObjects records the objects that only condemned, packs of state, have.
func (r *recorder) recordCondemnedObjects(ctx context.Context, state *repostate.State, condemned []*repostate.Pack) error {
	if r.Policy.DryRun {
		return nil
	}
	var ids []object.ID
	members := reach.NewSet(r.Repository.OpenObjects(state))
	err := members.AddPacks(ctx, condemned...)
	if err == nil {
		ids, err = members.SelectCondemned().ListIDs(ctx)
	}
	if odb.NeedsOtherPack(err) {
		return r.recordObjectsOfPacks(ctx, state, state.Slot, condemned)
	} else if err != nil {
		return err
	}
	return r.recordDroppedObjects(ctx, state, state.Slot, ids)
}

// RecordDeletedObjects records the objects that pins keep restorable, if the repository has forks. It cannot gain one later.
func (r *recorder) RecordDeletedObjects(ctx context.Context, state *repostate.State, pins []repostate.Pin) error {
	if len(pins) == 0 {
		return nil
	}
	if hasForks, err := r.hasForks(ctx, state); err != nil || !hasForks {
		return err
	}
	for _, pin := range pins {
		// After ErrSuperseded, another collection has recorded the objects and released pin.
		if err := job.IgnoreSuperseded(r.recordObjectsOfPacks(ctx, state, pin.Slot-1, state.GetDeletedPacks(pin.ID))); err != nil {
			return err
		}
	}
	return nil
}

func (r *recorder) listAncestors(ctx context.Context, cache lineage.StateCache, source repostate.Source) ([]lineage.Ancestor, error) {
	current, err := r.LoadState(ctx)
	if err != nil {
		return nil, err
	}
	return lineage.ListAncestors(ctx, r.Environment, cache, lineage.SyncedRepository{Repository: r.Repository, State: current}, source)
}

// hasForks reports whether a repository of the name has a fork, which may be of a former name.
func (r *recorder) hasForks(ctx context.Context, state *repostate.State) (bool, error) {
	hasForks := hasForkBefore(state, state.Sequence+1)
	cache := lineage.StateCache{}
	for _, source := range state.Sources {
		ancestors, err := r.listAncestors(ctx, cache, source)
		if err != nil {
			return false, err
		}
		for index := 0; index < len(ancestors) && !ancestors[index].Exists(); index++ {
			hasForks = hasForks || hasForkBefore(ancestors[index].State, ancestors[index].Pin.ID)
		}
	}
	return hasForks, nil
}

func hasForkBefore(state *repostate.State, pinID uint64) bool {
	return slices.ContainsFunc(state.Pins, func(pin repostate.Pin) bool { return pin.Holder != "" && pin.ID < pinID })
}

func (r *recorder) recordObjectsOfPacks(ctx context.Context, state *repostate.State, slot uint64, packs []*repostate.Pack) error {
	if r.Policy.DryRun {
		return nil
	}
	lists, err := job.MapConcurrently(ctx, inventory.IndexReadConcurrency, packs, func(ctx context.Context, pack *repostate.Pack) ([]object.ID, error) {
		return inventory.ListReadableObjectIDs(ctx, r.Environment, inventory.ProtectedPack{Pack: pack, Owner: lineage.SyncedRepository{Repository: r.Repository, State: state}}, slot)
	})
	if err != nil {
		return err
	}
	return r.recordDroppedObjects(ctx, state, slot, slices.Concat(lists...))
}
