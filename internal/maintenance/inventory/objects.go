// Package inventory lists the git and Git LFS objects that a repository stores, reaches or has dropped.
package inventory

import (
	"context"
	"errors"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/maintenance/lineage"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/reach"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

func listPackObjects(ctx context.Context, objects *odb.View, pack *repostate.Pack) ([]object.ID, error) {
	members := reach.NewSet(objects)
	if err := members.AddPacks(ctx, pack); err != nil {
		return nil, err
	}
	return members.ListIDs(ctx)
}

// IndexReadConcurrency is the number of pack indexes that one job reads at once.
const IndexReadConcurrency = 8

// ObjectIDs is a sorted list without duplicates. A name's successive repositories can give it IDs of both formats.
type ObjectIDs []object.ID

// NewObjectIDs sorts ids in place.
func NewObjectIDs(ids []object.ID) ObjectIDs {
	slices.SortFunc(ids, object.ID.Compare)
	return slices.Compact(ids)
}

func (ids ObjectIDs) Contains(id object.ID) bool {
	_, found := slices.BinarySearchFunc(ids, id, object.ID.Compare)
	return found
}

// ProtectedPack is a pack, and a repository that protects it.
type ProtectedPack struct {
	*repostate.Pack
	Owner lineage.SyncedRepository
}

// listStoredObjectIDs returns the git objects in a pack or LFS prefix that repo.State protects,
// or ErrSuperseded if it cannot be read because it has lost that protection.
func listStoredObjectIDs(ctx context.Context, repo lineage.SyncedRepository, pack *repostate.Pack) ([]object.ID, error) {
	return readPacks(ctx, repo, []*repostate.Pack{pack}, func(objects *odb.View) ([]object.ID, error) { return listPackObjects(ctx, objects, pack) })
}

// FindStoredObjectIDs is listStoredObjectIDs for the objects among ids.
func FindStoredObjectIDs(ctx context.Context, repo lineage.SyncedRepository, pack *repostate.Pack, ids ObjectIDs) ([]object.ID, error) {
	return readPacks(ctx, repo, []*repostate.Pack{pack}, func(objects *odb.View) ([]object.ID, error) {
		if len(ids) >= int(pack.ObjectCount) {
			stored, err := listPackObjects(ctx, objects, pack)
			return slices.Clone(slices.DeleteFunc(stored, func(id object.ID) bool { return !ids.Contains(id) })), err
		}
		stored := reach.NewSet(objects)
		if err := stored.AddPresent(ctx, ids); err != nil {
			return nil, err
		}
		return stored.ListIDs(ctx)
	})
}

// FindReachedObjectIDs returns those of ids that tips reach in packs, which must have been live together, and must hold tips.
func FindReachedObjectIDs(ctx context.Context, repo lineage.SyncedRepository, packs []*repostate.Pack, tips, ids ObjectIDs) (ObjectIDs, error) {
	reachedIDs, err := readPacks(ctx, repo, packs, func(objects *odb.View) (found []object.ID, _ error) {
		err := objects.Retry(ctx, func() (err error) {
			reached := reach.NewSet(objects)
			if err = reached.AddHistory(ctx, tips); err == nil {
				found, err = selectMembers(ctx, objects, reached, ids)
			}
			return err
		})
		return found, err
	})
	return NewObjectIDs(reachedIDs), err
}

// readPacks calls read with a view of packs alone, which are either one LFS prefix or git packs of one format.
func readPacks(ctx context.Context, repo lineage.SyncedRepository, packs []*repostate.Pack, read func(*odb.View) ([]object.ID, error)) ([]object.ID, error) {
	if packs[0].IsLFSPrefix() {
		return nil, nil
	}
	summary, err := storedpack.ParseSummary(packs[0].Summary)
	if err != nil {
		return nil, err
	}
	visible := *repo.State
	visible.Format, visible.Packs = summary.Format, packs
	ids, err := read(repo.OpenObjects(&visible))
	if err != nil {
		if current, syncErr := repo.ReadExpandedState(ctx); syncErr == nil && !job.AreLive(packs, current.ListLiveAndPinnedPacks()) {
			return nil, job.ErrSuperseded
		}
	}
	return ids, err
}

// ListReadableObjectIDs is listStoredObjectIDs, but a lost or damaged pack has no objects. It must not keep the other packs in the bucket.
// It then records that the repository of slot had unknown objects.
func ListReadableObjectIDs(ctx context.Context, env *job.Environment, pack ProtectedPack, slot uint64) ([]object.ID, error) {
	ids, err := listStoredObjectIDs(ctx, pack.Owner, pack.Pack)
	if errors.Is(err, odb.ErrPackMissing) || errors.Is(err, odb.ErrDamaged) {
		return nil, StorePurgeRecord(ctx, env, pack.Owner.Name, Record{Slot: slot})
	}
	return ids, err
}

// ExcludeReachable returns those of ids that no ref of repo reaches. The zero value has no refs.
func ExcludeReachable(ctx context.Context, repo lineage.SyncedRepository, ids ObjectIDs) (ObjectIDs, error) {
	return ExcludeReachableSince(ctx, repo, 0, ids)
}

// ExcludeReachableSince is ExcludeReachable. Unless slot is 0, it also follows the values that refs have lost after slot.
func ExcludeReachableSince(ctx context.Context, repo lineage.SyncedRepository, slot uint64, ids ObjectIDs) (ObjectIDs, error) {
	if len(ids) == 0 || repo.Repository == nil {
		return ids, nil
	}
	lfsObjects := SelectLFSObjects(repo.State, ids)
	if stored := reach.NewSet(repo.OpenObjects(repo.State)); len(lfsObjects) == 0 && stored.AddPresent(ctx, ids) == nil && stored.Len() == 0 {
		return ids, nil // After a pruning, that spares the walk.
	}
	discarded, err := listDiscardedValues(ctx, repo, slot)
	if err != nil {
		return nil, err
	}
	var reachableIDs []object.ID
	err = surveyPacks(ctx, repo, func(survey Survey) (err error) {
		if err = survey.addStoredHistory(ctx, discarded); err == nil {
			reachableIDs, err = survey.selectReachable(ctx, ids, lfsObjects)
		}
		return err
	})
	if err != nil {
		return nil, job.ClassifyReadError(ctx, repo.Repository, repo.State, repo.State.Packs, err)
	}
	return slices.DeleteFunc(slices.Clone(ids), NewObjectIDs(reachableIDs).Contains), nil
}

// listDiscardedValues returns the values that refs of repo have lost after slot, or none if that is 0.
func listDiscardedValues(ctx context.Context, repo lineage.SyncedRepository, slot uint64) (values []object.ID, _ error) {
	if slot == 0 {
		return nil, nil
	}
	for record, err := range repo.Log.History.ReadRecords(ctx, slot+1, repo.State.LastDiscardSlot) {
		if err != nil {
			return nil, err
		}
		for _, decision := range record.Decisions {
			if operation := decision.Operation; decision.Verdict.IsAccepted() && operation.Push != nil {
				values = append(values, operation.ListDiscardedIDs(repo.State.Format)...)
			}
		}
	}
	return values, nil
}

// surveyPacks calls visit, possibly again, with the objects that the refs of repo reach.
func surveyPacks(ctx context.Context, repo lineage.SyncedRepository, visit func(Survey) error) error {
	tips, err := job.ListTips(ctx, repo.Repository, repo.State)
	if err != nil {
		return err
	}
	objects := repo.OpenObjects(repo.State)
	return objects.Retry(ctx, func() error {
		reachable := reach.NewSet(objects)
		if err := reachable.AddHistory(ctx, tips); err != nil {
			return err
		}
		return visit(Survey{Objects: objects, Reachable: reachable})
	})
}

// ListUnreachableObjects returns the objects that no ref of repo reaches in those of packs that are live in repo, and
// the other packs. It does not list the reachable objects, which may be millions. After a failure it returns all packs.
func ListUnreachableObjects(ctx context.Context, repo lineage.SyncedRepository, packs []ProtectedPack) (ids []object.ID, others []ProtectedPack) {
	if repo.Repository == nil {
		return nil, packs
	}
	var live []*repostate.Pack
	isLive := job.NewPackMatcher(repo.State.Packs)
	for _, pack := range packs {
		if isLive(pack.Pack) {
			live = append(live, pack.Pack)
		} else {
			others = append(others, pack)
		}
	}
	listIDs := func(survey Survey) error {
		_, unreachable, err := survey.ReadObjects(ctx, live...)
		if err == nil {
			ids, err = unreachable.ListIDs(ctx)
		}
		return err
	}
	if len(live) == 0 || surveyPacks(ctx, repo, listIDs) != nil {
		return nil, packs
	}
	return ids, others
}
