package reach

import (
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
)

// changedEntry is a tree or blob that no parent tree has under the same name.
type changedEntry struct {
	object.TreeEntry
	// replaced is, for a tree, the parents' trees of that name.
	replaced []object.ID
}

// listChangedEntries compares tree with the parents' trees at its path. Entries
// in the wrong order only cause additional results.
func listChangedEntries(format object.Format, tree []byte, parents [][]byte) ([]changedEntry, error) {
	if len(parents) == 0 {
		parents = [][]byte{nil}
	}
	var changed []changedEntry
	for index, parent := range parents {
		added, err := listAddedEntries(format, tree, parent)
		if err != nil {
			return nil, err
		}
		if index == 0 {
			changed = added
		} else {
			changed = intersectEntries(changed, added)
		}
		if err := addReplacedTrees(format, changed, tree, parent); err != nil {
			return nil, err
		}
	}
	return changed, nil
}

// listAddedEntries returns the trees and blobs of tree that base lacks.
func listAddedEntries(format object.Format, tree, base []byte) (added []changedEntry, err error) {
	err = object.VisitChangedEntries(format, tree, base, func(entry object.TreeEntry, _ bool) error {
		if entry.Mode.GetType() != object.TypeCommit {
			added = append(added, changedEntry{TreeEntry: entry})
		}
		return nil
	})
	return added, err
}

func intersectEntries(entries, others []changedEntry) []changedEntry {
	isInOthers := make(map[object.ID]bool, len(others))
	for _, other := range others {
		isInOthers[other.ID] = true
	}
	return slices.DeleteFunc(entries, func(entry changedEntry) bool { return !isInOthers[entry.ID] })
}

func addReplacedTrees(format object.Format, changed []changedEntry, tree, parent []byte) error {
	if !slices.ContainsFunc(changed, func(entry changedEntry) bool { return entry.Mode.GetType() == object.TypeTree }) {
		return nil
	}
	return object.VisitChangedEntries(format, parent, tree, func(removed object.TreeEntry, _ bool) error {
		index, isFound := slices.BinarySearchFunc(changed, removed, func(entry changedEntry, target object.TreeEntry) int {
			return object.CompareTreeEntries(entry.TreeEntry, target)
		})
		if isFound && removed.Mode.GetType() == object.TypeTree {
			changed[index].replaced = append(changed[index].replaced, removed.ID)
		}
		return nil
	})
}
