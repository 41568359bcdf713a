package purge

import (
	"context"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance/inventory"
	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/maintenance/lineage"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

// purgedRepository is one repository that a purge covers.
type purgedRepository struct {
	// segments holds the repository under each of its names, and sources the repositories from which it descends by a fork.
	segments, sources []lineage.LogSegment
	isDeleted         bool
}

// loadPurgeScope returns the last repository of name, wherever that is now, and the earlier ones that were deleted under name.
func (p *Purger) loadPurgeScope(ctx context.Context, name reponame.Name) (scope []purgedRepository, _ error) {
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
		if isRestore || incarnation.CreatedSlot > repo.State.Slot || incarnation.RepositoryID != last.RepositoryID && latest.Rename.Target != "" {
			continue
		}
		purged, err := p.loadPurgedRepository(ctx, lineage.LogSegment{SyncedRepository: repo, Incarnation: incarnation, Incarnations: incarnations})
		if err != nil {
			return nil, err
		}
		scope = append(scope, purged)
	}
	return scope, nil
}

func (p *Purger) loadPurgedRepository(ctx context.Context, segment lineage.LogSegment) (purged purgedRepository, err error) {
	if purged.segments, purged.sources, err = lineage.LoadAncestry(ctx, p.Environment, segment.Incarnation); err != nil {
		return purged, err
	}
	successor, err := segment.LocateSuccessor(ctx)
	if err != nil {
		return purged, err
	}
	purged.segments, purged.isDeleted = append(purged.segments, segment), successor.Repository == nil
	for _, target := range successor.Targets {
		incarnations, err := target.Repository.NameHistory.LoadRepositoryIDs(ctx, target.State)
		if err != nil {
			return purged, err
		}
		incarnation, _ := incarnations.FindByCreation(target.CreatedSlot)
		purged.segments = append(purged.segments, lineage.LogSegment{SyncedRepository: lineage.SyncedRepository{Repository: target.Repository, State: target.State}, Incarnation: incarnation, Incarnations: incarnations})
	}
	return purged, nil
}

// planPurge returns the unreachable objects that request selects in the scope of name, and the names that may hold them.
func (p *Purger) planPurge(ctx context.Context, name reponame.Name, request Request, hasRelatives bool) (plan inventory.Record, _ error) {
	scope, err := p.loadPurgeScope(ctx, name)
	if err != nil {
		return plan, err
	}
	current, err := lineage.LocateLastRepository(ctx, p.Environment, name)
	if err != nil {
		return plan, err
	}
	candidateIDs := slices.Clone(request.ObjectIDs)
	for _, purged := range scope {
		if !request.KeepsOtherObjects && (hasRelatives || len(purged.segments)+len(purged.sources) > 1 || !purged.isDeleted) { // Otherwise nothing needs the IDs, which may be millions.
			unreachableIDs, otherIDs, err := p.listCandidateObjects(ctx, purged, current)
			if err != nil {
				return plan, err
			}
			plan.ObjectIDs, candidateIDs = append(plan.ObjectIDs, unreachableIDs...), append(candidateIDs, otherIDs...)
		}
		for _, segment := range slices.Concat(purged.segments, purged.sources) {
			plan.Names = append(plan.Names, segment.Name)
		}
	}
	candidateIDs, err = inventory.ExcludeReachable(ctx, current, inventory.NewObjectIDs(candidateIDs))
	plan.ObjectIDs = inventory.NewObjectIDs(append(candidateIDs, plan.ObjectIDs...))
	return plan, err
}

// excludeObjectsOfSources returns those of ids that no ref of sources reaches. A deleted fork never owned the others.
func excludeObjectsOfSources(ctx context.Context, sources []lineage.LogSegment, ids inventory.ObjectIDs) (inventory.ObjectIDs, error) {
	var previous *repository.Repository
	for _, source := range sources {
		successor, err := source.LocateSuccessor(ctx)
		if err == nil && successor.Repository != previous { // A source has a segment for each of its former names.
			ids, err = inventory.ExcludeReachable(ctx, lineage.SyncedRepository{Repository: successor.Repository, State: successor.State}, ids)
		}
		if err != nil {
			return nil, err
		}
		previous = successor.Repository
	}
	return ids, nil
}

// listCandidateObjects returns the objects in the packs of purged, and those that collections have dropped from them.
// The refs of current reach none of unreachableIDs. otherIDs may omit objects that they reach.
// A pruning writes its record before it changes the state, so the records are read after the states.
func (p *Purger) listCandidateObjects(ctx context.Context, purged purgedRepository, current lineage.SyncedRepository) (unreachableIDs, otherIDs []object.ID, _ error) {
	var packs []inventory.ProtectedPack
	var droppedIDs []object.ID
	createdSlots := make(map[string]uint64)
	for _, segment := range purged.segments {
		for _, pack := range segment.ListProtectedPacks() {
			if _, isListed := createdSlots[pack.Key]; !isListed {
				createdSlots[pack.Key], packs = segment.Incarnation.CreatedSlot, append(packs, inventory.ProtectedPack{Pack: pack, Owner: segment.SyncedRepository})
			}
		}
		records, err := inventory.LoadPurgeRecords(ctx, p.Environment, segment.Name)
		if err != nil {
			return nil, nil, err
		}
		for _, record := range records {
			if record.Slot != 0 && segment.ContainsSlot(record.Slot) {
				droppedIDs = append(droppedIDs, record.ObjectIDs...)
			}
		}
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
	if otherIDs = inventory.NewObjectIDs(slices.Concat(append(stored, droppedIDs, otherIDs)...)); err == nil && purged.isDeleted {
		otherIDs, err = excludeObjectsOfSources(ctx, purged.sources, otherIDs)
	}
	return unreachableIDs, otherIDs, err
}
