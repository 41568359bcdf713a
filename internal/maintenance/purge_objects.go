package maintenance

import (
	"context"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb/reach"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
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

// listPurgedObjects returns the unreachable objects in the protected packs of name and of its former names.
func (m *Maintainer) listPurgedObjects(ctx context.Context, name reponame.Name) (objectIDs, error) {
	repo, err := m.syncRepository(ctx, name)
	if err != nil {
		return nil, err
	}
	owners := []ancestor{{repo, repo.state.Sequence}}
	for _, source := range repo.state.Sources {
		ancestors, err := m.listAncestors(ctx, source)
		if err != nil {
			return nil, err
		}
		if index := slices.IndexFunc(ancestors, ancestor.exists); index >= 0 {
			ancestors = ancestors[:index]
		}
		owners = append(owners, ancestors...)
	}
	var stored []object.ID
	for _, owner := range owners {
		packs, _ := splitPacks(owner.state.GetProtectedPacks(), func(pack *repostate.Pack) bool { return pack.AddedAt <= owner.pinID })
		lists, err := mapConcurrently(ctx, m.options.CollectionConcurrency, packs, owner.listStoredObjectIDs)
		if err != nil {
			return nil, err
		}
		stored = append(stored, slices.Concat(lists...)...)
	}
	return m.excludeReachable(ctx, name, newObjectIDs(stored))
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
		if current, syncErr := r.Log.Sync(ctx); syncErr == nil && !current.GetProtectedKeys()[pack.Key] {
			return nil, errSuperseded
		}
	}
	return ids, err
}

// excludeReachable returns those of ids that no ref of the repositories of listRefOwners reaches.
func (m *Maintainer) excludeReachable(ctx context.Context, name reponame.Name, ids objectIDs) (objectIDs, error) {
	owners, err := m.listRefOwners(ctx, name)
	if err != nil {
		return nil, err
	}
	for _, owner := range owners {
		if len(ids) == 0 || !owner.state.Exists() {
			continue
		}
		reachable, err := owner.listReachableObjects(ctx)
		if err != nil {
			return nil, classifyReadError(ctx, owner.Repository, owner.state, owner.state.Packs, err)
		}
		ids = slices.DeleteFunc(slices.Clone(ids), reachable.contains)
	}
	return ids, nil
}

// listRefOwners returns the repositories whose refs exempt an object from the purge of name: the repository
// itself, under its new name after a rename, and the sources of a deleted fork, which never owned their objects.
func (m *Maintainer) listRefOwners(ctx context.Context, name reponame.Name) ([]syncedRepository, error) {
	repo, err := m.syncRepository(ctx, name)
	if err != nil {
		return nil, err
	}
	owner, err := m.followRedirects(ctx, repo)
	owners := []syncedRepository{owner}
	if err != nil || owner.Name != name && owner.state.Exists() {
		return owners, err
	}
	for _, source := range repo.state.Sources {
		if isCurrentSource(repo.state, source) {
			continue
		}
		ancestors, err := m.listAncestors(ctx, source)
		if err != nil {
			return nil, err
		}
		for _, ancestor := range ancestors {
			owners = append(owners, ancestor.syncedRepository)
		}
	}
	return mapConcurrently(ctx, m.options.CollectionConcurrency, owners, m.followRedirects)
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
