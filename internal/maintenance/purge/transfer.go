package purge

import (
	"context"
	"errors"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance/inventory"
	"github.com/veltrane/packlog/internal/maintenance/lineage"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// listTransferredSegments returns the segments of purged that follow its last name in the purged namespace, if the request ignores other namespaces.
func (r Request) listTransferredSegments(purged purgedRepository) []lineage.LogSegment {
	index := len(purged.segments)
	for r.IgnoresOtherNamespaces && !isInSameNamespace(purged.segments[index-1].Name, purged.own.Name) {
		index--
	}
	return purged.segments[index:]
}

// isTransferredFromOwnName reports whether the transferred segments of purged directly follow purged.own.
func (r Request) isTransferredFromOwnName(purged purgedRepository) bool {
	transferredCount := len(r.listTransferredSegments(purged))
	last := purged.segments[len(purged.segments)-transferredCount-1]
	return transferredCount > 0 && last.Name == purged.own.Name && last.Incarnation.RepositoryID == purged.own.Incarnation.RepositoryID
}

// listObjectsOfFormerTenant returns those of earlierIDs and of the objects of purged, a transferred repository, that belong to none of its
// sources, and that none of its refs is known to have reached since the transfer. A later pruning, rename or deletion does not change the result.
// It adds to isDiscardedPrefix each LFS prefix from before the transfer that has an object to all of whose usual pointers that applies.
func (p *Purger) listObjectsOfFormerTenant(
	ctx context.Context, request Request, purged purgedRepository, earlierIDs inventory.ObjectIDs, network []reponame.Name, isDiscardedPrefix map[string]bool,
) (inventory.ObjectIDs, error) {
	transferred := request.listTransferredSegments(purged)
	largeObjects, err := p.listStoredLargeObjects(ctx, purged.segments[:len(purged.segments)-len(transferred)])
	if err != nil {
		return nil, err
	}
	unreachableIDs, otherIDs, err := p.listCandidateObjects(ctx, purged, purged.current)
	candidateIDs := inventory.NewObjectIDs(slices.Concat(unreachableIDs, otherIDs, []object.ID(earlierIDs)))
	ids := slices.Clone(candidateIDs)
	for _, largeObject := range largeObjects {
		ids = append(ids, largeObject.pointerIDs...)
	}
	ids = inventory.NewObjectIDs(ids)
	if current := purged.current; err == nil && !purged.isDeleted { // That usually leaves no object, and reads only the slots since the last pruning.
		ids, err = inventory.ExcludeReachableSince(ctx, current, max(current.State.FirstSlot, current.State.PrunedThroughSlot), ids)
	}
	// One reached pointer decides for its Git LFS object. The other spellings would need a search of every relative.
	dropDecidedPointers := func() inventory.ObjectIDs {
		var undecidedIDs []object.ID
		for _, largeObject := range largeObjects {
			if largeObject.hasAllPointersIn(ids) {
				undecidedIDs = append(undecidedIDs, largeObject.pointerIDs...)
			}
		}
		undecided := inventory.NewObjectIDs(undecidedIDs)
		return slices.DeleteFunc(ids, func(id object.ID) bool { return !candidateIDs.Contains(id) && !undecided.Contains(id) })
	}
	if err == nil {
		ids, err = p.excludeObjectsOfSources(ctx, purged.own.Name, request, purged.sources, dropDecidedPointers())
	}
	if ids = dropDecidedPointers(); err == nil && len(ids) > 0 {
		ids, err = p.excludeReachedObjects(ctx, purged, transferred, network, ids)
	}
	if err != nil {
		return nil, err
	}
	for _, largeObject := range largeObjects {
		if largeObject.hasAllPointersIn(ids) {
			isDiscardedPrefix[largeObject.prefix] = true
		}
	}
	return slices.DeleteFunc(ids, func(id object.ID) bool { return !candidateIDs.Contains(id) }), nil
}

// excludeReachedObjects returns ids without the history of each value that a ref has had in segments of purged. It reads that from any copy.
func (p *Purger) excludeReachedObjects(
	ctx context.Context, purged purgedRepository, segments []lineage.LogSegment, network []reponame.Name, ids inventory.ObjectIDs,
) (inventory.ObjectIDs, error) {
	relatives, err := p.loadNamesWithCopies(ctx, purged, network)
	if err != nil {
		return nil, err
	}
	var packs []inventory.ProtectedPack
	for _, relative := range relatives {
		packs = appendProtectedPacks(packs, relative, relative.State.GetProtectedPacks())
	}
	matches, err := p.searchPacks(ctx, packs, ids)
	if err != nil {
		return nil, err
	}
	var storedIDs inventory.ObjectIDs
	for _, matchedIDs := range matches {
		storedIDs = append(storedIDs, matchedIDs...)
	}
	if len(storedIDs) == 0 {
		return ids, nil
	}
	values, err := inventory.ListRefValues(ctx, segments, inventory.NewObjectIDs(storedIDs))
	if err != nil {
		return nil, err
	}
	for _, relative := range relatives {
		if ids, err = matches.excludeHistory(ctx, relative, values, ids); err != nil {
			return nil, err
		}
	}
	return ids, nil
}

// loadNamesWithCopies returns the names of purged, and those of its descendants that are in the sorted network.
func (p *Purger) loadNamesWithCopies(ctx context.Context, purged purgedRepository, network []reponame.Name) (relatives []lineage.SyncedRepository, _ error) {
	isListed := make(map[reponame.Name]bool)
	var level []lineage.SyncedRepository
	for _, segment := range slices.Backward(purged.segments) {
		level, isListed[segment.Name] = append(level, segment.SyncedRepository), true
	}
	for len(level) > 0 {
		var holders []reponame.Name
		for _, owner := range level {
			for _, pin := range owner.State.Pins {
				if _, isInNetwork := slices.BinarySearch(network, pin.Holder); isInNetwork && !isListed[pin.Holder] {
					holders, isListed[pin.Holder] = append(holders, pin.Holder), true
				}
			}
		}
		next, err := lineage.SyncRepositories(ctx, p.Environment, holders)
		if err != nil {
			return nil, err
		}
		relatives, level = append(relatives, level...), next
	}
	return relatives, nil
}

// excludeHistory returns ids without what values reach in the existing and restorable repositories of member. It skips one with a lost or damaged pack.
func (m packMatches) excludeHistory(ctx context.Context, member lineage.SyncedRepository, values, ids inventory.ObjectIDs) (inventory.ObjectIDs, error) {
	packLists := [][]*repostate.Pack{member.State.Packs}
	for _, pin := range member.State.Pins {
		if pin.Holder == "" {
			packLists = append(packLists, slices.DeleteFunc(member.State.GetDeletedPacks(pin.ID), (*repostate.Pack).IsLFSPrefix))
		}
	}
	for _, packs := range packLists {
		var tips []object.ID
		for _, pack := range packs {
			// A value that ids lacks was excluded with its history.
			tips = append(tips, slices.DeleteFunc(slices.Clone(m[pack.Key]), func(id object.ID) bool { return !values.Contains(id) || !ids.Contains(id) })...)
		}
		if len(tips) == 0 {
			continue
		}
		reachedIDs, err := inventory.FindReachedObjectIDs(ctx, member, packs, inventory.NewObjectIDs(tips), ids)
		if err == nil {
			ids = slices.DeleteFunc(slices.Clone(ids), reachedIDs.Contains)
		} else if !errors.Is(err, odb.ErrPackMissing) && !errors.Is(err, odb.ErrDamaged) {
			return nil, err
		}
	}
	return ids, nil
}
