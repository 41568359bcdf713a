package treemerge

import (
	"bytes"

	"github.com/veltrane/packlog/internal/git/object"
)

// treeCursor yields the entries of a tree by name, each once. Most requests are for the next entry.
type treeCursor struct {
	// entries starts with an entry that has not been taken. A taken entry has no mode.
	entries []object.TreeEntry
}

// takeEntry requires that name is not above the name of the next entry. Between
// that entry and one of name, which sorts as name+"/", lie only names that start with name.
func (c *treeCursor) takeEntry(name []byte) (taken version) {
	for index := 0; index < len(c.entries) && bytes.HasPrefix(c.entries[index].Name, name); index++ {
		entry := &c.entries[index]
		if len(entry.Name) == len(name) {
			taken, entry.Mode = version{entry.Mode.Canonicalize(), entry.ID}, 0
		} else if entry.Name[len(name)] > '/' {
			break
		}
	}
	for len(c.entries) > 0 && c.entries[0].Mode == 0 {
		c.entries = c.entries[1:]
	}
	return taken
}

// joinTrees consumes the sorted trees. It returns the entries that are equal in all, and calls visit for each other name.
// The order is that of git's walk of several trees, which takes the least of their next names.
func joinTrees(trees [inputCount][]object.TreeEntry, visit func(name string, inputs versions)) []object.TreeEntry {
	var cursors [inputCount]treeCursor
	for input, entries := range trees {
		cursors[input].entries = entries
	}
	unchanged := make([]object.TreeEntry, 0, len(trees[ourSide]))
	for {
		var next *object.TreeEntry
		for _, cursor := range cursors {
			if len(cursor.entries) > 0 && (next == nil || bytes.Compare(cursor.entries[0].Name, next.Name) < 0) {
				next = &cursor.entries[0]
			}
		}
		if next == nil {
			return unchanged
		}
		var inputs versions
		for input := range cursors {
			inputs[input] = cursors[input].takeEntry(next.Name)
		}
		if inputs.isChangedBy(ourSide) || inputs.isChangedBy(theirSide) {
			visit(string(next.Name), inputs)
		} else {
			unchanged = append(unchanged, object.TreeEntry{Name: next.Name, Mode: inputs[mergeBase].mode, ID: next.ID})
		}
	}
}
