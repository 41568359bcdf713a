package reach

import (
	"cmp"
	"context"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
	"github.com/veltrane/packlog/internal/repository/odb/packlist"
	"github.com/veltrane/packlog/internal/repository/odb/packreader"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
)

// AddHistory adds the objects that are reachable from tips, which may be of any type.
func (s *Set) AddHistory(ctx context.Context, tips []object.ID) error {
	walk := s.newWalk(nil)
	commits, trees, err := walk.peelTips(ctx, tips)
	if err == nil {
		err = walk.walkNewestFirst(ctx, commits.locations)
	}
	if err == nil {
		err = walk.addImportedTrees(ctx)
	}
	if err == nil {
		err = walk.walkLevels(ctx, trees, walk.visitTree)
	}
	return walk.finish(ctx, err)
}

// AddTrees adds the trees in roots and everything below them that is not in
// exclude, which may be nil. It does not walk past a tree in exclude.
func (s *Set) AddTrees(ctx context.Context, roots []object.ID, exclude *Set) error {
	walk := s.newWalk(exclude)
	return walk.finish(ctx, walk.walkLevels(ctx, objectList{ids: roots}, walk.visitTree))
}

// AddChanges adds each of commits, and the objects of its tree that no parent
// has at the same path.
func (s *Set) AddChanges(ctx context.Context, commits []object.ID) error {
	locations, err := s.reader.Commits.RequireAll(ctx, commits)
	if err != nil {
		return err
	}
	walk := s.newWalk(nil)
	return walk.finish(ctx, walk.walkLevels(ctx, objectList{locations: locations},
		func(access *blockcache.Access, at packlist.Location) error {
			return walk.visitCommit(access, at, &objectList{})
		}))
}

// peelTips adds the tags and blobs among tips, and returns the commits and trees that remain.
func (w *walk) peelTips(ctx context.Context, tips []object.ID) (commits, trees objectList, err error) {
	for len(tips) > 0 {
		level, err := w.reader.Locator.RequireAll(ctx, tips)
		if err != nil {
			return commits, trees, err
		}
		slices.Sort(level)
		tips = nil
		var row storedpack.Row
		err = w.reader.Blocks.RunBatch(ctx, len(level), func(access *blockcache.Access, index int) error {
			at := level[index]
			switch err := w.reader.ReadRow(access, at, &row); {
			case err != nil:
				return err
			case row.Type == object.TypeCommit:
				commits.locations = append(commits.locations, at)
			case row.Type == object.TypeTree:
				trees.locations = append(trees.locations, at)
			case row.Type == object.TypeTag:
				target, err := readTagTarget(w.reader, access, at)
				if err != nil {
					return err
				}
				tips = append(tips, target)
				fallthrough
			default:
				w.leaves.locations = append(w.leaves.locations, at)
			}
			return nil
		})
		if err != nil {
			return commits, trees, err
		}
	}
	return commits, trees, nil
}

func readTagTarget(reader *packreader.Reader, access *blockcache.Access, at packlist.Location) (object.ID, error) {
	content, err := reader.Contents.Read(access, at)
	if err != nil {
		return object.ID{}, err
	}
	tag, err := object.ParseTag(reader.Packs.Format, content)
	return tag.Target, err
}

// addBitmap adds everything that is reachable from an object if it has a bitmap that lies within its pack.
func (w *walk) addBitmap(access *blockcache.Access, at packlist.Location) (isFound bool, err error) {
	return w.addPartialBitmap(access, at, nil)
}

// addPartialBitmap is addBitmap for any bitmap, unless externals is nil. It adds the members in other packs to externals.
func (w *walk) addPartialBitmap(access *blockcache.Access, at packlist.Location, externals *[]bitmapExternals) (isFound bool, err error) {
	stored, position, err := w.reader.OpenLocation(at)
	if err != nil {
		return false, err
	}
	bitmap, err := stored.ReadBitmap(access, position)
	if bitmap == nil {
		return false, err
	}
	if bitmap.Maximum() >= stored.ObjectCount {
		if externals == nil {
			return false, nil
		}
		references := bitmap.Clone()
		references.RemoveRange(0, uint64(stored.ObjectCount))
		bitmap.AndNot(references)
		*externals = append(*externals, bitmapExternals{commit: at, stored: stored, references: references})
	}
	if start := at - position; start > 0 {
		bitmap = roaring.AddOffset(bitmap, start)
		w.visited.Or(bitmap)
		w.copies.Or(bitmap)
		return true, nil
	}
	w.visited.Or(bitmap)
	w.addMembers(bitmap)
	return true, nil
}

