// Package treemerge merges two git trees against a base, as git's default strategy
// does. It does not follow renames: where one could change the result, it reports a conflict.
package treemerge

import (
	"context"
	"errors"
	"io"
	"maps"
	"path"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
)

// maxDirectoryCount bounds the work on trees that repeat one subtree exponentially often.
const maxDirectoryCount = 1_000_000

// ErrTooLarge reports a merge that would read more than a million directories.
var ErrTooLarge = errors.New("merge reads more than 1000000 directories")

// Objects reads the inputs of a merge and stores its outputs.
type Objects interface {
	// ReadTree returns the entries of a stored or added tree.
	ReadTree(ctx context.Context, id object.ID) ([]object.TreeEntry, error)
	// ReadBlob returns a stored or added blob, unless that has more than maxSize bytes.
	ReadBlob(ctx context.Context, id object.ID, maxSize int64) (content []byte, isWithinLimit bool, err error)
	// ReadSizes returns the size of each stored or added object of ids.
	ReadSizes(ctx context.Context, ids []object.ID) (map[object.ID]int64, error)
	// OpenBlob streams a stored or added blob of any size.
	OpenBlob(ctx context.Context, id object.ID) (io.ReadCloser, error)
	// PrefetchBlobs loads the stored blobs of ids in parallel.
	PrefetchBlobs(ctx context.Context, ids []object.ID) error
	AddObject(objectType object.Type, content []byte) object.ID
}

// Result is a merged tree, or the sorted paths that conflict.
type Result struct {
	Tree      object.ID
	Conflicts []string
	// IsTruncated means that Conflicts omits paths, after MaxPathBytes.
	IsTruncated bool
}

// version is one side's entry for a path. The zero value means that the path is absent.
type version struct {
	mode object.Mode
	id   object.ID
}

func (v version) isAbsent() bool    { return v.mode == 0 }
func (v version) isDirectory() bool { return v.mode == object.ModeTree }
func (v version) isFile() bool      { return !v.isAbsent() && !v.isDirectory() }

// split returns v as either a directory or a file.
func (v version) split() (directory, file version) {
	if v.isDirectory() {
		return v, version{}
	}
	return version{}, v
}

// versions holds the three sides of a path.
type versions struct{ base, ours, theirs version }

func (v versions) split() (directories, files versions) {
	directories.base, files.base = v.base.split()
	directories.ours, files.ours = v.ours.split()
	directories.theirs, files.theirs = v.theirs.split()
	return directories, files
}

// chooseChanged returns the value that differs from base. It fails if both differ from base and from each other.
func chooseChanged[T comparable](base, ours, theirs T) (chosen T, isClean bool) {
	if ours == base {
		return theirs, true
	}
	return ours, theirs == base || theirs == ours
}

type merger struct {
	objects        Objects
	conflicts      pathList
	renameHazards  renameHazards
	directoryCount int
}

// MergeTrees returns the tree with the changes from base to ours and from base to theirs.
func MergeTrees(ctx context.Context, objects Objects, base, ours, theirs object.ID) (Result, error) {
	if tree, isTrivial := chooseChanged(base, ours, theirs); isTrivial {
		return Result{Tree: tree}, nil
	}
	m := &merger{objects: objects}
	roots := versions{version{object.ModeTree, base}, version{object.ModeTree, ours}, version{object.ModeTree, theirs}}
	merged, err := m.mergeDirectory(ctx, "", roots)
	if err == nil {
		err = m.checkRenameHazards(ctx, roots)
	}
	switch {
	case err != nil || len(m.conflicts.paths) > 0:
		slices.Sort(m.conflicts.paths)
		return Result{Conflicts: slices.Compact(m.conflicts.paths), IsTruncated: m.conflicts.isTruncated}, err
	case merged.isAbsent():
		return Result{Tree: objects.AddObject(object.TypeTree, nil)}, nil
	default:
		return Result{Tree: merged.id}, nil
	}
}

// mergePath merges the files and the directories under one name separately. At most one may remain.
func (m *merger) mergePath(ctx context.Context, entryPath string, sides versions) (version, error) {
	directories, files := sides.split()
	directory, err := m.mergeDirectory(ctx, entryPath, directories)
	if err != nil {
		return version{}, err
	}
	file, err := m.mergeFile(ctx, entryPath, files)
	if directory.isAbsent() {
		return file, err
	}
	if !file.isAbsent() {
		m.conflicts.addPath(entryPath)
	}
	return directory, err
}

func (m *merger) mergeDirectory(ctx context.Context, directoryPath string, sides versions) (version, error) {
	// A directory that both sides changed equally is still searched, for the files that both deleted.
	if sides.ours == sides.base || sides.theirs == sides.base {
		chosen, _ := chooseChanged(sides.base, sides.ours, sides.theirs)
		return chosen, nil
	}
	children, err := m.readChildren(ctx, sides)
	if err != nil {
		return version{}, err
	}
	entries := make([]object.TreeEntry, 0, len(children))
	for _, name := range slices.Sorted(maps.Keys(children)) {
		child := children[name]
		merged := child.base
		if child.ours != child.base || child.theirs != child.base {
			if merged, err = m.mergePath(ctx, path.Join(directoryPath, name), child); err != nil {
				return version{}, err
			}
		}
		if !merged.isAbsent() {
			entries = append(entries, object.TreeEntry{Name: []byte(name), Mode: merged.mode, ID: merged.id})
			m.renameHazards.addIfDirectoryIsRemoved(directoryPath, name, sides)
			if merged.id.IsZero() && sides.ours != sides.theirs { // No new tree may have a submodule whose ID is zero.
				m.conflicts.addPath(path.Join(directoryPath, name))
			}
		}
	}
	switch {
	case sides.ours == sides.theirs:
		return sides.ours, nil
	case len(entries) == 0:
		return version{}, nil
	default:
		return version{object.ModeTree, m.objects.AddObject(object.TypeTree, object.EncodeTree(entries))}, nil
	}
}

// readChildren joins the entries of the directories in sides by name.
func (m *merger) readChildren(ctx context.Context, sides versions) (map[string]versions, error) {
	m.directoryCount++
	if m.directoryCount > maxDirectoryCount {
		return nil, ErrTooLarge
	}
	children := map[string]versions{}
	for sideIndex, directory := range []version{sides.base, sides.ours, sides.theirs} {
		if directory.isAbsent() {
			continue
		}
		entries, err := m.objects.ReadTree(ctx, directory.id)
		if err != nil {
			return nil, err
		}
		for _, entry := range entries {
			child := children[string(entry.Name)]
			*[...]*version{&child.base, &child.ours, &child.theirs}[sideIndex] = version{entry.Mode.Canonicalize(), entry.ID}
			children[string(entry.Name)] = child
		}
	}
	return children, ctx.Err()
}
