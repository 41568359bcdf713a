package reach

import (
	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
	"github.com/veltrane/packlog/internal/repository/odb/packlist"
	"github.com/veltrane/packlog/internal/repository/odb/packreader"
)

// changedEntry is a tree or blob that no parent tree has under the same name.
type changedEntry struct {
	id     object.ID
	isTree bool
	// replaced holds the parents' objects of the same name and type, the first parent's first.
	replaced []object.ID
}

// listChangedEntries compares tree with the parents' trees at its path. Entries
// in the wrong order only cause additional results.
func listChangedEntries(reader *packreader.Reader, access *blockcache.Access, tree packlist.Location, parents []packlist.Location) (changed []changedEntry, err error) {
	content, err := reader.Contents.ReadTyped(access, tree, object.TypeTree)
	if err != nil {
		return nil, err
	}
	if len(parents) == 0 {
		return listAddedEntries(reader.Packs.Format, content, nil)
	}
	for index, parent := range parents {
		base, err := reader.Contents.ReadTyped(access, parent, object.TypeTree)
		if err != nil {
			return nil, err
		}
		added, err := listAddedEntries(reader.Packs.Format, content, base)
		if err != nil {
			return nil, err
		}
		if index > 0 {
			added = intersectEntries(changed, added)
		}
		changed = added
	}
	return changed, nil
}

// listAddedEntries returns the distinct trees and blobs of tree that base lacks.
func listAddedEntries(format object.Format, tree, base []byte) (added []changedEntry, err error) {
	isAdded := map[object.ID]bool{}
	err = object.VisitTreeDifferences(format, base, tree, func(oldEntry, newEntry object.TreeEntry) bool {
		entryType := newEntry.Mode.GetType()
		if newEntry.ID.IsZero() || entryType == object.TypeCommit || isAdded[newEntry.ID] {
			return true
		}
		isAdded[newEntry.ID] = true
		entry := changedEntry{id: newEntry.ID, isTree: entryType == object.TypeTree}
		if oldEntry.Mode.GetType() == entryType {
			entry.replaced = []object.ID{oldEntry.ID}
		}
		added = append(added, entry)
		return true
	})
	return added, err
}

// intersectEntries keeps the entries whose object others has too, and joins their replaced objects.
func intersectEntries(entries, others []changedEntry) []changedEntry {
	replacedByOthers := make(map[object.ID][]object.ID, len(others))
	for _, other := range others {
		replacedByOthers[other.id] = other.replaced
	}
	kept := entries[:0]
	for _, entry := range entries {
		if replaced, isFound := replacedByOthers[entry.id]; isFound {
			entry.replaced = append(entry.replaced, replaced...)
			kept = append(kept, entry)
		}
	}
	return kept
}
