package odb

import (
	"bytes"

	"github.com/veltrane/packlog/internal/git/object"
)

// visitChangedEntries calls visit for each tree and blob in tree that no parent
// tree has under the same name, with the parents' objects of that name and
// type. Entries in the wrong order only cause additional calls.
func visitChangedEntries(format object.Format, tree []byte, parents [][]byte, visit func(entry *object.TreeEntry, replaced []object.ID)) error {
	cursors := make([]treeCursor, len(parents))
	for index, parent := range parents {
		cursors[index].scanner = object.NewTreeScanner(format, parent)
		cursors[index].isValid = cursors[index].scanner.Scan()
	}
	var replaced []object.ID
	scanner := object.NewTreeScanner(format, tree)
	for scanner.Scan() {
		entry := &scanner.Entry
		isChanged := entry.Mode.GetType() != object.TypeCommit
		replaced = replaced[:0]
		for index := 0; isChanged && index < len(cursors); index++ {
			if match := cursors[index].seekEntry(entry); match != nil {
				isChanged = match.ID != entry.ID
				replaced = append(replaced, match.ID)
			}
		}
		if isChanged {
			visit(entry, replaced)
		}
	}
	return scanner.Err()
}

type treeCursor struct {
	scanner object.TreeScanner
	isValid bool
}

// seekEntry advances to the entry with the name and type of target, and returns nil if there is none.
func (c *treeCursor) seekEntry(target *object.TreeEntry) *object.TreeEntry {
	for ; c.isValid; c.isValid = c.scanner.Scan() {
		entry := &c.scanner.Entry
		if order := compareEntryNames(entry, target); order == 0 && entry.Mode.GetType() == target.Mode.GetType() {
			return entry
		} else if order >= 0 {
			break
		}
	}
	return nil
}

// compareEntryNames is git's order, in which a tree's name ends with a slash.
func compareEntryNames(a, b *object.TreeEntry) int {
	length := min(len(a.Name), len(b.Name))
	if order := bytes.Compare(a.Name[:length], b.Name[:length]); order != 0 {
		return order
	}
	return getNameByte(a, length) - getNameByte(b, length)
}

func getNameByte(entry *object.TreeEntry, index int) int {
	switch {
	case index < len(entry.Name):
		return int(entry.Name[index])
	case entry.Mode.GetType() == object.TypeTree:
		return '/'
	}
	return 0
}
