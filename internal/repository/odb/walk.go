package odb

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
)

// objectList holds objects by the location of one of their copies where that is known, and otherwise by ID.
type objectList struct {
	locations []location
	ids       []object.ID
}

// addReferences adds objects that the graph of stored names.
func (w *walk) addReferences(access *blockcache.Access, list *objectList, stored *storedpack.Pack, references []storedpack.Reference) error {
	start := w.view.packs.starts[stored.File.Tag]
	for _, reference := range references {
		if reference < stored.ObjectCount {
			list.locations = append(list.locations, start+reference)
			continue
		}
		id, err := stored.ReadReference(access, reference)
		if err != nil {
			return err
		}
		list.ids = append(list.ids, id)
	}
	return nil
}

// walk is one addition to a set. Its visits may be repeated, because adding an
// object twice has no effect.
type walk struct {
	set     *ObjectSet
	view    *view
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
	uncompared []location
	// uncomparedTrees has the tree of each commit of uncompared, until addImportedTrees has run.
	uncomparedTrees []object.ID
	record          storedpack.Commit
	// compareVisits orders the visits of each level.
	compareVisits func(a, b location) int
}

func (s *ObjectSet) newWalk(exclude *ObjectSet) *walk {
	return &walk{set: s, view: s.view, exclude: s.getMembersOf(exclude), visited: roaring.New(), copies: roaring.New(), compareVisits: cmp.Compare[location]}
}

// walkLevels visits breadth first, so that each level costs the round trips of one object.
func (w *walk) walkLevels(ctx context.Context, start objectList, visit func(*blockcache.Access, location) error) error {
	w.next = start
	var level []location
	visitIndex := func(access *blockcache.Access, index int) error { return visit(access, level[index]) }
	for len(w.next.locations)+len(w.next.ids) > 0 {
		var err error
		if level, err = w.takeNextLevel(ctx, level[:0]); err != nil {
			return err
		}
		if err := w.view.reader.RunBatch(ctx, len(level), visitIndex); err != nil {
			return err
		}
		if len(w.leaves.ids)+len(w.leaves.locations) > maxPendingIDs {
			if err := w.addLeaves(ctx); err != nil {
				return err
			}
		}
	}
	return nil
}

// takeNextLevel appends the unvisited objects of w.next to level, and adds them to the walk. The IDs
// wait until no location is left, so that all branches pass from pack to pack in the same lookups.
func (w *walk) takeNextLevel(ctx context.Context, level []location) (_ []location, err error) {
	candidates, isLowest := w.next.locations, len(w.next.locations) == 0
	if isLowest {
		if candidates, err = w.view.requireAll(ctx, w.next.ids); err != nil {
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
	located, err := w.view.requireAll(ctx, w.leaves.ids)
	w.addMembers(newBitmap(located))
	w.copies.Or(newBitmap(w.leaves.locations))
	w.leaves = objectList{locations: w.leaves.locations[:0], ids: w.leaves.ids[:0]}
	return err
}

// addMembers adds lowest locations, and consumes added.
func (w *walk) addMembers(added *roaring.Bitmap) {
	added.AndNot(w.exclude)
	w.set.members.Or(added)
}

// newBitmap is roaring.BitmapOf for many unordered locations.
func newBitmap(locations []location) *roaring.Bitmap {
	if len(locations) < 1024 {
		return roaring.BitmapOf(locations...)
	}
	var dense denseBitmap
	for _, at := range locations {
		dense.add(at)
	}
	return roaring.FromDense(dense, true)
}

// finish adds the leaves and the outstanding change lists, unless the walk failed with walkErr.
func (w *walk) finish(ctx context.Context, walkErr error) error {
	if err := cmp.Or(w.set.err, walkErr); err != nil {
		return err
	}
	var mutex sync.Mutex
	err := w.view.computeChanges(ctx, w.uncompared, func(index int, changes changeList) error {
		if changes.isIncomplete {
			return newNotFoundError(changes.absentID)
		}
		w.view.setDerived(w.view.newDerivedKey(w.uncompared[index], derivedChanges), changes.ids, cap(changes.ids)*idBytes)
		mutex.Lock()
		defer mutex.Unlock()
		w.leaves.ids = append(w.leaves.ids, changes.ids...)
		return nil
	})
	if err != nil {
		return err
	}
	if err := w.addLeaves(ctx); err != nil {
		return err
	}
	lowest, err := w.view.findLowestLocations(ctx, w.copies)
	if err == nil {
		w.addMembers(lowest)
	}
	return err
}
