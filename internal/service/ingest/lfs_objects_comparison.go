package ingest

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/veltrane/packlog/internal/git/gitattributes"
	"github.com/veltrane/packlog/internal/git/lfspointer"
	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// CommitObjects reads the objects of commits that need not be stored.
type CommitObjects struct {
	// Format differs from that of Stored in the first push after a Git LFS upload.
	Format     object.Format
	Stored     *odb.View
	IsUnstored func(object.ID) bool
	// ReadObject reads an unstored or a stored commit or tree.
	ReadObject readObjectFunc
	// ReadUnstoredBlob may return nil for a blob above maxConfigSize.
	ReadUnstoredBlob func(context.Context, object.ID) ([]byte, error)
}

// visitBlobs visits those of the blobs ids that have at most maxSize bytes.
func (o CommitObjects) visitBlobs(ctx context.Context, ids []object.ID, maxSize int64, visit func(id object.ID, content []byte)) error {
	var stored []object.ID
	for _, id := range ids {
		if !o.IsUnstored(id) {
			stored = append(stored, id)
		} else if content, err := o.ReadUnstoredBlob(ctx, id); err != nil {
			return err
		} else if int64(len(content)) <= maxSize {
			visit(id, content)
		}
	}
	for batch := range slices.Chunk(stored, maxLookupBatchSize) {
		infos, err := o.Stored.Lookup(ctx, batch)
		var selected []object.ID
		for index, info := range infos {
			if info.Size <= maxSize {
				selected = append(selected, batch[index])
			}
		}
		if err == nil {
			err = o.Stored.VisitObjects(ctx, selected, object.TypeBlob, func(index int, content []byte) error {
				visit(selected[index], content)
				return nil
			})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (o CommitObjects) readConfigBlob(ctx context.Context, id object.ID) (content []byte, _ error) {
	err := o.visitBlobs(ctx, []object.ID{id}, maxConfigSize, func(_ object.ID, blob []byte) { content = bytes.Clone(blob) })
	return content, err
}

// mayUseLFS reports whether one of the .gitattributes blobs ids may set filter=lfs. The removal of a .lfsconfig concerns the rules of unchanged directories too.
func (o CommitObjects) mayUseLFS(ctx context.Context, ids []object.ID, hasLFSConfig bool) (hasFilter bool, _ error) {
	if hasLFSConfig {
		return true, nil
	}
	err := o.visitBlobs(ctx, ids, maxConfigSize, func(_ object.ID, content []byte) {
		hasFilter = hasFilter || bytes.Contains(content, []byte("filter=lfs"))
	})
	return hasFilter && err == nil, err
}

// filterComparison finds the files that one commit has under filter=lfs, and another has not. Beyond the limits of a
// pointerSearch it finds no pointer, since the blobs are stored already.
type filterComparison struct {
	CommitObjects
	attributeParser
	readBytes int64
	isListed  map[attributedPair]bool
	pending   []attributedPair
	// basisSlot is MergedCommit.BasisSlot.
	basisSlot uint64
}

// attributedPair is two versions of one directory. A zero ID is the empty tree.
type attributedPair struct{ old, new attributedDirectory }

func newFilterComparison(objects CommitObjects) *filterComparison {
	return &filterComparison{CommitObjects: objects, attributeParser: newAttributeParser(objects.readConfigBlob)}
}

// findMissingPointers returns the pointers whose objects state lacks, and that one of tips has at a
// filtered path at which base has not. base may be zero.
func (c *filterComparison) findMissingPointers(ctx context.Context, state *repostate.State, base object.ID, tips []object.ID) (MissingPointers, error) {
	paths, pointers := map[object.ID]string{}, MissingPointers{}
	err := c.compareCommits(ctx, base, tips, func(id object.ID) bool { return paths[id] == "" }, func(id object.ID, path string) error {
		paths[id] = path
		return c.chargeSearchMemory(len(path))
	})
	if err == nil {
		err = c.visitBlobs(ctx, slices.SortedFunc(maps.Keys(paths), object.ID.Compare), lfspointer.MaxSize, func(id object.ID, content []byte) {
			if pointer, isMissing := parseMissingPointer(state, content); isMissing || pointer.isAddedAfter(state, c.basisSlot) {
				pointer.isFiltered, pointer.path = true, paths[id]
				pointers[id] = pointer
			}
		})
	}
	if err != nil {
		return nil, ignoreSearchLimit(err)
	}
	return pointers, nil
}

// removeInheritedPointers removes from pointers those that one of commits has at any filtered path.
func (c *filterComparison) removeInheritedPointers(ctx context.Context, pointers MissingPointers, commits []object.ID) error {
	if len(pointers) == 0 {
		return nil
	}
	err := c.compareCommits(ctx, object.ID{}, commits, func(id object.ID) bool { return pointers[id].isFiltered }, func(id object.ID, _ string) error {
		delete(pointers, id)
		return nil
	})
	if err != nil {
		clear(pointers)
	}
	return ignoreSearchLimit(err)
}

// compareCommits calls visit for each file with isCandidate that one of tips has at a filtered path at which base has not.
func (c *filterComparison) compareCommits(ctx context.Context, base object.ID, tips []object.ID, isCandidate func(object.ID) bool, visit func(id object.ID, path string) error) error {
	c.attributeParser, c.isListed, c.pending = newAttributeParser(c.readConfigBlob), map[attributedPair]bool{}, nil
	oldRoot, err := c.readLocalRoot(ctx, base)
	for index := 0; index < len(tips) && err == nil; index++ {
		var newRoot object.ID
		if newRoot, err = c.readLocalRoot(ctx, tips[index]); err == nil {
			err = c.addPair(attributedPair{attributedDirectory{id: oldRoot}, attributedDirectory{id: newRoot}})
		}
	}
	for len(c.pending) > 0 && err == nil {
		level := c.pending
		c.pending, err = nil, c.prefetchLevel(ctx, level)
		for index := 0; index < len(level) && err == nil; index++ {
			err = c.compareDirectory(ctx, level[index], isCandidate, visit)
		}
	}
	return err
}

// readLocalRoot returns the tree of commit. It returns the zero ID if commit is zero, or if its Git LFS objects are on another server.
func (c *filterComparison) readLocalRoot(ctx context.Context, commit object.ID) (object.ID, error) {
	if commit.IsZero() {
		return object.ID{}, nil
	}
	root, hasURL, err := readRootAndServerURL(ctx, c.Format, c.readMetered, c.readConfigBlob, commit)
	if hasURL {
		return object.ID{}, err
	}
	return root, err
}

func (c *filterComparison) readMetered(ctx context.Context, id object.ID) (object.Type, []byte, error) {
	objectType, content, err := c.ReadObject(ctx, id)
	if c.readBytes += max(int64(len(content)), minReadCost); err == nil && c.readBytes > maxPointerSearchReadBytes {
		err = errPointerSearchTooLarge
	}
	return objectType, content, cmp.Or(err, ctx.Err())
}

func (c *filterComparison) addPair(pair attributedPair) error {
	if pair.new.id.IsZero() || pair.old == pair.new || c.isListed[pair] {
		return nil
	}
	c.isListed[pair], c.pending = true, append(c.pending, pair)
	return c.chargeSearchMemory(len(pair.new.prefix))
}

func (c *filterComparison) prefetchLevel(ctx context.Context, level []attributedPair) error {
	var ids []object.ID
	for _, pair := range level {
		ids = append(ids, pair.old.id, pair.new.id)
	}
	return c.Stored.Prefetch(ctx, slices.DeleteFunc(object.SortIDs(ids), func(id object.ID) bool { return id.IsZero() || c.IsUnstored(id) }))
}

// readDirectory returns the normalized tree of directory, and adds its .gitattributes to directory.rules.
func (c *filterComparison) readDirectory(ctx context.Context, directory *attributedDirectory) ([]byte, error) {
	if directory.id.IsZero() {
		return nil, nil
	}
	_, content, err := c.readMetered(ctx, directory.id)
	if err == nil {
		content, err = object.NormalizeTree(c.Format, content)
	}
	if err != nil {
		return nil, err
	}
	if entry := object.FindTreeEntry(c.Format, content, gitattributes.FileName); isBlobEntry(entry) {
		*directory, err = c.addAttributesFile(ctx, *directory, entry.ID)
	}
	return content, err
}

func (c *filterComparison) compareDirectory(ctx context.Context, pair attributedPair, isCandidate func(object.ID) bool, visit func(id object.ID, path string) error) error {
	oldTree, oldErr := c.readDirectory(ctx, &pair.old)
	newTree, newErr := c.readDirectory(ctx, &pair.new)
	err := cmp.Or(oldErr, newErr)
	if err != nil {
		return err
	}
	isChanged := map[string]bool{}
	compareEntries := func(oldEntry, newEntry object.TreeEntry) bool {
		path := pair.new.prefix + string(newEntry.Name)
		switch mode := newEntry.Mode.Canonicalize(); {
		case newEntry.ID.IsZero():
		case mode == object.ModeTree:
			err = c.addPair(attributedPair{attributedDirectory{oldEntry.ID, path + "/", pair.old.rules}, attributedDirectory{newEntry.ID, path + "/", pair.new.rules}})
		case mode.IsRegularFile() && isCandidate(newEntry.ID):
			var isFiltered, wasFiltered bool
			if isFiltered, err = c.evaluator.HasLFSFilter(ctx, pair.new.rules, path); isFiltered && oldEntry.ID == newEntry.ID && oldEntry.Mode.Canonicalize().IsRegularFile() {
				wasFiltered, err = c.evaluator.HasLFSFilter(ctx, pair.old.rules, path)
			}
			if err == nil && isFiltered && !wasFiltered {
				err = visit(newEntry.ID, path)
			}
		}
		return err == nil
	}
	scanErr := object.VisitTreeDifferences(c.Format, oldTree, newTree, func(oldEntry, newEntry object.TreeEntry) bool {
		if pair.old.rules != pair.new.rules {
			isChanged[string(newEntry.Name)] = true
		}
		return compareEntries(oldEntry, newEntry)
	})
	for scanner := object.NewTreeScanner(c.Format, newTree); pair.old.rules != pair.new.rules && err == nil && scanner.Scan(); {
		if !isChanged[string(scanner.Entry.Name)] {
			compareEntries(scanner.Entry, scanner.Entry)
		}
	}
	return cmp.Or(err, scanErr)
}
