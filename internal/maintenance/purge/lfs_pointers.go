package purge

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/veltrane/packlog/internal/git/lfspointer"
	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance/inventory"
	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/maintenance/lineage"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// ErrLargeObjectRemains reports a purged pointer whose content stays in the bucket. See journal/bugs/purge-keeps-lfs-object.md.
var ErrLargeObjectRemains = errors.New("a purge cannot remove a Git LFS object from an existing repository")

// checkLargeObjects returns ErrLargeObjectRemains if one of ids is the pointer, or the hash, of a Git LFS object that the last repository of name has.
// It derives the pointers from those objects, so a repetition gives the same result after the pointer is gone.
func (p *Purger) checkLargeObjects(ctx context.Context, name reponame.Name, ids inventory.ObjectIDs) error {
	current, err := lineage.LocateLastRepository(ctx, p.Environment, name)
	if err != nil || current.Repository == nil {
		return err
	}
	for largeObject := range current.State.LargeObjects.All() {
		hash, err := object.SHA256.ParseID(largeObject.OID)
		if err == nil && ids.Contains(hash) || slices.ContainsFunc(listPointerIDs(current.State.Format, largeObject), ids.Contains) {
			return fmt.Errorf("the git objects are gone, but %s still serves the file's content as %s: %w; "+
				"it is removed only when that repository and its forks are deleted and purged", current.Name, largeObject.OID, ErrLargeObjectRemains)
		}
	}
	return nil
}

// listUnreachableLargeObjects returns the sorted hashes of the Git LFS objects of the last repository of name whose usual pointers no ref reaches.
func (p *Purger) listUnreachableLargeObjects(ctx context.Context, name reponame.Name) ([]string, error) {
	return job.RetrySuperseded(func() (hashes []string, _ error) {
		current, err := lineage.LocateLastRepository(ctx, p.Environment, name)
		if err != nil || current.Repository == nil {
			return nil, err
		}
		var pointerIDs []object.ID
		for largeObject := range current.State.LargeObjects.All() {
			pointerIDs = append(pointerIDs, listPointerIDs(current.State.Format, largeObject)...)
		}
		unreachableIDs, err := inventory.ExcludeReachable(ctx, current, inventory.NewObjectIDs(pointerIDs))
		if err != nil {
			return nil, err
		}
		isReachable := func(id object.ID) bool { return !unreachableIDs.Contains(id) }
		for largeObject := range current.State.LargeObjects.All() {
			if !slices.ContainsFunc(listPointerIDs(current.State.Format, largeObject), isReachable) {
				hashes = append(hashes, largeObject.OID)
			}
		}
		slices.Sort(hashes)
		return hashes, nil
	})
}

// storedLargeObject is a Git LFS object in the bucket.
type storedLargeObject struct {
	prefix string
	// pointerIDs covers both object formats, since the state of a deleted repository may not show its format.
	pointerIDs []object.ID
}

func (o storedLargeObject) hasAllPointersIn(ids inventory.ObjectIDs) bool {
	return !slices.ContainsFunc(o.pointerIDs, func(id object.ID) bool { return !ids.Contains(id) })
}

// listStoredLargeObjects returns the Git LFS objects that a repository has stored in segments, and that are still in the bucket.
func (p *Purger) listStoredLargeObjects(ctx context.Context, segments []lineage.LogSegment) (stored []storedLargeObject, _ error) {
	isPrefix := make(map[string]bool)
	addLFSPrefixes(isPrefix, segments)
	for _, prefix := range slices.Sorted(maps.Keys(isPrefix)) {
		for info, err := range objstore.ListAll(ctx, p.Store, objstore.ListQuery{Prefix: prefix}) {
			if err != nil {
				return nil, err
			}
			largeObject := repostate.LargeObject{OID: strings.TrimPrefix(info.Key, prefix), Size: info.Size}
			stored = append(stored, storedLargeObject{prefix, append(listPointerIDs(object.SHA1, largeObject), listPointerIDs(object.SHA256, largeObject)...)})
		}
	}
	return stored, nil
}

func listPointerIDs(format object.Format, largeObject repostate.LargeObject) (ids []object.ID) {
	for _, pointer := range lfspointer.ListSpellings(largeObject.OID, largeObject.Size) {
		ids = append(ids, format.HashObject(object.TypeBlob, []byte(pointer)))
	}
	return ids
}
