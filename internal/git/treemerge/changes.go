package treemerge

import (
	"context"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/renames"
)

// emptyBlobIDs are the contents for which git's merge detects no rename.
var emptyBlobIDs = []object.ID{object.SHA1.HashObject(object.TypeBlob, nil), object.SHA256.HashObject(object.TypeBlob, nil)}

// sideChanges holds what one side has deleted and added in the loaded directories, in git's order.
type sideChanges struct {
	renames.Changes
	side        int
	entryByFile map[*renames.File]*changedEntry
	// additions also has the empty files.
	additions []*changedEntry
	deferred  []*directory
	detected  renames.Result
}

// getRelevance says what the merge needs to know about a file of entry that side has deleted.
func (e *changedEntry) getRelevance(side int) renames.Relevance {
	switch {
	case e.files.isChangedBy(getOtherSide(side)):
		return renames.RelevantItself
	case e.parent.mayMoveAddition:
		return renames.RelevantForAncestor
	default:
		return renames.Irrelevant
	}
}

// hasRelevantDeletion reports whether a rename by side, from in or below d, could affect the result.
func (d *directory) hasRelevantDeletion(side int) bool {
	return slices.ContainsFunc(d.changedEntries, func(entry *changedEntry) bool {
		return entry.files.isDeletedBy(side) && entry.getRelevance(side) != renames.Irrelevant ||
			entry.subdirectory != nil && entry.subdirectory.hasRelevantDeletion(side)
	})
}

// detectRenames loads the deferred directories of side and searches for its renames, if it has a relevant deletion.
func (m *merger) detectRenames(ctx context.Context, root *directory, side int) (_ *sideChanges, err error) {
	changes := &sideChanges{side: side, entryByFile: map[*renames.File]*changedEntry{}}
	changes.RemovedDirectories, changes.ClassifyText = map[*renames.Directory]renames.Relevance{}, m.classifyText
	changes.addDirectory(root)
	if !root.hasRelevantDeletion(side) {
		return changes, nil
	}
	if err := m.loadDirectories(ctx, changes.deferred); err != nil {
		return nil, err
	}
	renames.SortInHashTableOrder(changes.deferred, func(deferred *directory) *renames.Directory { return deferred.path })
	for _, deferred := range changes.deferred {
		changes.addDirectory(deferred)
	}
	changes.detected, err = renames.DetectRenames(ctx, m.objects, changes.Changes)
	return changes, err
}

func (c *sideChanges) addDirectory(current *directory) {
	switch {
	case !current.trees.isDeletedBy(c.side):
	case current.hasOrphanedAddition(c.side):
		c.RemovedDirectories[current.path] = renames.RelevantItself
	case current.mayMoveAddition:
		c.RemovedDirectories[current.path] = renames.RelevantForAncestor
	default:
		c.RemovedDirectories[current.path] = renames.Irrelevant
	}
	for _, entry := range current.changedEntries {
		if entry.files.isDeletedBy(c.side) {
			c.Deleted = c.appendFile(c.Deleted, entry, entry.files[mergeBase])
		} else if entry.files.isAddedBy(c.side) {
			c.Added, c.additions = c.appendFile(c.Added, entry, entry.files[c.side]), append(c.additions, entry)
		}
		switch child := entry.subdirectory; {
		case child == nil:
		case !child.isDeferred:
			c.addDirectory(child)
		case child.trees.isChangedBy(c.side):
			c.deferred = append(c.deferred, child)
		}
	}
}

func (c *sideChanges) appendFile(files []*renames.File, entry *changedEntry, content version) []*renames.File {
	if slices.Contains(emptyBlobIDs, content.id) {
		return files
	}
	file := &renames.File{
		Directory: entry.parent.path, Name: entry.name, Mode: content.mode, ID: content.id,
		Relevance: entry.getRelevance(c.side),
	}
	c.entryByFile[file] = entry
	return append(files, file)
}
