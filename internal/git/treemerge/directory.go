package treemerge

import (
	"context"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/renames"
)

const (
	// maxDirectoryCount bounds the work on trees that repeat one subtree exponentially often.
	maxDirectoryCount = 1_000_000
	// prefetchBatchSize is the number of directories that load in parallel.
	prefetchBatchSize = 64
	// memoryPerChangedEntry covers a changedEntry, and its directory or its share of the detection of renames.
	memoryPerChangedEntry = 640
)

// directory is a path at which an input has a directory, and at which the inputs differ.
type directory struct {
	parent *directory
	path   *renames.Directory
	trees  versions
	// isDeferred marks the top of a subtree that only one side changed. It is loaded only to search for renames.
	isDeferred bool
	// isInDeferredSubtree is set in and below such a directory.
	isInDeferredSubtree bool
	// mayMoveAddition is set in and below a directory that one side removed, and to which the other added a file.
	mayMoveAddition bool
	// hasRename means that a rename has changed an entry in or below the directory.
	hasRename bool

	unchangedEntries []object.TreeEntry
	// changedEntries is in the order of git's traversal.
	changedEntries []*changedEntry
}

// changedEntry is a name under which the inputs differ.
type changedEntry struct {
	parent *directory
	name   string
	files  versions
	// subdirectory is nil if no input has a directory here.
	subdirectory *directory
	// hasMovedBase means that the base of files comes from the source of a rename.
	hasMovedBase bool
	// origins, which only a rename sets, holds the entry from which the version of each side comes.
	origins [sideCount]*changedEntry
	// isMergedAgain means that the merged content is the input of another merge of contents.
	isMergedAgain bool
}

func (e *changedEntry) getPath() string { return e.parent.path.JoinPath(e.name) }

// loadDirectories reads level, and breadth first all directories below it that are not deferred.
func (m *merger) loadDirectories(ctx context.Context, level []*directory) error {
	for len(level) > 0 {
		if m.directoryCount += len(level); m.directoryCount > maxDirectoryCount {
			return ErrTooLarge
		}
		var nextLevel []*directory
		for batch := range slices.Chunk(level, prefetchBatchSize) {
			if err := m.prefetchTrees(ctx, batch); err != nil {
				return err
			}
			for _, current := range batch {
				if err := m.readEntries(ctx, current); err != nil {
					return err
				}
				nextLevel = append(nextLevel, current.classifySubdirectories()...)
			}
		}
		level = nextLevel
	}
	return nil
}

func (m *merger) prefetchTrees(ctx context.Context, directories []*directory) error {
	if len(directories) == 1 {
		return ctx.Err()
	}
	var ids []object.ID
	for _, current := range directories {
		for _, tree := range current.trees {
			if !tree.isAbsent() {
				ids = append(ids, tree.id)
			}
		}
	}
	if err := m.objects.PrefetchObjects(ctx, ids); err != nil {
		return err
	}
	return ctx.Err()
}

func (m *merger) readEntries(ctx context.Context, current *directory) (err error) {
	var trees [inputCount][]object.TreeEntry
	for input, tree := range current.trees {
		if !tree.isAbsent() {
			if trees[input], err = m.objects.ReadTree(ctx, tree.id); err != nil {
				return err
			}
		}
	}
	current.unchangedEntries = joinTrees(trees, current.addChangedEntry)
	return m.objects.ChargeMemory(memoryPerChangedEntry * int64(len(current.changedEntries)))
}

func (d *directory) addChangedEntry(name string, inputs versions) {
	trees, files := inputs.splitByType()
	entry := &changedEntry{parent: d, name: name, files: files}
	if trees != (versions{}) {
		isOneSided := !inputs.isChangedBy(ourSide) || !inputs.isChangedBy(theirSide)
		entry.subdirectory = &directory{parent: d, path: d.path.NewChild(name), trees: trees, isDeferred: isOneSided}
	}
	d.changedEntries = append(d.changedEntries, entry)
}

// classifySubdirectories completes the subdirectories of the loaded directory d, and returns those to load next.
func (d *directory) classifySubdirectories() (required []*directory) {
	d.mayMoveAddition = d.mayMoveAddition || d.hasOrphanedAddition(ourSide) || d.hasOrphanedAddition(theirSide)
	for _, entry := range d.changedEntries {
		child := entry.subdirectory
		if child == nil {
			continue
		}
		child.mayMoveAddition = d.mayMoveAddition
		child.isDeferred = child.isDeferred && !d.mayMoveAddition && !d.isInDeferredSubtree
		child.isInDeferredSubtree = child.isDeferred || d.isInDeferredSubtree
		if !child.isDeferred {
			required = append(required, child)
		}
	}
	return required
}

// hasOrphanedAddition reports whether side has removed d, and the other side has added a file directly to it.
func (d *directory) hasOrphanedAddition(side int) bool {
	return d.trees.isDeletedBy(side) &&
		slices.ContainsFunc(d.changedEntries, func(entry *changedEntry) bool { return entry.files.isAddedBy(getOtherSide(side)) })
}

func (d *directory) markRename() {
	for current := d; current != nil && !current.hasRename; current = current.parent {
		current.hasRename = true
	}
}
