package commitbuilder

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/veltrane/packlog/internal/git/object"
)

// Git cannot check out a longer path or name. The values are PATH_MAX, less the terminator, and NAME_MAX.
const (
	maxPathLength = 4095
	maxNameLength = 255
)

// edit is a node of the trie of changed paths.
type edit struct {
	path string
	// change is nil for a directory that only has changes below it. A node has
	// both a change and children if a file replaces a directory, or the reverse.
	change   *Change
	children map[string]*edit
	// entries holds the directory's entries in the base tree, by name.
	entries map[string]object.TreeEntry
	// isDeleted means that a change deletes the path or a parent. Only a deletion below it still refers to entries.
	isDeleted bool
	// writtenMode is the mode of the file that change has written, or zero.
	writtenMode object.Mode
}

func newChangeError(path, problem string) error {
	return fmt.Errorf("%w: path %.200q %s", ErrInvalidChange, path, problem)
}

// planEdits arranges changes as a trie, so their order does not matter.
func planEdits(changes []Change, allowance *memoryAllowance) (*edit, error) {
	root := &edit{}
	for index := range changes {
		change := &changes[index]
		path := change.Path
		if path == "" || len(path) > maxPathLength {
			return nil, newChangeError(path, fmt.Sprintf("must have 1 to %d bytes", maxPathLength))
		}
		node, end := root, -1
		for name := range strings.SplitSeq(path, "/") {
			end += len(name) + 1
			if node.children[name] == nil {
				if err := allowance.chargeMemory(memoryPerEdit); err != nil {
					return nil, err
				}
			}
			node = node.getOrAddChild(name, path[:end])
		}
		if node.change != nil {
			return nil, newChangeError(path, "has more than one change")
		}
		node.change = change
	}
	return root, nil
}

func (e *edit) getOrAddChild(name, path string) *edit {
	if e.children == nil {
		e.children = map[string]*edit{}
	}
	if e.children[name] == nil {
		e.children[name] = &edit{path: path}
	}
	return e.children[name]
}

// loadDirectories fills the entries of root and its descendants, one level per batch of reads.
func (s *Stage) loadDirectories(ctx context.Context, root *edit, baseTree object.ID, allowance *memoryAllowance) error {
	if baseTree.IsZero() {
		return nil
	}
	for level := map[*edit]object.ID{root: baseTree}; len(level) > 0; {
		if err := s.prefetchDirectories(ctx, slices.Collect(maps.Values(level)), allowance); err != nil {
			return err
		}
		nextLevel := map[*edit]object.ID{}
		for directory, tree := range level {
			if err := s.loadDirectory(ctx, directory, tree); err != nil {
				return err
			}
			for name, child := range directory.children {
				child.isDeleted = directory.isDeleted || child.change != nil && child.change.IsDelete
				if entry := directory.entries[name]; isDirectory(entry) && (!child.isDeleted || len(child.children) > 0) {
					nextLevel[child] = entry.ID
				}
			}
		}
		level = nextLevel
	}
	return nil
}

func (s *Stage) loadDirectory(ctx context.Context, directory *edit, tree object.ID) error {
	entries, err := s.ReadTree(ctx, tree)
	directory.entries = make(map[string]object.TreeEntry, len(entries))
	for _, entry := range entries {
		directory.entries[string(entry.Name)] = entry
	}
	return err
}

func (s *Stage) writeRootTree(ctx context.Context, root *edit) (object.ID, error) {
	entries, err := s.applyEdits(ctx, root)
	return s.AddObject(object.TypeTree, object.EncodeTree(entries)), err
}

// applyEdits returns the new entries of directory, in any order.
func (s *Stage) applyEdits(ctx context.Context, directory *edit) ([]object.TreeEntry, error) {
	var entries []object.TreeEntry
	for name, entry := range directory.entries {
		if directory.isDeleted || directory.children[name] != nil {
			continue
		}
		if entry.ID.IsZero() || object.ValidateEntryName(entry.Name, entry.Mode) != nil { // An import may have brought it in.
			return nil, newChangeError(strings.TrimPrefix(directory.path+"/"+name, "/"), "cannot be checked out; delete it in the same commit")
		}
		entries = append(entries, entry)
	}
	for _, name := range slices.Sorted(maps.Keys(directory.children)) {
		entry, err := s.applyEdit(ctx, directory.children[name], directory.entries[name])
		if err != nil {
			return nil, err
		}
		if entry.Name = []byte(name); !entry.ID.IsZero() {
			s.addReplacement(entry.ID, directory.entries[name])
			if err := object.ValidateEntryName(entry.Name, entry.Mode); err != nil {
				return nil, fmt.Errorf("%w: %w", ErrInvalidChange, err)
			}
			if len(name) > maxNameLength && directory.entries[name].Name == nil {
				return nil, newChangeError(directory.children[name].path, fmt.Sprintf("ends in a name of more than %d bytes", maxNameLength))
			}
			entries = append(entries, entry)
		}
	}
	return entries, nil
}

// applyEdit returns what replaces existing. A zero ID means that the path is absent.
func (s *Stage) applyEdit(ctx context.Context, node *edit, existing object.TreeEntry) (object.TreeEntry, error) {
	change := node.change
	if node.isDeleted && (change == nil || !change.IsDelete) {
		existing = object.TreeEntry{}
	}
	exists := existing.Name != nil
	switch {
	case change == nil && exists && !isDirectory(existing):
		return existing, newChangeError(node.path, "is not a directory; delete it in the same commit")
	case change != nil && change.IsDelete && !exists:
		return existing, newChangeError(node.path, "does not exist")
	case change != nil && !change.IsDelete:
		return s.writeFile(ctx, node, existing)
	}
	entries, err := s.applyEdits(ctx, node)
	if err != nil || len(entries) == 0 { // Git stores no empty directory.
		return object.TreeEntry{}, err
	}
	return object.TreeEntry{Mode: object.ModeTree, ID: s.AddObject(object.TypeTree, object.EncodeTree(entries))}, nil
}

func (s *Stage) writeFile(ctx context.Context, node *edit, existing object.TreeEntry) (object.TreeEntry, error) {
	remaining, err := s.applyEdits(ctx, node)
	if err != nil {
		return existing, err
	}
	if len(remaining) > 0 {
		return existing, newChangeError(node.path, "is a directory; delete every file in it in the same commit")
	}
	if existing.Mode == object.ModeSymlink && node.change.Mode == 0 {
		return existing, newChangeError(node.path, "is a symbolic link; set mode to 120000 to change its target, or to 100644 to replace it by a file")
	}
	movesSubmodule := existing.Mode == object.ModeSubmodule && !node.change.ID.IsZero()
	if existing.Mode.GetType() != object.TypeBlob && !movesSubmodule {
		existing.Mode = object.ModeFile
	}
	entry := object.TreeEntry{Mode: cmp.Or(node.change.Mode, existing.Mode), ID: node.change.ID}
	if entry.ID.IsZero() {
		if entry.Mode == object.ModeSubmodule {
			return existing, newChangeError(node.path, "is a submodule, which needs a commit ID instead of content")
		}
		entry.ID, err = s.addFile(ctx, node.change)
	}
	if node.writtenMode = entry.Mode; err == nil && entry.Mode == object.ModeSymlink {
		err = s.checkLinkTarget(ctx, node.path, entry.ID)
	}
	return entry, err
}

func isDirectory(entry object.TreeEntry) bool { return entry.Mode.GetType() == object.TypeTree }
