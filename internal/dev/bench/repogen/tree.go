package repogen

import (
	"iter"
	"path"
	"slices"
	"strings"

	"github.com/veltrane/packlog/internal/git/object"
)

// node is an immutable file or directory. Versions of a tree share their unchanged nodes.
type node struct {
	name string
	mode object.Mode
	id   object.ID
	// content is the object's content. It is nil for a file that agents do not edit
	// in a repository from Load, and for a file that a Replica has received.
	content  []byte
	children []*node
}

// fileChange sets the content of one file, which is created if it is absent. A nil content deletes the file.
type fileChange struct {
	path    string
	content []byte
}

// changeRecorder receives each new object with the node that it replaces, or nil. For a deletion, current is nil.
type changeRecorder func(previous, current *node)

func newFile(name string, content []byte) *node {
	return &node{name: name, mode: object.ModeFile, id: object.SHA1.HashObject(object.TypeBlob, content), content: content}
}

func newDirectory(name string, children []*node) *node {
	entries := make([]object.TreeEntry, len(children))
	for i, child := range children {
		entries[i] = object.TreeEntry{Name: []byte(child.name), Mode: child.mode, ID: child.id}
	}
	content := object.EncodeTree(entries)
	id := object.SHA1.HashObject(object.TypeTree, content)
	return &node{name: name, mode: object.ModeTree, id: id, content: content, children: children}
}

// findChild returns the index of the child called name, or the index at which to insert it.
func findChild(children []*node, name string) (index int, found bool) {
	return slices.BinarySearchFunc(children, name, func(child *node, name string) int {
		return strings.Compare(child.name, name)
	})
}

// findFile returns the node at filePath, or nil.
func (n *node) findFile(filePath string) *node {
	for name := range strings.SplitSeq(filePath, "/") {
		n = n.getChild(name)
	}
	return n
}

// walk yields the path and node of everything below n, each directory before its children.
func (n *node) walk() iter.Seq2[string, *node] {
	return func(yield func(string, *node) bool) { n.walkFrom("", yield) }
}

func (n *node) walkFrom(directory string, yield func(string, *node) bool) bool {
	for _, child := range n.children {
		childPath := path.Join(directory, child.name)
		if !yield(childPath, child) || !child.walkFrom(childPath, yield) {
			return false
		}
	}
	return true
}

// applyChanges returns the version of root, which may be nil, with changes applied.
// The paths of changes must be distinct.
func applyChanges(root *node, changes []fileChange, record changeRecorder) *node {
	slices.SortFunc(changes, func(a, b fileChange) int { return strings.Compare(a.path, b.path) })
	return updateNode(root, "", 0, changes, record)
}

// updateNode applies changes, whose paths all have the node's path as their first prefixLength bytes.
// It returns nil for a deleted file or an empty directory.
func updateNode(previous *node, name string, prefixLength int, changes []fileChange, record changeRecorder) *node {
	var current *node
	if prefixLength > len(changes[0].path) {
		if changes[0].content != nil {
			current = newFile(name, changes[0].content)
		}
	} else {
		var children []*node
		if previous != nil {
			children = slices.Clone(previous.children)
		}
		if children = updateChildren(children, prefixLength, changes, record); len(children) > 0 {
			current = newDirectory(name, children)
		}
	}
	record(previous, current)
	return current
}

func updateChildren(children []*node, prefixLength int, changes []fileChange, record changeRecorder) []*node {
	for len(changes) > 0 {
		name, _, _ := strings.Cut(changes[0].path[prefixLength:], "/")
		count := 1
		for count < len(changes) && strings.HasPrefix(changes[count].path[prefixLength:], name+"/") {
			count++
		}
		index, found := findChild(children, name)
		if !found {
			children = slices.Insert(children, index, nil)
		}
		children[index] = updateNode(children[index], name, prefixLength+len(name)+1, changes[:count], record)
		if children[index] == nil {
			children = slices.Delete(children, index, index+1)
		}
		changes = changes[count:]
	}
	return children
}

// getID returns the zero ID if n is nil.
func (n *node) getID() object.ID {
	if n == nil {
		return object.ID{}
	}
	return n.id
}

func (n *node) getChildren() []*node {
	if n == nil {
		return nil
	}
	return n.children
}

// getChild returns nil if n is nil or has no child called name.
func (n *node) getChild(name string) *node {
	if index, found := findChild(n.getChildren(), name); found {
		return n.children[index]
	}
	return nil
}

// listChildNames returns the distinct names in directories, any of which may be nil.
func listChildNames(directories ...*node) (names []string) {
	for _, directory := range directories {
		for _, child := range directory.getChildren() {
			names = append(names, child.name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}
