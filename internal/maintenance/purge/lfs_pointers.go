package purge

import (
	"context"
	"errors"
	"fmt"

	"github.com/veltrane/packlog/internal/git/lfspointer"
	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance/inventory"
	"github.com/veltrane/packlog/internal/maintenance/lineage"
	"github.com/veltrane/packlog/internal/repository/reponame"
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
		isStated := err == nil && ids.Contains(hash)
		for _, pointer := range lfspointer.ListSpellings(largeObject.OID, largeObject.Size) {
			isStated = isStated || ids.Contains(current.State.Format.HashObject(object.TypeBlob, []byte(pointer)))
		}
		if isStated {
			return fmt.Errorf("the git objects are gone, but %s still serves the file's content as %s: %w; "+
				"it is removed only when that repository and its forks are deleted and purged", current.Name, largeObject.OID, ErrLargeObjectRemains)
		}
	}
	return nil
}
