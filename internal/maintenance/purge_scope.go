package maintenance

import (
	"context"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

// purgedRepository is one repository that a purge covers.
type purgedRepository struct {
	// segments holds the repository under each of its names, and sources the repositories from which it descends by a fork.
	segments, sources []logSegment
	isDeleted         bool
}

// loadPurgeScope returns the last repository of name, wherever that is now, and the earlier ones that were deleted under name.
func (m *Maintainer) loadPurgeScope(ctx context.Context, name reponame.Name) (scope []purgedRepository, _ error) {
	repo, err := m.syncRepository(ctx, name)
	if err != nil {
		return nil, err
	}
	incarnations, err := repo.LoadRepositoryIDs(ctx, repo.state)
	if err != nil {
		return nil, err
	}
	last, _ := incarnations.FindByCreation(repo.state.FirstSlot)
	for _, incarnation := range incarnations {
		latest, _ := incarnations.FindLatest(incarnation.RepositoryID)
		isRestore := incarnation.RepositoryID != incarnation.CreatedSequence
		if isRestore || incarnation.CreatedSlot > repo.state.Slot || incarnation.RepositoryID != last.RepositoryID && latest.Rename.Target != "" {
			continue
		}
		purged, err := m.loadPurgedRepository(ctx, logSegment{repo, incarnation, incarnations})
		if err != nil {
			return nil, err
		}
		scope = append(scope, purged)
	}
	return scope, nil
}

func (m *Maintainer) loadPurgedRepository(ctx context.Context, segment logSegment) (purged purgedRepository, err error) {
	if purged.segments, purged.sources, err = m.loadAncestry(ctx, segment.incarnation); err != nil {
		return purged, err
	}
	successor, err := segment.locateRepository(ctx)
	if err != nil {
		return purged, err
	}
	purged.segments, purged.isDeleted = append(purged.segments, segment), successor.Repository == nil
	for _, target := range successor.Targets {
		incarnations, err := target.Repository.LoadRepositoryIDs(ctx, target.State)
		if err != nil {
			return purged, err
		}
		incarnation, _ := incarnations.FindByCreation(target.CreatedSlot)
		purged.segments = append(purged.segments, logSegment{syncedRepository{target.Repository, target.State}, incarnation, incarnations})
	}
	return purged, nil
}

// planPurge returns the unreachable objects among statedIDs and those of the scope of name, and the names that may hold them.
func (m *Maintainer) planPurge(ctx context.Context, name reponame.Name, statedIDs []object.ID) (plan purgeRecord, _ error) {
	scope, err := m.loadPurgeScope(ctx, name)
	if err != nil {
		return plan, err
	}
	current, err := m.locateLastRepository(ctx, name)
	if err != nil {
		return plan, err
	}
	candidateIDs := slices.Clone(statedIDs)
	for _, purged := range scope {
		ids, err := m.listCandidateObjects(ctx, purged.segments, current)
		if err == nil && purged.isDeleted {
			ids, err = excludeObjectsOfSources(ctx, purged.sources, ids)
		}
		if err != nil {
			return plan, err
		}
		candidateIDs = append(candidateIDs, ids...)
		for _, segment := range slices.Concat(purged.segments, purged.sources) {
			plan.Names = append(plan.Names, segment.Name)
		}
	}
	plan.ObjectIDs, err = current.excludeReachable(ctx, newObjectIDs(candidateIDs))
	return plan, err
}

// excludeObjectsOfSources returns those of ids that no ref of sources reaches. A deleted fork never owned the others.
func excludeObjectsOfSources(ctx context.Context, sources []logSegment, ids objectIDs) (objectIDs, error) {
	var previous *repository.Repository
	for _, source := range sources {
		successor, err := source.locateRepository(ctx)
		if err == nil && successor.Repository != previous { // A source has a segment for each of its former names.
			ids, err = syncedRepository{successor.Repository, successor.State}.excludeReachable(ctx, ids)
		}
		if err != nil {
			return nil, err
		}
		previous = successor.Repository
	}
	return ids, nil
}

// listCandidateObjects returns the objects in the packs of segments, and those that collections have dropped from them.
// It may omit objects that the refs of current reach.
// A pruning writes its record before it changes the state, so the records are read after the states.
func (m *Maintainer) listCandidateObjects(ctx context.Context, segments []logSegment, current syncedRepository) (objectIDs, error) {
	var packs []protectedPack
	var droppedIDs []object.ID
	createdSlots := make(map[string]uint64)
	for _, segment := range segments {
		for _, pack := range segment.listProtectedPacks() {
			if _, isListed := createdSlots[pack.Key]; !isListed {
				createdSlots[pack.Key], packs = segment.incarnation.CreatedSlot, append(packs, protectedPack{pack, segment.syncedRepository})
			}
		}
		records, err := m.loadPurgeRecords(ctx, segment.Name)
		if err != nil {
			return nil, err
		}
		for _, record := range records {
			if record.Slot != 0 && segment.containsSlot(record.Slot) {
				droppedIDs = append(droppedIDs, record.ObjectIDs...)
			}
		}
	}
	unreachableIDs, packs := current.listUnreachableObjects(ctx, packs)
	stored, err := mapConcurrently(ctx, m.options.CollectionConcurrency, packs, func(ctx context.Context, pack protectedPack) ([]object.ID, error) {
		return m.listReadableObjectIDs(ctx, pack, createdSlots[pack.Key])
	})
	return newObjectIDs(slices.Concat(append(stored, droppedIDs, unreachableIDs)...)), err
}
