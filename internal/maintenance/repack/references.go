package repack

import (
	"maps"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
)

// ReferenceSet holds the IDs that some objects of a pack refer to.
type ReferenceSet map[object.ID]struct{}

// AddObject adds the references of parsed. It skips the tree entries that parsed.BaseContent has too, so the
// caller must add that tree as well, to any set of the pack. It need not be a delta base.
func (s ReferenceSet) AddObject(format object.Format, parsed pack.ParsedObject) error {
	if parsed.Type != object.TypeTree {
		return object.VisitReferences(format, parsed.Type, parsed.Content, func(id object.ID, _ object.Type) error {
			s[id] = struct{}{}
			return nil
		})
	}
	return object.VisitChangedEntries(format, parsed.Content, parsed.BaseContent, func(entry object.TreeEntry, _ bool) error {
		if entry.Mode.GetType() != object.TypeCommit {
			s[entry.ID] = struct{}{}
		}
		return nil
	})
}

// ListExternalReferences returns, in ascending order, the members of sets that are not among entries. It modifies sets.
func ListExternalReferences(entries []pack.Entry, sets ...ReferenceSet) (ids []object.ID) {
	for _, set := range sets {
		for index := range entries {
			delete(set, entries[index].ID)
		}
		ids = slices.AppendSeq(ids, maps.Keys(set))
	}
	return object.SortIDs(ids)
}

// newReferenceVisitor returns nil unless Options.ListsReferences is set.
func (c *catalog) newReferenceVisitor() pack.ObjectVisitor {
	if !c.options.ListsReferences {
		return nil
	}
	set := ReferenceSet{}
	c.referenceSets = append(c.referenceSets, set)
	return func(parsed pack.ParsedObject) error { return set.AddObject(c.format, parsed) }
}
