package reach

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
	"github.com/veltrane/packlog/internal/repository/odb/packlist"
	"github.com/veltrane/packlog/internal/repository/odb/packreader"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
)

// changesVariant keys the ChangeList.IDs of a commit.
type changesVariant struct{}

// objectList holds objects by the location of one of their copies where that is known, and otherwise by ID.
type objectList struct {
	locations []packlist.Location
	ids       []object.ID
}

// minCompactedLocations is about as many bytes as packreader.MaxPendingIDs IDs.
const minCompactedLocations = 8 * packreader.MaxPendingIDs

// growList returns values with capacity for addedCount more. Before it grows a list of minCompactedCount values, it
// removes their duplicates, so the capacity follows the number of distinct objects and not that of references to them.
func growList[T comparable](values []T, addedCount, minCompactedCount int, compare func(a, b T) int) []T {
	if addedCount <= cap(values)-len(values) {
		return values
	}
	if len(values) >= minCompactedCount {
		slices.SortFunc(values, compare)
		values = slices.Compact(values)
	}
	return slices.Grow(values, len(values)+2*addedCount) // append grows by only a quarter.
}

func (l *objectList) addIDs(ids ...object.ID) {
	l.ids = append(growList(l.ids, len(ids), packreader.MaxPendingIDs, object.ID.Compare), ids...)
}

// addReferences adds objects that the graph of stored names.
func (w *walk) addReferences(access *blockcache.Access, list *objectList, stored *storedpack.Pack, references []storedpack.Reference) error {
	list.locations = growList(list.locations, len(references), minCompactedLocations, cmp.Compare[packlist.Location])
	start := w.reader.Packs.GetStart(stored.File.Tag)
	for _, reference := range references {
		if reference < stored.ObjectCount {
			list.locations = append(list.locations, start+reference)
			continue
		}
		id, err := stored.ReadReference(access, reference)
		if err != nil {
			return err
		}
		list.addIDs(id)
	}
	return nil
}

// walk is one addition to a set. Its visits may be repeated, because adding an
// object twice has no effect.
type walk struct {
	set     *Set
	reader  *packreader.Reader
	exclude *roaring.Bitmap
	// visited is the objects that the current walkLevels need not visit.
	visited *roaring.Bitmap
	// next is the objects to visit in the next level.
	next objectList
	// leaves is the objects to add without a visit.
	leaves objectList
	// copies is the objects to add by their lowest locations when the walk ends.
	// Until then a walk follows the graph of a pack without any lookup.
	copies *roaring.Bitmap
	// uncompared is the commits whose change lists must be computed.
	uncompared []packlist.Location
	// uncomparedTrees has the tree of each commit of uncompared, until addImportedTrees has run.
	uncomparedTrees []object.ID
	record          storedpack.Commit
	// compareVisits orders the visits of each level.
	compareVisits func(a, b packlist.Location) int
}

func (s *Set) newWalk(exclude *Set) *walk {
	return &walk{set: s, reader: s.reader, exclude: s.getMembersOf(exclude), visited: roaring.New(), copies: roaring.New(), compareVisits: cmp.Compare[packlist.Location]}
}

// walkLevels visits breadth first, so that each level costs the round trips of one object.
func (w *walk) walkLevels(ctx context.Context, start objectList, visit func(*blockcache.Access, packlist.Location) error) error {
	w.next = start
	var level []packlist.Location
	visitIndex := func(access *blockcache.Access, index int) error { return visit(access, level[index]) }
	for len(w.next.locations)+len(w.next.ids) > 0 {
		var err error
		if level, err = w.takeNextLevel(ctx, level[:0]); err != nil {
			return err
		}
		if err := w.reader.Blocks.RunBatch(ctx, len(level), visitIndex); err != nil {
			return err
		}
		if len(w.leaves.ids)+len(w.leaves.locations) > packreader.MaxPendingIDs {
			if err := w.addLeaves(ctx); err != nil {
				return err
			}
		}
	}
	return nil
}

// takeNextLevel appends the unvisited objects of w.next to level, and adds them to the walk. The IDs
// wait until no location is left, so that all branches pass from pack to pack in the same lookups.
func (w *walk) takeNextLevel(ctx context.Context, level []packlist.Location) (_ []packlist.Location, err error) {
	candidates, isLowest := w.next.locations, len(w.next.locations) == 0
	if isLowest {
		if candidates, err = w.reader.Locator.RequireAll(ctx, w.next.ids); err != nil {
			return nil, err
		}
		w.next.ids = nil
	}
	for _, at := range candidates {
		if !w.exclude.Contains(at) && w.visited.CheckedAdd(at) {
			level = append(level, at)
		}
	}
	if w.next.locations = candidates[:0]; isLowest {
		w.set.members.AddMany(level)
	} else {
		w.leaves.locations = append(w.leaves.locations, level...)
	}
	slices.SortFunc(level, w.compareVisits)
	return level, nil
}

func (w *walk) addLeaves(ctx context.Context) error {
	located, err := w.reader.Locator.RequireAll(ctx, w.leaves.ids)
	w.addMembers(packlist.NewBitmap(located))
	w.copies.Or(packlist.NewBitmap(w.leaves.locations))
	w.leaves = objectList{locations: w.leaves.locations[:0], ids: w.leaves.ids[:0]}
	return err
}

// addMembers adds lowest locations, and consumes added.
func (w *walk) addMembers(added *roaring.Bitmap) {
	added.AndNot(w.exclude)
	w.set.members.Or(added)
}

// finish adds the leaves and the outstanding change lists, unless the walk failed with walkErr.
func (w *walk) finish(ctx context.Context, walkErr error) error {
	if err := cmp.Or(w.set.err, walkErr); err != nil {
		return err
	}
	slices.Sort(w.uncompared)
	for commits := range slices.Chunk(w.uncompared, commitsPerComparison) {
		if err := w.addComputedChanges(ctx, commits); err != nil {
			return err
		}
	}
	if err := w.addLeaves(ctx); err != nil {
		return err
	}
	lowest, err := w.reader.Locator.FindLowestLocations(ctx, w.copies)
	if err == nil {
		w.addMembers(lowest)
	}
	return err
}

// commitsPerComparison bounds the commits whose computed change lists are in memory at once.
const commitsPerComparison = 1 << 16

func (w *walk) addComputedChanges(ctx context.Context, commits []packlist.Location) error {
	var mutex sync.Mutex
	err := ComputeChanges(ctx, w.reader, commits, func(index int, changes ChangeList) error {
		if changes.IsIncomplete {
			return packreader.NewNotFoundError(changes.absentID)
		}
		w.reader.Derived.Set(packreader.NewDerivedKey(w.reader.Packs, commits[index], changesVariant{}), changes.IDs, cap(changes.IDs)*packreader.IDBytes)
		mutex.Lock()
		defer mutex.Unlock()
		w.leaves.addIDs(changes.IDs...)
		return nil
	})
	if err != nil {
		return err
	}
	return w.addLeaves(ctx)
}
