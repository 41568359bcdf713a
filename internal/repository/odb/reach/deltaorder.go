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

// minDeltaOrderCommits is the number of commits without a change list from which
// a walk reads their trees in delta order: see journal/ten-times-inputs.md.
const minDeltaOrderCommits = 1024

// closureVariant keys the last commitClosure that was computed for a pack, at its first location.
type closureVariant struct{}

// commitClosure is some commits of the first pack, and all of their trees and blobs.
type commitClosure struct{ commits, objects *roaring.Bitmap }

// addImportedTrees adds the trees and blobs of the first pack's commits in
// w.uncompared, if they are many, and removes those commits from w.uncompared.
// The delta chains of an imported pack do not follow its history, so comparing
// each commit with its parents would apply the same deltas many times.
func (w *walk) addImportedTrees(ctx context.Context) error {
	if len(w.uncompared) < minDeltaOrderCommits {
		return nil
	}
	packEnd, key := w.reader.Packs.GetStart(1), packreader.NewDerivedKey(w.reader.Packs, 0, closureVariant{})
	commits := packlist.NewBitmap(w.uncompared)
	commits.RemoveRange(uint64(packEnd), uint64(packlist.NoLocation))
	if commits.GetCardinality() < minDeltaOrderCommits {
		return nil
	}
	closure, isCached := packreader.GetDerived[commitClosure](w.reader.Derived, key)
	if !isCached || !closure.isUsableFor(commits) {
		var roots []object.ID
		for index, at := range w.uncompared {
			if at < packEnd {
				roots = append(roots, w.uncomparedTrees[index])
			}
		}
		objects, err := w.findClosure(ctx, roots)
		if err != nil {
			return err
		}
		closure = commitClosure{commits, objects}
		if objects.Maximum() < packEnd { // The locations of other packs change with the state.
			w.reader.Derived.Set(key, closure, int(commits.GetSizeInBytes()+objects.GetSizeInBytes()))
		}
	}
	w.set.members.Or(closure.objects)
	w.uncompared, w.uncomparedTrees = slices.DeleteFunc(w.uncompared, closure.commits.Contains), nil
	return nil
}

// isUsableFor reports whether c covers only members of commits, and nearly all of them.
func (c commitClosure) isUsableFor(commits *roaring.Bitmap) bool {
	sharedCount := c.commits.AndCardinality(commits)
	return sharedCount == c.commits.GetCardinality() && commits.GetCardinality()-sharedCount < minDeltaOrderCommits
}

// findClosure returns the trees roots and everything below them. It visits each
// directory level in delta order, so that a tree's base is still in the content cache.
func (w *walk) findClosure(ctx context.Context, roots []object.ID) (*roaring.Bitmap, error) {
	set := &Set{view: w.set.view, reader: w.reader, members: roaring.New()}
	ranks, err := rankInDeltaOrder(ctx, w.reader)
	if err != nil {
		return nil, err
	}
	trees := set.newWalk(nil)
	trees.compareVisits = ranks.compareLocations
	var previous []byte
	err = trees.walkLevels(ctx, objectList{ids: roots}, func(access *blockcache.Access, at packlist.Location) error {
		content, err := w.reader.Contents.ReadTyped(access, at, object.TypeTree)
		if err != nil {
			return err
		}
		// The entries that the previous tree has too are already in the walk.
		err = object.VisitChangedEntries(w.reader.Packs.Format, content, previous, func(entry object.TreeEntry, _ bool) error {
			trees.addEntry(&entry)
			return nil
		})
		previous = content
		return err
	})
	return set.members, trees.finish(ctx, err)
}

// deltaRanks has, for each tree of the first pack, its index in a preorder traversal of the delta forest.
type deltaRanks []uint32

func rankInDeltaOrder(ctx context.Context, reader *packreader.Reader) (deltaRanks, error) {
	objectCount := reader.Packs.GetStart(1)
	firstPack := roaring.New()
	firstPack.AddRange(0, uint64(objectCount))
	var stack []packlist.Location
	firstChild, nextSibling := slices.Repeat([]packlist.Location{packlist.NoLocation}, int(objectCount)), make([]packlist.Location, objectCount)
	err := reader.VisitRows(ctx, firstPack, func(at packlist.Location, row *storedpack.Row) error {
		switch {
		case row.Type != object.TypeTree:
		case row.Base >= objectCount:
			stack = append(stack, at)
		default:
			nextSibling[at], firstChild[row.Base] = firstChild[row.Base], at
		}
		return nil
	})
	ranks := make(deltaRanks, objectCount)
	for rank := uint32(0); len(stack) > 0; rank++ {
		at := stack[len(stack)-1]
		ranks[at], stack = rank, stack[:len(stack)-1]
		for child := firstChild[at]; child != packlist.NoLocation; child = nextSibling[child] {
			stack = append(stack, child)
		}
	}
	return ranks, err
}

// compareLocations orders the trees of other packs last, by location.
func (r deltaRanks) compareLocations(a, b packlist.Location) int {
	if int(max(a, b)) >= len(r) {
		return cmp.Compare(a, b)
	}
	return cmp.Compare(r[a], r[b])
}
