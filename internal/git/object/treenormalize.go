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

// Normalize returns the one of git's five modes that git takes m for.
func (m Mode) Normalize() Mode {
	switch fileType := m & modeTypeMask; {
	case fileType == ModeTree, fileType == ModeSymlink:
		return fileType
	case fileType != modeRegularFile:
		return ModeSubmodule
	case m&0o100 != 0:
		return ModeExecutable
	}
	return ModeFile
}
