package maintenance

import (
	"context"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/reach"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// recordDroppedObjects stores the IDs of the objects that the repository had in slot and is about to drop.
// A fork may keep them, and a later purge has no other way to learn what to search for.
func (c *collection) recordDroppedObjects(ctx context.Context, state *repostate.State, slot uint64, ids []object.ID) error {
	if len(ids) == 0 {
		return nil
	}
	record := purgeRecord{ObjectIDs: newObjectIDs(ids), Slot: slot}
	cache := stateCache{}
	for _, source := range state.Sources {
		ancestors, err := c.listAncestors(ctx, cache, source)
		if err != nil {
			return err
		}
		for _, ancestor := range ancestors {
			record.Names = append(record.Names, ancestor.Name)
		}
	}
	return c.storePurgeRecord(ctx, c.repository.Name, record)
}

// recordCondemnedObjects records the objects that only condemned, packs of state, have.
func (c *collection) recordCondemnedObjects(ctx context.Context, state *repostate.State, condemned []*repostate.Pack) error {
	if c.policy.DryRun {
		return nil
	}
	var ids []object.ID
	members := reach.NewSet(c.repository.OpenObjects(state))
	err := members.AddPacks(ctx, condemned...)
	if err == nil {
		ids, err = members.SelectCondemned().ListIDs(ctx)
	}
	if odb.NeedsOtherPack(err) {
		return c.recordObjectsOfPacks(ctx, state, state.Slot, condemned)
	} else if err != nil {
		return err
	}
	return c.recordDroppedObjects(ctx, state, state.Slot, ids)
}

// recordDeletedObjects records the objects that pins keep restorable, if the repository has forks. It cannot gain one later.
func (c *collection) recordDeletedObjects(ctx context.Context, state *repostate.State, pins []repostate.Pin) error {
	if len(pins) == 0 {
		return nil
	}
	if hasForks, err := c.hasForks(ctx, state); err != nil || !hasForks {
		return err
	}
	for _, pin := range pins {
		// After errSuperseded, another collection has recorded the objects and released pin.
		if err := ignoreSuperseded(c.recordObjectsOfPacks(ctx, state, pin.Slot-1, state.GetDeletedPacks(pin.ID))); err != nil {
			return err
		}
	}
	return nil
}

// hasForks reports whether a repository of the name has a fork, which may be of a former name.
func (c *collection) hasForks(ctx context.Context, state *repostate.State) (bool, error) {
	hasForks := hasForkBefore(state, state.Sequence+1)
	cache := stateCache{}
	for _, source := range state.Sources {
		ancestors, err := c.listAncestors(ctx, cache, source)
		if err != nil {
			return false, err
		}
		for index := 0; index < len(ancestors) && !ancestors[index].exists(); index++ {
			hasForks = hasForks || hasForkBefore(ancestors[index].state, ancestors[index].pin.ID)
		}
	}
	return hasForks, nil
}

func hasForkBefore(state *repostate.State, pinID uint64) bool {
	return slices.ContainsFunc(state.Pins, func(pin repostate.Pin) bool { return pin.Holder != "" && pin.ID < pinID })
}

func (c *collection) recordObjectsOfPacks(ctx context.Context, state *repostate.State, slot uint64, packs []*repostate.Pack) error {
	if c.policy.DryRun {
		return nil
	}
	lists, err := mapConcurrently(ctx, indexReadConcurrency, packs, func(ctx context.Context, pack *repostate.Pack) ([]object.ID, error) {
		return c.listReadableObjectIDs(ctx, protectedPack{pack, syncedRepository{c.repository, state}}, slot)
	})
	if err != nil {
		return err
	}
	return c.recordDroppedObjects(ctx, state, slot, slices.Concat(lists...))
}

// eraseFromRecords removes ids, which no relative of member stores, from its records of dropped objects.
func (m *Maintainer) eraseFromRecords(ctx context.Context, member syncedRepository, ids objectIDs) error {
	records, err := m.loadPurgeRecords(ctx, member.Name)
	if err != nil {
		return err
	}
	var obsoleteKeys []string
	for key, record := range records {
		if record.Slot == 0 || !slices.ContainsFunc(record.ObjectIDs, ids.contains) {
			continue
		}
		obsoleteKeys = append(obsoleteKeys, key)
		record.ObjectIDs = slices.DeleteFunc(record.ObjectIDs, ids.contains)
		if len(record.ObjectIDs) == 0 {
			continue
		}
		if err := m.storePurgeRecord(ctx, member.Name, record); err != nil {
			return err
		}
	}
	return m.options.Store.Delete(ctx, obsoleteKeys...)
}
