package purge

import (
	"context"
	"maps"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance/inventory"
	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/maintenance/lineage"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// purgedRepository is one repository that a purge covers.
type purgedRepository struct {
	// segments holds the repository under each of its names, and sources the repositories from which it descends by a fork.
	segments, sources []lineage.LogSegment
	// own is the element of segments under the purged name.
	own       lineage.LogSegment
	root      repositoryRoot
	isDeleted bool
	// current is the repository under its current name, or the zero value if isDeleted.
	current lineage.SyncedRepository
}

// loadPurgeScope returns the last repository of name, wherever that is now, and the earlier ones that were deleted under name.
// With request.IgnoresOtherNamespaces it adds the earlier ones that have left the namespace from name for good, since no other name covers those.
func (p *Purger) loadPurgeScope(ctx context.Context, name reponame.Name, request Request) (scope []purgedRepository, _ error) {
	repo, err := lineage.SyncRepository(ctx, p.Environment, name)
	if err != nil {
		return nil, err
	}
	incarnations, err := repo.NameHistory.LoadRepositoryIDs(ctx, repo.State)
	if err != nil {
		return nil, err
	}
	last, _ := incarnations.FindByCreation(repo.State.FirstSlot)
	for _, incarnation := range incarnations {
		latest, _ := incarnations.FindLatest(incarnation.RepositoryID)
		isRestore := incarnation.RepositoryID != incarnation.CreatedSequence
		isEarlierRename := incarnation.RepositoryID != last.RepositoryID && latest.Rename.Target != ""
		if isRestore || incarnation.CreatedSlot > repo.State.Slot || isEarlierRename && (!request.IgnoresOtherNamespaces || isInSameNamespace(latest.Rename.Target, name)) {
			continue
		}
		purged, err := p.loadPurgedRepository(ctx, lineage.LogSegment{SyncedRepository: repo, Incarnation: incarnation, Incarnations: incarnations})
		if err != nil {
			return nil, err
		}
		if !isEarlierRename || request.isTransferredFromOwnName(purged) {
			scope = append(scope, purged)
		}
	}
	return scope, nil
}

func (p *Purger) loadPurgedRepository(ctx context.Context, segment lineage.LogSegment) (purged purgedRepository, err error) {
	if purged.segments, purged.sources, err = lineage.LoadAncestry(ctx, p.Environment, segment.Incarnation); err != nil {
		return purged, err
	}
	purged.root = findRoot(segment, purged.segments, purged.sources)
	successor, err := segment.LocateSuccessor(ctx)
	if err != nil {
		return purged, err
	}
	laterSegments, err := loadTargetSegments(ctx, successor)
	if err == nil && successor.Repository == nil && len(laterSegments) > 0 && slices.ContainsFunc(segment.State.Pins, func(pin repostate.Pin) bool { return pin.Holder != "" }) {
		laterSegments, err = lineage.AppendUnpinnedRenames(ctx, p.Environment, laterSegments) // A fork may have what only their records list.
	}
	purged.own, purged.segments, purged.isDeleted = segment, append(append(purged.segments, segment), laterSegments...), successor.Repository == nil
	purged.current = lineage.SyncedRepository{Repository: successor.Repository, State: successor.State}
	return purged, err
}

// loadTargetSegments returns the segment of a renamed repository under each of its later names.
func loadTargetSegments(ctx context.Context, successor repository.Successor) (segments []lineage.LogSegment, _ error) {
	for _, target := range successor.Targets {
		incarnations, err := target.Repository.NameHistory.LoadRepositoryIDs(ctx, target.State)
		if err != nil {
			return nil, err
		}
		incarnation, _ := incarnations.FindByCreation(target.CreatedSlot)
		segments = append(segments, lineage.LogSegment{SyncedRepository: lineage.SyncedRepository{Repository: target.Repository, State: target.State}, Incarnation: incarnation, Incarnations: incarnations})
	}
	return segments, nil
}

// purgePlan is what a purge must remove, and the names that may hold it.
type purgePlan struct {
	inventory.Record
	// slot is that of the state whose refs reach none of ObjectIDs, or 0 if the name has no repository.
	slot uint64
	// roots holds those of the purged repositories, whose relatives alone can be holders. If it is empty, every repository can.
	roots []repositoryRoot
	// idsByRoot, unless nil, limits the objects for which the relatives of a root can be holders. Those of the zero root apply to all.
	idsByRoot map[repositoryRoot]inventory.ObjectIDs
	// purgedNames holds each name that a purged repository has had.
	purgedNames []reponame.Name
	// hasEarlierObjects means that ObjectIDs includes those of an unfinished purge, which may have had other roots.
	hasEarlierObjects bool
}

// planPurge selects the unreachable objects of request in the scope of name. earlier is the record of its unfinished purges.
func (p *Purger) planPurge(ctx context.Context, name reponame.Name, request Request, earlier inventory.Record, network []reponame.Name) (plan purgePlan, _ error) {
	scope, err := p.loadPurgeScope(ctx, name, request)
	if err != nil {
		return plan, err
	}
	current, err := lineage.LocateLastRepository(ctx, p.Environment, name)
	if err != nil {
		return plan, err
	} else if current.Repository != nil && current.Name == name {
		plan.slot = current.State.Slot
	}
	candidateIDs, earlierIDs := slices.Clone(request.ObjectIDs), inventory.ObjectIDs(earlier.ObjectIDs)
	plan.Names = slices.Clone(earlier.Names)
	if plan.hasEarlierObjects = len(earlierIDs) > 0; len(scope) > 1 && len(request.ObjectIDs) == 0 {
		plan.idsByRoot = map[repositoryRoot]inventory.ObjectIDs{}
	}
	for _, purged := range scope {
		plan.addNames(purged)
		isSelected, err := request.selectsRepository(ctx, purged.own)
		if err != nil {
			return plan, err
		}
		// A stated object, unlike an empty file that a purged repository merely contains, is reported in every repository.
		if isSelected && (len(request.ObjectIDs) == 0 || request.ObjectsOf != "") {
			plan.roots = append(plan.roots, purged.root)
		}
		// Without relatives, nothing needs the IDs of a deleted repository, which may be millions.
		if !isSelected || request.hasOnlyStatedObjects() || len(network) <= 1 && len(request.lostFiles) == 0 && len(purged.segments)+len(purged.sources) == 1 && purged.isDeleted {
			continue
		}
		var unreachableIDs, otherIDs []object.ID
		if isTransferred := len(request.listTransferredSegments(purged)) > 0; isTransferred && len(scope) == 1 {
			unreachableIDs, err = p.listObjectsOfFormerTenant(ctx, request, purged, earlierIDs, network, &plan.Attribution)
			earlierIDs = nil
		} else if isTransferred { // earlierIDs may belong to another repository of name.
			unreachableIDs, err = p.listObjectsOfFormerTenant(ctx, request, purged, nil, network, &plan.Attribution)
		} else if unreachableIDs, otherIDs, err = p.listCandidateObjects(ctx, request, purged, current); err == nil && purged.isDeleted {
			if otherIDs, err = p.excludeObjectsOfSources(ctx, name, request, purged.sources, otherIDs); err == nil {
				// A repository that still exists has records of the objects that an earlier purge has dropped.
				earlierIDs, err = p.excludeObjectsOfSources(ctx, name, request, purged.sources, earlierIDs)
			}
		}
		if err != nil {
			return plan, err
		}
		if plan.idsByRoot != nil {
			plan.idsByRoot[purged.root] = inventory.NewObjectIDs(slices.Concat(plan.idsByRoot[purged.root], unreachableIDs, otherIDs))
		}
		plan.ObjectIDs, candidateIDs = append(plan.ObjectIDs, unreachableIDs...), append(candidateIDs, otherIDs...)
	}
	plan.addEarlierObjects(earlierIDs, earlier.Origins)
	plan.inheritAttribution(earlier.Attribution, earlierIDs, request)
	candidateIDs, err = inventory.ExcludeReachable(ctx, current, request.excludeKeptLFSObjects(current, append(candidateIDs, earlierIDs...)))
	plan.ObjectIDs = inventory.NewObjectIDs(append(candidateIDs, plan.ObjectIDs...))
	plan.Origins = plan.listOrigins()
	return plan, err
}

func (p *purgePlan) addNames(purged purgedRepository) {
	for _, segment := range purged.segments {
		p.Names, p.purgedNames = append(p.Names, segment.Name), append(p.purgedNames, segment.Name)
	}
	for _, source := range purged.sources {
		p.Names = append(p.Names, source.Name)
	}
}

// selectsRepository reports whether the purge removes objects from the repository of segment.
func (r Request) selectsRepository(ctx context.Context, segment lineage.LogSegment) (bool, error) {
	if !r.KeepsOtherObjects || len(r.DeletionSlots) == 0 {
		return !r.KeepsOtherObjects || r.hasOnlyStatedObjects() && segment.ContainsSlot(segment.State.FirstSlot), nil
	}
	incarnations, err := segment.NameHistory.LoadIncarnations(ctx, segment.State)
	latest, _ := incarnations.FindLatest(segment.Incarnation.RepositoryID)
	return slices.Contains(r.DeletionSlots, latest.DeletedSlot), err
}

// excludeObjectsOfSources returns those of ids that belong to none of sources, from which a deleted fork of name descends.
func (p *Purger) excludeObjectsOfSources(
	ctx context.Context, name reponame.Name, request Request, sources []lineage.LogSegment, ids inventory.ObjectIDs,
) (inventory.ObjectIDs, error) {
	var previous *repository.Repository
	for index := 0; index < len(sources) && len(ids) > 0; index++ {
		successor, err := sources[index].LocateSuccessor(ctx)
		if err == nil && successor.Repository != previous { // A source has a segment for each of its former names.
			ids, err = inventory.ExcludeReachable(ctx, lineage.SyncedRepository{Repository: successor.Repository, State: successor.State}, ids)
		}
		lastName := sources[index].Name
		for _, target := range successor.Targets {
			lastName = target.Repository.Name
		}
		if err == nil && request.IgnoresOtherNamespaces && !isInSameNamespace(lastName, name) {
			ids, err = p.excludeKnownObjects(ctx, sources[index], successor, ids)
		}
		if err != nil {
			return nil, err
		}
		previous = successor.Repository
	}
	return ids, nil
}

// excludeKnownObjects returns those of ids that the repository of source neither stores nor has dropped, under that name or a later one.
// Other repositories of those names do not count, since they may descend from the purged one. It reads the records after the states.
func (p *Purger) excludeKnownObjects(ctx context.Context, source lineage.LogSegment, successor repository.Successor, ids inventory.ObjectIDs) (inventory.ObjectIDs, error) {
	laterSegments, err := loadTargetSegments(ctx, successor)
	if err != nil {
		return nil, err
	}
	var packs []inventory.ProtectedPack
	var knownIDs []object.ID
	for _, segment := range append(laterSegments, source) {
		packs = appendProtectedPacks(packs, segment.SyncedRepository, segment.ListProtectedPacks())
		droppedIDs, err := inventory.ListDroppedObjects(ctx, p.Environment, segment)
		if err != nil {
			return nil, err
		}
		knownIDs = append(knownIDs, slices.DeleteFunc(droppedIDs, func(id object.ID) bool { return !ids.Contains(id) })...)
	}
	if slices.ContainsFunc(ids, inventory.MayBeLFSObjectID) {
		uploaded, err := inventory.ListUploadedLFSObjects(ctx, p.Environment, append(laterSegments, source))
		if err != nil {
			return nil, err
		}
		knownIDs = append(knownIDs, inventory.ListLFSObjectIDs(uploaded)...)
	}
	matches, err := p.searchPacks(ctx, packs, ids)
	knownIDs = append(knownIDs, slices.Concat(slices.Collect(maps.Values(matches))...)...)
	return slices.DeleteFunc(slices.Clone(ids), inventory.NewObjectIDs(knownIDs).Contains), err
}

// listCandidateObjects is listGitCandidates, with the Git LFS objects of purged among otherIDs.
func (p *Purger) listCandidateObjects(
	ctx context.Context, request Request, purged purgedRepository, current lineage.SyncedRepository,
) (unreachableIDs, otherIDs []object.ID, _ error) {
	lfsIDs, err := p.listLFSObjects(ctx, request, purged)
	if err == nil {
		unreachableIDs, otherIDs, err = p.listGitCandidates(ctx, purged, current)
	}
	return unreachableIDs, inventory.NewObjectIDs(append(otherIDs, lfsIDs...)), err
}

// listGitCandidates returns the objects in the packs of purged, and those that collections have dropped from them.
// The refs of current reach none of unreachableIDs. otherIDs may omit objects that they reach.
// A pruning writes its record before it changes the state, so the records are read after the states.
func (p *Purger) listGitCandidates(ctx context.Context, purged purgedRepository, current lineage.SyncedRepository) (unreachableIDs, otherIDs []object.ID, _ error) {
	var packs []inventory.ProtectedPack
	var droppedIDs []object.ID
	createdSlots := make(map[string]uint64)
	for _, segment := range purged.segments {
		for _, pack := range segment.ListProtectedPacks() {
			if _, isListed := createdSlots[pack.Key]; !isListed {
				createdSlots[pack.Key], packs = segment.Incarnation.CreatedSlot, append(packs, inventory.ProtectedPack{Pack: pack, Owner: segment.SyncedRepository})
			}
		}
		ids, err := inventory.ListDroppedObjects(ctx, p.Environment, segment)
		if err != nil {
			return nil, nil, err
		}
		droppedIDs = append(droppedIDs, ids...)
	}
	unreachableIDs, packs = inventory.ListUnreachableObjects(ctx, current, packs)
	if purged.isDeleted && len(purged.sources) > 0 { // Most packs of a deleted fork are live in its source.
		source, err := purged.sources[0].LocateSuccessor(ctx)
		if err != nil {
			return nil, nil, err
		}
		otherIDs, packs = inventory.ListUnreachableObjects(ctx, lineage.SyncedRepository{Repository: source.Repository, State: source.State}, packs)
	}
	stored, err := job.MapConcurrently(ctx, p.CollectionConcurrency, packs, func(ctx context.Context, pack inventory.ProtectedPack) ([]object.ID, error) {
		return inventory.ListReadableObjectIDs(ctx, p.Environment, pack, createdSlots[pack.Key])
	})
	return unreachableIDs, inventory.NewObjectIDs(slices.Concat(append(stored, droppedIDs, otherIDs)...)), err
}
