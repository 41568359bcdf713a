package maintenance

import (
	"context"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb/reach"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// objectIDs is a sorted list without duplicates. A name's successive repositories can give it IDs of both formats.
type objectIDs []object.ID

func newObjectIDs(ids []object.ID) objectIDs {
	slices.SortFunc(ids, object.ID.Compare)
	return slices.Compact(ids)
}

func (ids objectIDs) contains(id object.ID) bool {
	_, found := slices.BinarySearchFunc(ids, id, object.ID.Compare)
	return found
}

// protectedPack is a pack, and a repository that protects it.
type protectedPack struct {
	*repostate.Pack
	owner syncedRepository
}

// purgeCandidates names the objects that a purge removes unless they are reachable.
type purgeCandidates struct {
	packs []protectedPack
	pins  []narrowedPin
}

// purgeScope divides the candidates of a name, also under its former names.
type purgeScope struct {
	// current is of the repository that holds the name or was renamed from it, and deleted of deleted ones.
	current, deleted purgeCandidates
	// deletedAncestors holds the names from which the deleted repositories descend.
	deletedAncestors []reponame.Name
}

// listPurgedObjects returns the unreachable objects among the candidates of name and of its former names.
// A deleted fork never owned what the refs of its sources reach, so that does not count.
func (m *Maintainer) listPurgedObjects(ctx context.Context, name reponame.Name) (objectIDs, error) {
	scope, err := m.loadPurgeScope(ctx, name)
	if err != nil {
		return nil, err
	}
	deleted, err := m.listCandidateObjects(ctx, scope.deleted)
	for index := 0; err == nil && index < len(scope.deletedAncestors); index++ {
		deleted, err = m.excludeReachable(ctx, scope.deletedAncestors[index], deleted)
	}
	if err != nil {
		return nil, err
	}
	current, err := m.listCandidateObjects(ctx, scope.current)
	if err != nil {
		return nil, err
	}
	return m.excludeReachable(ctx, name, newObjectIDs(append(current, deleted...)))
}

func (m *Maintainer) loadPurgeScope(ctx context.Context, name reponame.Name) (scope purgeScope, err error) {
	repo, err := m.syncRepository(ctx, name)
	if err != nil {
		return scope, err
	}
	successor, err := m.followRedirects(ctx, repo)
	if err != nil {
		return scope, err
	}
	for _, pack := range repo.state.GetProtectedPacks() {
		scope.addPack(protectedPack{pack, repo}, successor.state.Exists() && pack.Slot >= repo.state.CreatedSlot)
	}
	for _, pin := range repo.state.Pins {
		scope.addPin(narrowedPin{pin, name}, successor.state.Exists() && pin.Slot >= repo.state.CreatedSlot)
	}
	isRenamed := successor.Name != name && successor.state.Exists()
	for _, source := range repo.state.Sources {
		ancestors, err := m.listAncestors(ctx, source)
		if err != nil {
			return scope, err
		}
		scope.addAncestors(ancestors, isRenamed || isCurrentSource(repo.state, source))
	}
	return scope, nil
}

// addAncestors adds the packs and pins of the ancestors that precede the first existing one, and their pin in that one.
func (s *purgeScope) addAncestors(ancestors []ancestor, isCurrent bool) {
	isFormerName := true
	for _, ancestor := range ancestors {
		if !isCurrent {
			s.deletedAncestors = append(s.deletedAncestors, ancestor.Name)
		}
		exists := ancestor.exists()
		for _, pin := range ancestor.state.Pins {
			if isFormerName && (pin.ID == ancestor.pinID || pin.ID < ancestor.pinID && !exists) {
				s.addPin(narrowedPin{pin, ancestor.Name}, isCurrent)
			}
		}
		isFormerName = isFormerName && !exists
		for _, retained := range ancestor.state.Retained {
			if isFormerName && retained.Pack.AddedAt <= ancestor.pinID {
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

// addPin ignores a pin that still covers packs.
func (s *purgeScope) addPin(pin narrowedPin, isCurrent bool) {
	if candidates := s.getCandidates(isCurrent); pin.IsLFSOnly {
		candidates.pins = append(candidates.pins, pin)
	}
}

func (m *Maintainer) listCandidateObjects(ctx context.Context, candidates purgeCandidates) (objectIDs, error) {
	tips, err := mapConcurrently(ctx, m.options.CollectionConcurrency, candidates.pins, m.listInheritedTips)
	if err != nil {
		return nil, err
	}
	stored, err := mapConcurrently(ctx, m.options.CollectionConcurrency, candidates.packs, func(ctx context.Context, pack protectedPack) ([]object.ID, error) {
		return pack.owner.listStoredObjectIDs(ctx, pack.Pack)
	})
	return newObjectIDs(slices.Concat(append(tips, stored...)...)), err
}

// listStoredObjectIDs returns the git objects in a pack or LFS prefix that r.state protects,
// or errSuperseded if it cannot be read because it has lost that protection.
func (r syncedRepository) listStoredObjectIDs(ctx context.Context, pack *repostate.Pack) ([]object.ID, error) {
	if pack.IsLFSPrefix() {
		return nil, nil
	}
	summary, err := storedpack.ParseSummary(pack.Summary)
	if err != nil {
		return nil, err
	}
	visible := *r.state
	visible.Format, visible.Packs = summary.Format, []*repostate.Pack{pack}
	ids, err := listPackObjects(ctx, r.OpenObjects(&visible), pack)
	if err != nil {
		if current, syncErr := r.Log.ReadState(ctx, repolog.Fresh); syncErr == nil && !current.GetProtectedKeys()[pack.Key] {
			return nil, errSuperseded
		}
	}
	return ids, err
}

// excludeReachable returns those of ids that no ref of name reaches, or of its new name after a rename.
func (m *Maintainer) excludeReachable(ctx context.Context, name reponame.Name, ids objectIDs) (objectIDs, error) {
	repo, err := m.syncRepository(ctx, name)
	if err == nil {
		repo, err = m.followRedirects(ctx, repo)
	}
	if err != nil || len(ids) == 0 || !repo.state.Exists() {
		return ids, err
	}
	reachable, err := repo.listReachableObjects(ctx)
	if err != nil {
		return nil, classifyReadError(ctx, repo.Repository, repo.state, repo.state.Packs, err)
	}
	return slices.DeleteFunc(slices.Clone(ids), reachable.contains), nil
}

func (r syncedRepository) listReachableObjects(ctx context.Context) (objectIDs, error) {
	tips, err := listTips(ctx, r.Repository, r.state)
	if err != nil {
		return nil, err
	}
	var ids []object.ID
	objects := r.OpenObjects(r.state)
	err = objects.Retry(ctx, func() (err error) {
		reachable := reach.NewSet(objects)
		if err = reachable.AddHistory(ctx, tips); err == nil {
			ids, err = reachable.ListIDs(ctx)
		}
		return err
	})
	return newObjectIDs(ids), err
}
