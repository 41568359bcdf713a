package object

import (
	"bytes"
	"slices"
)

// NormalizeTree returns a tree as its paths see it: in git's order, and with only
// the first entry of each name, which is the one that "git show REVISION:PATH"
// finds. It returns content itself if that is already so, as in nearly every tree.
//
// Code that looks up, lists or compares paths must read trees through it. Code
// that collects objects must not, because the dropped entries are reachable too.
func NormalizeTree(format Format, content []byte) ([]byte, error) {
	if hasAscendingNames(format, content) {
		return content, nil
	}
	entries, err := ParseTree(format, content)
	if err != nil {
		return nil, err
	}
	slices.SortStableFunc(entries, func(a, b TreeEntry) int { return bytes.Compare(a.Name, b.Name) })
	return EncodeTree(slices.CompactFunc(entries, func(a, b TreeEntry) bool { return bytes.Equal(a.Name, b.Name) })), nil
}

// FindTreeEntry returns the entry that NormalizeTree keeps for name, or the zero entry.
// It parses only that one, so content must be well formed.
func FindTreeEntry(format Format, content []byte, name string) TreeEntry {
	for idSize := format.Size(); ; {
		nameEnd := bytes.IndexByte(content, 0)
		if nameEnd < 0 {
			return TreeEntry{}
		}
		if start := nameEnd - len(name); start > 0 && content[start-1] == ' ' && string(content[start:nameEnd]) == name {
			if scanner := NewTreeScanner(format, content); scanner.Scan() && len(scanner.Entry.Name) == len(name) {
				return scanner.Entry
			}
		}
		content = content[min(nameEnd+1+idSize, len(content)):]
	}
}

// SkipTreeEntries returns the rest of a result of NormalizeTree, without the first
// entries whose names, with "/" appended to that of a tree, are less than minName. It keeps a tree that contains the path minName.
func SkipTreeEntries(format Format, content []byte, minName string) []byte {
	for scanner, limit := NewTreeScanner(format, content), []byte(minName); scanner.Scan(); content = scanner.rest {
		if compareEntryNames(scanner.Entry.Name, scanner.Entry.Mode, limit, ModeFile) >= 0 {
			break
		}
	}
	return content
}