func (w *walk) visitTree(access *blockcache.Access, at packlist.Location) error {
	if isFound, err := w.addBitmap(access, at); isFound || err != nil {
		return err
	}
	return w.visitTreeEntries(access, at)
}

// visitTreeEntries adds a tree's blobs to the walk, and its subtrees to the next level.
func (w *walk) visitTreeEntries(access *blockcache.Access, at packlist.Location) error {
	content, err := w.reader.Contents.ReadTyped(access, at, object.TypeTree)
	if err != nil {
		return err
	}
	scanner := object.NewTreeScanner(w.reader.Packs.Format, content)
	for scanner.Scan() {
		w.addEntry(&scanner.Entry)
	}
	return scanner.Err()
}

func (w *walk) addEntry(entry *object.TreeEntry) {
	if entryType := entry.Mode.GetType(); entryType == object.TypeTree {
		w.next.addIDs(entry.ID)
	} else if entryType == object.TypeBlob {
		w.leaves.addIDs(entry.ID)
	}
}

// walkHistory follows all branches until they leave their packs, and then locates their parents together.
func (w *walk) walkHistory(ctx context.Context, commits []packlist.Location) error {
	for len(commits) > 0 {
		var parents objectList
		var externals []bitmapExternals
		err := w.walkLevels(ctx, objectList{locations: commits}, func(access *blockcache.Access, at packlist.Location) error {
			if isFound, err := w.addPartialBitmap(access, at, &externals); isFound || err != nil {
				return err
			}
			err := w.visitCommit(access, at, &parents)
			w.next.locations, parents.locations = append(w.next.locations, parents.locations...), parents.locations[:0]
			return err
		})
		if err == nil {
			err = w.addExternals(ctx, externals, &parents)
		}
		if err == nil {
			commits, err = w.locateAncestors(ctx, parents.ids)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// locateAncestors returns the unvisited ones of commits, and first-parent ancestors of theirs.
func (w *walk) locateAncestors(ctx context.Context, commits []object.ID) ([]packlist.Location, error) {
	starts, err := w.reader.Commits.RequireAll(ctx, commits)
	if starts = slices.DeleteFunc(starts, w.visited.Contains); err != nil || len(starts) == 0 {
		return nil, err
	}
	chains, err := w.reader.Commits.ListFirstParents(ctx, starts, packreader.ChainLimits{
		MaxAncestorCount: packreader.MaxPendingIDs / len(starts), Excluded: w.visited.Clone(), EndsAtGeneration: true,
	})
	return slices.Concat(chains...), err
}

// visitCommit adds a commit's changes to the walk, and its parents to parents.
func (w *walk) visitCommit(access *blockcache.Access, at packlist.Location, parents *objectList) error {
	stored, position, err := w.reader.OpenLocation(at)
	if err != nil {
		return err
	}
	isFound, err := stored.ReadCommit(access, position, &w.record)
	if err != nil {
		return err
	}
	if isFound && w.record.HasChanges {
		return cmp.Or(w.addReferences(access, parents, stored, w.record.Parents), w.addReferences(access, &w.leaves, stored, w.record.Changes))
	}
	commit, err := w.reader.Commits.Read(access, at)
	if err != nil {
		return err
	}
	if !isFound {
		parents.addIDs(commit.Parents...)
	} else if err := w.addReferences(access, parents, stored, w.record.Parents); err != nil {
		return err
	}
	if changes, isCached := packreader.GetDerived[[]object.ID](w.reader.Derived, packreader.NewDerivedKey(w.reader.Packs, at, changesVariant{})); isCached {
		w.leaves.addIDs(changes...)
	} else {
		w.uncompared, w.uncomparedTrees = append(w.uncompared, at), append(w.uncomparedTrees, commit.Tree)
	}
	return nil
}
