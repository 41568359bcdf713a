package purge

import (
	"context"
	"errors"
	"maps"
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

// listObjectsOfFormerTenant returns the objects that purged, a transferred repository, had discarded before the transfer, that belong to none of
// its sources, and that none of its refs is known to have reached since. A later pruning, rename or deletion does not change the result.
// If the transfer has no record, it starts from earlierIDs and from all objects of purged instead. It raises attribution to that of its result.
func (p *Purger) listObjectsOfFormerTenant(
	ctx context.Context, request Request, purged purgedRepository, earlierIDs inventory.ObjectIDs, network []reponame.Name, attribution *repostate.Attribution,
) (inventory.ObjectIDs, error) {
	transferred := request.listTransferredSegments(purged)
	lfsObjects, err := inventory.ListUploadedLFSObjects(ctx, p.Environment, purged.segments[:len(purged.segments)-len(transferred)])
	if err != nil {
		return nil, err
	}
	candidateIDs, isKnown, err := inventory.ListDiscardedAtTransfer(ctx, p.Environment, transferred[0])
	if *attribution = max(*attribution, repostate.ProvenAttribution); err == nil && !isKnown {
		*attribution = repostate.InferredAttribution
		var unreachableIDs, otherIDs []object.ID
		unreachableIDs, otherIDs, err = p.listGitCandidates(ctx, purged, purged.current)
		candidateIDs = inventory.NewObjectIDs(slices.Concat(unreachableIDs, otherIDs, earlierIDs, inventory.ListLFSObjectIDs(lfsObjects)))
	}
	search := newPointerSearch(candidateIDs, lfsObjects)
	ids := search.listIDs()
	if current := purged.current; err == nil && !purged.isDeleted { // That usually leaves no object, and reads only the slots since the last pruning.
		ids, err = inventory.ExcludeReachableSince(ctx, current, max(current.State.FirstSlot, current.State.PrunedThroughSlot), ids)
	}
	if err == nil {
		ids, err = p.excludeObjectsOfSources(ctx, purged.own.Name, request, purged.sources, search.dropDecidedObjects(ids))
	}
	if ids = search.dropDecidedObjects(ids); err == nil && len(ids) > 0 {
		ids, err = p.excludeReachedObjects(ctx, purged, transferred, network, ids)
	}
	return slices.DeleteFunc(search.dropDecidedObjects(ids), func(id object.ID) bool { return !candidateIDs.Contains(id) }), err
}

// inheritAttribution covers what the plan takes from records: earlierIDs, whose record has earlier, and the objects of request.ObjectsOf.
func (p *purgePlan) inheritAttribution(earlier repostate.Attribution, earlierIDs inventory.ObjectIDs, request Request) {
	mayHaveLaterObjects := earlier == repostate.InferredAttribution || earlier == repostate.NotAttributed && p.Attribution == repostate.ProvenAttribution
	if request.hasInferredObjects || len(earlierIDs) > 0 && mayHaveLaterObjects {
		p.Attribution = repostate.InferredAttribution
	}
}

// pointerSearch adds to candidateIDs the usual pointers of its Git LFS objects, so that a walk of former ref values can exclude those.
type pointerSearch struct {
	candidateIDs inventory.ObjectIDs
	pointerIDs   map[object.ID][]object.ID
}

func newPointerSearch(candidateIDs inventory.ObjectIDs, lfsObjects []inventory.StoredLFSObject) pointerSearch {
	search := pointerSearch{candidateIDs: candidateIDs, pointerIDs: make(map[object.ID][]object.ID)}
	for _, lfsObject := range lfsObjects {
		if candidateIDs.Contains(lfsObject.ID) {
			search.pointerIDs[lfsObject.ID] = lfsObject.ListPointerIDs()
		}
	}
	return search
}

func (s pointerSearch) listIDs() inventory.ObjectIDs {
	return inventory.NewObjectIDs(slices.Concat(append(slices.Collect(maps.Values(s.pointerIDs)), s.candidateIDs)...))
}

// dropDecidedObjects returns ids without each Git LFS object that has lost one of its IDs there. Its other spellings would need a search of every relative.
func (s pointerSearch) dropDecidedObjects(ids inventory.ObjectIDs) inventory.ObjectIDs {
	isDropped := make(map[object.ID]bool)
	for lfsID, pointerIDs := range s.pointerIDs {
		if !ids.Contains(lfsID) || slices.ContainsFunc(pointerIDs, func(id object.ID) bool { return !ids.Contains(id) }) {
			isDropped[lfsID] = true
			for _, id := range pointerIDs {
				isDropped[id] = !s.candidateIDs.Contains(id)
			}
		}
	}
	return slices.DeleteFunc(ids, func(id object.ID) bool { return isDropped[id] })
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
		packs = appendProtectedPacks(packs, relative, relative.State.ListLiveAndPinnedPacks())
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
