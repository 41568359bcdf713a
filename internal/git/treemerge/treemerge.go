// Package treemerge merges two git trees against a base, as git's default strategy does with its default settings.
// See journal/three-way-merge.md and journal/merge-renames.md.
package treemerge

import (
	"context"
	"errors"
	"slices"

	"github.com/veltrane/packlog/internal/git/gitattributes"
	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/renames"
)

// ErrTooLarge reports a merge that would read more than a million directories.
var ErrTooLarge = errors.New("merge reads more than 1000000 directories")

// Objects reads the inputs of a merge and stores its outputs. It can read what it has added.
type Objects interface {
	renames.Objects
	ReadTree(ctx context.Context, id object.ID) ([]object.TreeEntry, error)
	ReadSize(ctx context.Context, id object.ID) (int64, error)
	// ReadBlob returns a blob, unless that has more than maxSize bytes.
	ReadBlob(ctx context.Context, id object.ID, maxSize int64) (content []byte, isWithinLimit bool, err error)
	AddObject(objectType object.Type, content []byte) object.ID
	// ChargeMemory accounts for what the merge holds until its end, besides the objects that it reads and adds.
	ChargeMemory(byteCount int64) error
}

// Input holds the trees of a merge.
type Input struct {
	Base, Ours, Theirs object.ID
	// Checkout is the tree whose .gitattributes files apply.
	Checkout object.ID
	// Depth is 0, except in a merge of merge bases, where it is that of the outer merge plus 1.
	// Such a merge records its conflicts in its tree, and fails only if it cannot tell how git would do that.
	Depth int
	// IgnoresRenames makes every change apply to its own path.
	IgnoresRenames bool
}

// Result is a merged tree, or the sorted paths that conflict.
type Result struct {
	Tree      object.ID
	Conflicts []string
	// IsTruncated means that Conflicts omits paths, after MaxPathBytes.
	IsTruncated bool
}

type merger struct {
	objects        Objects
	attributes     *gitattributes.Tree
	depth          int
	conflicts      pathList
	directoryCount int
}

// MergeTrees returns the tree with the changes of both sides. It reads the directories that both have
// changed. It reads the other changes of a side only if a rename by that side could affect the result.
func MergeTrees(ctx context.Context, objects Objects, input Input) (Result, error) {
	if tree, isTrivial := chooseChanged(input.Base, input.Ours, input.Theirs); isTrivial {
		return Result{Tree: tree}, nil
	}
	m := &merger{
		objects: objects, attributes: gitattributes.NewTree(attributeReader{objects}, input.Checkout), depth: input.Depth,
	}
	root := &directory{path: renames.NewRoot(), trees: versions{
		ourSide: {object.ModeTree, input.Ours}, theirSide: {object.ModeTree, input.Theirs},
		mergeBase: {object.ModeTree, input.Base},
	}}
	if err := m.loadDirectories(ctx, []*directory{root}); err != nil {
		return Result{}, err
	}
	if !input.IgnoresRenames {
		if err := m.followRenames(ctx, root); err != nil {
			return Result{}, err
		}
	}
	switch merged, err := m.mergeDirectory(ctx, root); {
	case err != nil || len(m.conflicts.paths) > 0:
		slices.Sort(m.conflicts.paths)
		return Result{Conflicts: slices.Compact(m.conflicts.paths), IsTruncated: m.conflicts.isTruncated}, err
	case merged.isAbsent():
		return Result{Tree: objects.AddObject(object.TypeTree, nil)}, nil
	default:
		return Result{Tree: merged.id}, nil
	}
}

// addConflict reports a conflict that a merge of merge bases tolerates.
func (m *merger) addConflict(entry *changedEntry) {
	if m.depth == 0 {
		m.conflicts.addPath(entry.getPath)
	}
}

func (m *merger) mergeDirectory(ctx context.Context, current *directory) (version, error) {
	chosen, isTrivial := chooseChanged(current.trees[mergeBase], current.trees[ourSide], current.trees[theirSide])
	if isTrivial && !current.hasRename {
		return chosen, nil
	}
	entries := current.unchangedEntries
	for _, entry := range current.changedEntries {
		var err error
		if entries, err = m.appendMergedEntry(ctx, entries, entry); err != nil {
			return version{}, err
		}
	}
	for _, entry := range entries {
		if entry.ID.IsZero() { // No new tree may have a submodule whose ID is zero.
			m.addConflict(&changedEntry{parent: current, name: string(entry.Name)})
		}
	}
	if len(entries) == 0 {
		return version{}, nil
	}
	return version{object.ModeTree, m.objects.AddObject(object.TypeTree, object.EncodeTree(entries))}, nil
}

// appendMergedEntry merges the files and the directories under one name separately. At most one may remain.
func (m *merger) appendMergedEntry(
	ctx context.Context, entries []object.TreeEntry, entry *changedEntry,
) (_ []object.TreeEntry, err error) {
	var tree version
	if entry.subdirectory != nil {
		if tree, err = m.mergeDirectory(ctx, entry.subdirectory); err != nil {
			return nil, err
		}
	}
	if !tree.isAbsent() {
		entries = append(entries, object.TreeEntry{Name: []byte(entry.name), Mode: tree.mode, ID: tree.id})
	}
	file, err := m.mergeFile(ctx, entry)
	if err != nil || file.isAbsent() {
		return entries, err
	}
	fileName := entry.name
	if !tree.isAbsent() {
		m.addConflict(entry)
		fileSide := ourSide
		if entry.subdirectory.trees[ourSide].isDirectory() {
			fileSide = theirSide
		}
		fileName += "~" + virtualBranchNames[fileSide]
	}
	return append(entries, object.TreeEntry{Name: []byte(fileName), Mode: file.mode, ID: file.id}), nil
}
