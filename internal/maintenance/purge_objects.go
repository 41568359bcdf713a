package maintenance

import (
	"context"
	"errors"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/reach"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

const indexReadConcurrency = 8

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

// listStoredObjectIDs returns the git objects in a pack or LFS prefix that r.state protects,
// or errSuperseded if it cannot be read because it has lost that protection.
func (r syncedRepository) listStoredObjectIDs(ctx context.Context, pack *repostate.Pack) ([]object.ID, error) {
	return r.readIndex(ctx, pack, func(objects *odb.Snapshot) ([]object.ID, error) { return listPackObjects(ctx, objects, pack) })
}

// findStoredObjectIDs is listStoredObjectIDs for the objects among ids.
func (r syncedRepository) findStoredObjectIDs(ctx context.Context, pack *repostate.Pack, ids objectIDs) ([]object.ID, error) {
	return r.readIndex(ctx, pack, func(objects *odb.Snapshot) ([]object.ID, error) {
		if len(ids) >= int(pack.ObjectCount) {
			stored, err := listPackObjects(ctx, objects, pack)
			return slices.Clone(slices.DeleteFunc(stored, func(id object.ID) bool { return !ids.contains(id) })), err
		}
		stored := reach.NewSet(objects)
		if err := stored.AddPresent(ctx, ids); err != nil {
			return nil, err
		}
		return stored.ListIDs(ctx)
	})
}

// readIndex calls read with a snapshot of pack alone.
func (r syncedRepository) readIndex(ctx context.Context, pack *repostate.Pack, read func(*odb.Snapshot) ([]object.ID, error)) ([]object.ID, error) {
	if pack.IsLFSPrefix() {
		return nil, nil
	}
	summary, err := storedpack.ParseSummary(pack.Summary)
	if err != nil {
		return nil, err
	}
	visible := *r.state
	visible.Format, visible.Packs = summary.Format, []*repostate.Pack{pack}
	ids, err := read(r.OpenObjects(&visible))
	if err != nil {
		if current, syncErr := r.Log.ReadState(ctx, repolog.Fresh); syncErr == nil && !current.GetProtectedKeys()[pack.Key] {
			return nil, errSuperseded
		}
	}
	return ids, err
}

// listReadableObjectIDs is listStoredObjectIDs, but a lost or damaged pack has no objects. It must not keep the other packs in the bucket.
// It then records that the repository of slot had unknown objects.
func (m *Maintainer) listReadableObjectIDs(ctx context.Context, pack protectedPack, slot uint64) ([]object.ID, error) {
	ids, err := pack.owner.listStoredObjectIDs(ctx, pack.Pack)
	if errors.Is(err, odb.ErrPackMissing) || errors.Is(err, odb.ErrDamaged) {
		return nil, m.storePurgeRecord(ctx, pack.owner.Name, purgeRecord{Slot: slot})
	}
	return ids, err
}

// locateLastRepository returns the repository that name holds or held last, under its current name, or the zero value.
func (m *Maintainer) locateLastRepository(ctx context.Context, name reponame.Name) (syncedRepository, error) {
	repo, err := m.syncRepository(ctx, name)
	if err != nil {
		return syncedRepository{}, err
	}
	successor, err := repo.LocateRepository(ctx, repo.state, repo.state.FirstSlot)
	return syncedRepository{successor.Repository, successor.State}, err
}

// excludeReachable returns those of ids that no ref of r reaches. The zero value has no refs.
func (r syncedRepository) excludeReachable(ctx context.Context, ids objectIDs) (objectIDs, error) {
	if len(ids) == 0 || r.Repository == nil {
		return ids, nil
	}
	var reachableIDs []object.ID
	err := r.surveyPacks(ctx, func(survey packSurvey) (err error) {
		present := reach.NewSet(survey.objects)
		if err = present.AddPresent(ctx, ids); err == nil {
			reachableIDs, err = present.Intersect(survey.reachable).ListIDs(ctx)
		}
		return err
	})
	if err != nil {
		return nil, classifyReadError(ctx, r.Repository, r.state, r.state.Packs, err)
	}
	return slices.DeleteFunc(slices.Clone(ids), newObjectIDs(reachableIDs).contains), nil
}

// surveyPacks calls visit, possibly again, with the objects that the refs of r reach.
func (r syncedRepository) surveyPacks(ctx context.Context, visit func(packSurvey) error) error {
	tips, err := listTips(ctx, r.Repository, r.state)
	if err != nil {
		return err
	}
	objects := r.OpenObjects(r.state)
	return objects.Retry(ctx, func() error {
		reachable := reach.NewSet(objects)
		if err := reachable.AddHistory(ctx, tips); err != nil {
			return err
		}
		return visit(packSurvey{objects, reachable})
	})
}

// listUnreachableObjects returns the objects that no ref of r reaches in those of packs that are live in r, and
// the other packs. It does not list the reachable objects, which may be millions. After a failure it returns all packs.
func (r syncedRepository) listUnreachableObjects(ctx context.Context, packs []protectedPack) (ids []object.ID, others []protectedPack) {
	if r.Repository == nil {
		return nil, packs
	}
	var live []*repostate.Pack
	isLive := newPackMatcher(r.state.Packs)
	for _, pack := range packs {
		if isLive(pack.Pack) {
			live = append(live, pack.Pack)
		} else {
			others = append(others, pack)
		}
	}
	listIDs := func(survey packSurvey) error {
		_, unreachable, err := survey.readObjects(ctx, live...)
		if err == nil {
			ids, err = unreachable.ListIDs(ctx)
		}
		return err
	}
	if len(live) == 0 || r.surveyPacks(ctx, listIDs) != nil {
		return nil, packs
	}
	return ids, others
}
