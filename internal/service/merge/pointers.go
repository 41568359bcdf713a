package merge

import (
	"context"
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
	objects       *odb.View
	tips, missing []object.ID
	types         map[object.ID]object.Type
}

// listMissingOIDs returns the Git LFS objects of history that source has and the target lacks.
func (t *target) listMissingOIDs(ctx context.Context, source *repostate.State, history sourceHistory, memory *memoryAccount) ([]string, error) {
	missingSizes := map[string]int64{}
	for original := range source.LFSObjects.All() {
		if !t.state.HasUsableLFSObject(original.OID) {
			missingSizes[original.OID] = original.Size
		}
	}
	if len(missingSizes) == 0 {
		return nil, nil
	}
	var found []string
	addMatches := func(oids []string, err error) error {
		for _, oid := range oids {
			if _, isMissing := missingSizes[oid]; isMissing {
				found = append(found, oid)
				delete(missingSizes, oid)
			}
		}
		return err
	}
	if err := addMatches(listPointerOIDs(ctx, history.objects, history.missing)); err != nil || len(missingSizes) == 0 {
		return found, err
	}
	// The target may store a pointer without its object.
	unmerged, err := t.listUnmergedCommits(ctx, history)
	if err != nil {
		return nil, err
	}
	ids, err := t.listStoredCandidates(ctx, history, unmerged, missingSizes, memory)
	if err == nil {
		err = addMatches(listPointerOIDs(ctx, history.objects, ids))
	}
	if err != nil {
		return nil, err
	}
	// An object of another branch has its pointer in source.
	if pointerCount, err := countStoredPointers(ctx, history.objects, missingSizes); err != nil || pointerCount == len(missingSizes) {
		return found, err
	}
	err = addMatches(t.pointers.listNoncanonicalPointerOIDs(ctx, t.repo.Name, history.objects, unmerged, memory))
	return found, err
}

// countStoredPointers returns the number of the objects in sizes for whose pointer objects has a blob with a usual spelling.
func countStoredPointers(ctx context.Context, objects *odb.View, sizes map[string]int64) (pointerCount int, err error) {
	const maxLookupCount = 4096
	for oids := range slices.Chunk(slices.Collect(maps.Keys(sizes)), maxLookupCount) {
		var ids []object.ID
		for _, oid := range oids {
			for _, content := range lfspointer.ListSpellings(oid, sizes[oid]) {
				ids = append(ids, objects.GetFormat().HashObject(object.TypeBlob, []byte(content)))
			}
		}
		infos, err := objects.Lookup(ctx, ids)
		if err != nil {
			return 0, err
		}
		for spellings := range slices.Chunk(infos, len(ids)/len(oids)) {
			if slices.ContainsFunc(spellings, func(info odb.Info) bool { return !info.IsAbsent() }) {
				pointerCount++
			}
		}
	}
	return pointerCount, nil
}

// listUnmergedCommits returns the tips of history, and its commits that the target's ref does not reach.
func (t *target) listUnmergedCommits(ctx context.Context, history sourceHistory) ([]object.ID, error) {
	missing := object.SortIDs(slices.DeleteFunc(slices.Clone(history.missing), func(id object.ID) bool { return history.types[id] != object.TypeCommit }))
	var stored []object.ID
	for id, objectType := range history.types {
		if _, isMissing := slices.BinarySearchFunc(missing, id, object.ID.Compare); objectType == object.TypeCommit && !isMissing {
			stored = append(stored, id)
		}
	}
	unmerged, err := revwalk.NewWalker(t.repo.OpenObjects(t.state)).ListUnmergedCommits(ctx, t.ref.ID, stored)
	return object.SortIDs(slices.Concat(missing, unmerged, history.tips)), err
}

// listStoredCandidates returns the whole trees of the commits unmerged, if the target stores a usual pointer to one of the objects in sizes.
func (t *target) listStoredCandidates(ctx context.Context, history sourceHistory, unmerged []object.ID, sizes map[string]int64, memory *memoryAccount) ([]object.ID, error) {
	if pointerCount, err := countStoredPointers(ctx, t.repo.OpenObjects(t.state), sizes); pointerCount == 0 {
		return nil, err
	}
	isIncluded := map[object.ID]bool{}
	for _, id := range unmerged {
		isIncluded[id] = true
	}
	types := map[object.ID]object.Type{}
	return walkObjects(ctx, history.objects, history.tips, types, memory, func(level []object.ID) ([]object.ID, error) {
		return slices.DeleteFunc(level, func(id object.ID) bool { return types[id] == object.TypeCommit && !isIncluded[id] }), nil
	})
}

// listPointerOIDs returns the distinct Git LFS objects to which the blobs among ids point.
func listPointerOIDs(ctx context.Context, objects *odb.View, ids []object.ID) ([]string, error) {
	_, oids, err := readPointerOIDs(ctx, objects, ids, lfspointer.ParseOID)
	return slices.Compact(slices.Sorted(slices.Values(slices.DeleteFunc(oids, func(oid string) bool { return oid == "" })))), err
}

// readPointerOIDs returns the blobs among ids that are small enough for a pointer, and the result of parseOID for each.
func readPointerOIDs(ctx context.Context, objects *odb.View, ids []object.ID, parseOID func(content []byte) string) ([]object.ID, []string, error) {
	infos, err := objects.Lookup(ctx, ids)
	if err != nil {
		return nil, nil, err
	}
	var blobs []object.ID
	for index, info := range infos {
		if info.Type == object.TypeBlob && info.Size <= lfspointer.MaxSize {
			blobs = append(blobs, ids[index])
		}
	}
	oids := make([]string, len(blobs))
	err = objects.VisitObjects(ctx, blobs, object.TypeBlob, func(index int, content []byte) error {
		oids[index] = parseOID(content)
		return nil
	})
	return blobs, oids, err
}
