package merge

import (
	"context"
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
	isMissing := map[string]bool{}
	for original := range source.LargeObjects.All() {
		if _, exists := t.state.LargeObjects.Get(original.OID); !exists {
			isMissing[original.OID] = true
		}
	}
	if len(isMissing) == 0 {
		return nil, nil
	}
	searchObjects := func(ids []object.ID) ([]string, error) {
		oids, err := listPointerOIDs(ctx, history.objects, ids)
		return slices.DeleteFunc(oids, func(oid string) bool { return !isMissing[oid] }), err
	}
	if oids, err := searchObjects(history.missing); err != nil || len(oids) == len(isMissing) {
		return oids, err
	}
	// The target may store a pointer without its object.
	ids, err := t.listMergedObjects(ctx, history, memory)
	if err != nil {
		return nil, err
	}
	return searchObjects(ids)
}

// listMergedObjects returns the tips of history and its commits that the target's ref does not reach, with all their trees and blobs.
func (t *target) listMergedObjects(ctx context.Context, history sourceHistory, memory *memoryAccount) ([]object.ID, error) {
	isIncluded := map[object.ID]bool{}
	for _, id := range history.missing {
		isIncluded[id] = true
	}
	var storedCommits []object.ID
	for id, objectType := range history.types {
		if objectType == object.TypeCommit && !isIncluded[id] {
			storedCommits = append(storedCommits, id)
		}
	}
	unmerged, err := revwalk.NewWalker(t.repo.OpenObjects(t.state)).ListUnmergedCommits(ctx, t.ref.ID, storedCommits)
	if err != nil {
		return nil, err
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
