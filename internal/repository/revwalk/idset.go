package revwalk

import (
	"github.com/veltrane/packlog/internal/git/object"
)

// idSet is a set of object IDs.
type idSet = map[object.ID]bool

func newIDSet(lists ...[]object.ID) idSet {
	set := idSet{}
	for _, ids := range lists {
		for _, id := range ids {
			set[id] = true
		}
	}
	return set
}

// removeSeenIDs removes the members of seen from ids in place, and adds the others to seen.
func removeSeenIDs(ids []object.ID, seen idSet) []object.ID {
	unseen := ids[:0]
	for _, id := range ids {
		if !seen[id] {
			seen[id] = true
			unseen = append(unseen, id)
		}
	}
	return unseen
}
