package maintenance

import (
	"context"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// purgeCandidates names the objects that a purge removes unless they are reachable.
type purgeCandidates struct {
	packs      []protectedPack
	droppedIDs []object.ID
}

// logSpan is the part of a name's log, up to lastSlot, that a purge covers.
type logSpan struct {
	name reponame.Name
	// Slots before firstCurrentSlot belong to deleted repositories.
	firstCurrentSlot, lastSlot uint64
}

// purgeScope divides the candidates of a name, also under its former and later names.
type purgeScope struct {
	// current is of the repository that holds the name or was renamed from it, and deleted of deleted ones.
	current, deleted purgeCandidates
	// deletedAncestors holds the names from which the deleted repositories descend.
	deletedAncestors []reponame.Name
	spans            []logSpan
	hasForks         bool
}

// listPurgedObjects returns the unreachable objects among statedIDs and the candidates of name.
// A deleted fork never owned what the refs of its sources reach, so that does not count.
func (m *Maintainer) listPurgedObjects(ctx context.Context, name reponame.Name, statedIDs []object.ID) (objectIDs, error) {
	scope, err := m.loadPurgeScope(ctx, name)
	if err == nil {
		// A pruning writes its record before it changes the state, so the records are read after the states.
		err = m.addDroppedObjects(ctx, &scope)
	}
	if err != nil {
		return nil, err
	}
	deleted, err := m.listCandidateObjects(ctx, scope.deleted)
	ancestors := slices.Compact(slices.Sorted(slices.Values(scope.deletedAncestors)))
	for index := 0; err == nil && index < len(ancestors); index++ {
		deleted, err = m.excludeReachable(ctx, ancestors[index], deleted)
	}
	if err != nil {
		return nil, err
	}
	current, err := m.listCandidateObjects(ctx, scope.current)
	if err != nil {
		return nil, err
	}
	return m.excludeReachable(ctx, name, newObjectIDs(slices.Concat(current, deleted, statedIDs)))
}

func (m *Maintainer) loadPurgeScope(ctx context.Context, name reponame.Name) (scope purgeScope, err error) {
	renames, err := m.listRenames(ctx, name)
	if err != nil {
		return scope, err
	}
	repo, successor := renames[0], renames[len(renames)-1]
	for _, member := range renames {
		scope.addSpan(member.Name, member.state.FirstSlot, member.state.Slot, successor.state.Exists())
		for _, pack := range member.state.GetProtectedPacks() {
			scope.addPack(protectedPack{pack, member}, successor.state.Exists() && pack.Slot >= member.state.CreatedSlot)
		}
	}
	scope.hasForks = hasForkBefore(repo.state, repo.state.Sequence+1)
	isRenamed := successor.Name != repo.Name && successor.state.Exists()
	for _, source := range repo.state.Sources {
		ancestors, err := m.listAncestors(ctx, name, source)
		if err != nil {
			return scope, err
		}
		scope.addAncestors(ancestors, isRenamed || isCurrentSource(repo.state, source))
	}
	return scope, nil
}

func hasForkBefore(state *repostate.State, pinID uint64) bool {
	return slices.ContainsFunc(state.Pins, func(pin repostate.Pin) bool { return pin.Holder != "" && pin.ID < pinID })
}

// addAncestors adds the former names, which are the ancestors that precede the first existing one.
func (s *purgeScope) addAncestors(ancestors []ancestor, isCurrent bool) {
	for _, ancestor := range ancestors {
		if !isCurrent {
			s.deletedAncestors = append(s.deletedAncestors, ancestor.Name)
		}
	}
	for _, ancestor := range ancestors {
		if ancestor.exists() {
			return
		}
		s.addSpan(ancestor.Name, 0, ancestor.pin.Slot, isCurrent)
		s.hasForks = s.hasForks || hasForkBefore(ancestor.state, ancestor.pin.ID)
		for _, retained := range ancestor.state.Retained {
			if retained.Pack.AddedAt <= ancestor.pin.ID {
				s.addPack(protectedPack{retained.Pack, ancestor.syncedRepository}, isCurrent)
			}
		}
	}
}

func (s *purgeScope) getCandidates(isCurrent bool) *purgeCandidates {
	if isCurrent {
		return &s.current
	}
	return &s.deleted
}

func (s *purgeScope) addPack(pack protectedPack, isCurrent bool) {
	candidates := s.getCandidates(isCurrent)
	candidates.packs = append(candidates.packs, pack)
}

func (s *purgeScope) addSpan(name reponame.Name, firstSlot, lastSlot uint64, isCurrent bool) {
	if !isCurrent {
		firstSlot = lastSlot + 1
	}
	s.spans = append(s.spans, logSpan{name, firstSlot, lastSlot})
}

// addDroppedObjects adds the objects that collections have recorded within the spans of scope.
func (m *Maintainer) addDroppedObjects(ctx context.Context, scope *purgeScope) error {
	for _, span := range scope.spans {
		records, err := m.loadPurgeRecords(ctx, span.name)
		if err != nil {
			return err
		}
		for _, record := range records {
			if record.Slot == 0 || record.Slot > span.lastSlot {
				continue
			}
			isCurrent := record.Slot >= span.firstCurrentSlot
			candidates := scope.getCandidates(isCurrent)
			candidates.droppedIDs = append(candidates.droppedIDs, record.ObjectIDs...)
			if !isCurrent {
				scope.deletedAncestors = append(scope.deletedAncestors, record.Names...)
			}
		}
	}
	return nil
}

func (m *Maintainer) listCandidateObjects(ctx context.Context, candidates purgeCandidates) (objectIDs, error) {
	stored, err := mapConcurrently(ctx, m.options.CollectionConcurrency, candidates.packs, func(ctx context.Context, pack protectedPack) ([]object.ID, error) {
		return pack.owner.listStoredObjectIDs(ctx, pack.Pack)
	})
	return newObjectIDs(slices.Concat(append(stored, candidates.droppedIDs)...)), err
}
