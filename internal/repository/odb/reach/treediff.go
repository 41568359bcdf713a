package reach

import "github.com/veltrane/packlog/internal/git/object"

// changedEntry is a tree or blob that no parent tree has under the same name.
type changedEntry struct {
	id     object.ID
	isTree bool
	// replaced holds the parents' objects of the same name and type, the first parent's first.
	replaced []object.ID
}

// listChangedEntries compares tree with the parents' trees at its path. Entries
// in the wrong order only cause additional results.
func listChangedEntries(format object.Format, tree []byte, parents [][]byte) ([]changedEntry, error) {
	if len(parents) == 0 {
		parents = [][]byte{nil}
	}
	changed, err := listAddedEntries(format, tree, parents[0])
	for index := 1; err == nil && index < len(parents); index++ {
		var added []changedEntry
		added, err = listAddedEntries(format, tree, parents[index])
		changed = intersectEntries(changed, added)
	}
	return changed, err
}

// listAddedEntries returns the trees and blobs of tree that base lacks.
func listAddedEntries(format object.Format, tree, base []byte) (added []changedEntry, err error) {
	err = object.VisitTreeDifferences(format, base, tree, func(oldEntry, newEntry object.TreeEntry) bool {
		entryType := newEntry.Mode.GetType()
		if newEntry.ID.IsZero() || entryType == object.TypeCommit {
			return true
		}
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
