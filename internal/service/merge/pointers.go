package merge

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/veltrane/packlog/internal/git/lfspointer"
	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/repository/revwalk"
)

// sourceHistory is the commits tips of another repository, with the results of listMissingObjects.
type sourceHistory struct {
	objects       *odb.Snapshot
	tips, missing []object.ID
	types         map[object.ID]object.Type
}

// listMissingOIDs returns the Git LFS objects of history that source has and the target lacks.
func (t *target) listMissingOIDs(ctx context.Context, source *repostate.State, history sourceHistory, memory *memoryAccount) ([]string, error) {
	missingSizes := map[string]int64{}
	for original := range source.LargeObjects.All() {
		if _, exists := t.state.LargeObjects.Get(original.OID); !exists {
			missingSizes[original.OID] = original.Size
		}
	}
	if len(missingSizes) == 0 {
		return nil, nil
	}
	var found []string
	searchObjects := func(ids []object.ID) error {
		oids, err := listPointerOIDs(ctx, history.objects, ids)
		for _, oid := range oids {
			if _, isMissing := missingSizes[oid]; isMissing {
				found = append(found, oid)
				delete(missingSizes, oid)
			}
		}
		return err
	}
	if err := searchObjects(history.missing); err != nil || len(missingSizes) == 0 {
		return found, err
	}
	// The target may store a pointer without its object.
	ids, err := t.listStoredCandidates(ctx, history, missingSizes, memory)
	if err == nil {
		err = searchObjects(ids)
	}
	return found, err
}

// storesPointer reports whether the target has a blob that is a usual spelling of the pointer to one of the objects in sizes.
func (t *target) storesPointer(ctx context.Context, sizes map[string]int64) (bool, error) {
	const maxLookupCount = 4096
	objects := t.repo.OpenObjects(t.state)
	for oids := range slices.Chunk(slices.Collect(maps.Keys(sizes)), maxLookupCount) {
		var ids []object.ID
		for _, oid := range oids {
			for _, content := range lfspointer.ListSpellings(oid, sizes[oid]) {
				ids = append(ids, t.state.Format.HashObject(object.TypeBlob, []byte(content)))
			}
		}
		if infos, err := objects.Lookup(ctx, ids); err != nil || slices.ContainsFunc(infos, func(info odb.Info) bool { return !info.IsAbsent() }) {
			return err == nil, err
		}
	}
	return false, nil
}

// listChangedBlobs returns the blobs in which commits differ from their first parents, or revwalk.ErrTooManyChanges.
func listChangedBlobs(ctx context.Context, objects *odb.Snapshot, commits []object.ID) (ids []object.ID, err error) {
	const maxCommitCount, maxChangeCount = 100, 1000
	if len(commits) > maxCommitCount {
		return nil, revwalk.ErrTooManyChanges
	}
	for _, id := range commits {
		chains, err := objects.ReadCommits(ctx, []object.ID{id}, 0)
		if err != nil {
			return nil, err
		}
		commit, parentTree := chains[0][0], object.ID{}
		if len(commit.Parents) > 0 {
			if chains, err = objects.ReadCommits(ctx, commit.Parents[:1], 0); err != nil {
				return nil, err
			}
			parentTree = chains[0][0].Tree
		}
		changes, err := revwalk.NewWalker(objects).DiffTrees(ctx, parentTree, commit.Tree, maxChangeCount)
		if err != nil {
			return nil, err
		}
		for _, change := range changes {
			if !change.NewID.IsZero() {
				ids = append(ids, change.NewID)
			}
		}
	}
	return ids, nil
}

// listStoredCandidates returns objects of history among which are its stored pointers to the objects in sizes. Those are the blobs that
// its commits change or, if the target is known to store such a pointer, the whole trees of the tips and of the unmerged commits.
func (t *target) listStoredCandidates(ctx context.Context, history sourceHistory, sizes map[string]int64, memory *memoryAccount) ([]object.ID, error) {
	isIncluded := map[object.ID]bool{}
	for _, id := range history.missing {
		isIncluded[id] = true
	}
	stored := map[object.Type][]object.ID{}
	for id, objectType := range history.types {
		if !isIncluded[id] {
			stored[objectType] = append(stored[objectType], id)
		}
	}
	unmerged, err := revwalk.NewWalker(t.repo.OpenObjects(t.state)).ListUnmergedCommits(ctx, t.ref.ID, stored[object.TypeCommit])
	if err != nil {
		return nil, err
	}
	if isStored, err := t.storesPointer(ctx, sizes); err != nil {
		return nil, err
	} else if !isStored {
		if changed, err := listChangedBlobs(ctx, history.objects, unmerged); !errors.Is(err, revwalk.ErrTooManyChanges) {
			return append(changed, stored[object.TypeBlob]...), err
		}
	}
	for _, id := range slices.Concat(unmerged, history.tips) {
		isIncluded[id] = true
	}
	types := map[object.ID]object.Type{}
	return walkObjects(ctx, history.objects, history.tips, types, memory, func(level []object.ID) ([]object.ID, error) {
		return slices.DeleteFunc(level, func(id object.ID) bool { return types[id] == object.TypeCommit && !isIncluded[id] }), nil
	})
}

// listPointerOIDs returns the distinct Git LFS objects to which the blobs among ids point.
func listPointerOIDs(ctx context.Context, objects *odb.Snapshot, ids []object.ID) ([]string, error) {
	infos, err := objects.Lookup(ctx, ids)
	if err != nil {
		return nil, err
	}
	var blobs []object.ID
	for index, info := range infos {
		if info.Type == object.TypeBlob && info.Size <= lfspointer.MaxSize {
			blobs = append(blobs, ids[index])
		}
	}
	oids := make([]string, len(blobs))
	err = objects.VisitObjects(ctx, blobs, object.TypeBlob, func(index int, content []byte) error {
		oids[index] = lfspointer.ParseOID(content)
		return nil
	})
	oids = slices.DeleteFunc(oids, func(oid string) bool { return oid == "" })
	slices.Sort(oids)
	return slices.Compact(oids), err
}
