package odb

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/odb/blockcache"
	"github.com/veltrane/packlog/internal/odb/storedpack"
)

// maxPendingLeaves bounds the objects that a walk has found but not yet added.
const maxPendingLeaves = 8192

// objectList holds objects by location where that is known, and otherwise by ID.
type objectList struct {
	locations []location
	ids       []object.ID
}

// addReferences adds objects that the graph of stored names. Only in the first
// pack is a position known to be the object's lowest location.
func (l *objectList) addReferences(access *blockcache.Access, stored *storedpack.Pack, references []storedpack.Reference) error {
	for _, reference := range references {
		if stored.File.Tag == 0 && reference < stored.ObjectCount {
			l.locations = append(l.locations, reference)
			continue
		}
		id, err := stored.ReadReference(access, reference)
		if err != nil {
			return err
		}
		l.ids = append(l.ids, id)
	}
	return nil
}

func (l *objectList) resolveLocations(ctx context.Context, v *view) ([]location, error) {
	if len(l.ids) == 0 {
		return l.locations, nil
	}
	located, err := v.requireAll(ctx, l.ids)
	return append(l.locations, located...), err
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
	// uncompared is the commits whose change lists must be computed.
	uncompared []location
	// uncomparedTrees has the tree of each commit of uncompared, until addImportedTrees has run.
	uncomparedTrees []object.ID
	record          storedpack.Commit
	// compareVisits, if set, orders the visits of each level.
	compareVisits func(a, b location) int
}

func (s *ObjectSet) newWalk(exclude *ObjectSet) *walk {
	return &walk{set: s, view: s.view, exclude: s.getMembersOf(exclude)}
}

// walkLevels visits breadth first, so that each level costs the round trips of one object.
func (w *walk) walkLevels(ctx context.Context, start objectList, visited *roaring.Bitmap, visit func(*blockcache.Access, location) error) error {
	w.next, w.visited = start, visited
	var level []location
	visitIndex := func(access *blockcache.Access, index int) error { return visit(access, level[index]) }
	for len(w.next.locations)+len(w.next.ids) > 0 {
		candidates, err := w.next.resolveLocations(ctx, w.view)
		if err != nil {
			return err
		}
		level = level[:0]
		for _, at := range candidates {
			if !w.exclude.Contains(at) && visited.CheckedAdd(at) {
				level = append(level, at)
			}
		}
		if w.compareVisits != nil {
			slices.SortFunc(level, w.compareVisits)
		}
		w.next = objectList{locations: candidates[:0]}
		w.leaves.locations = append(w.leaves.locations, level...)
		if err := w.view.reader.RunBatch(ctx, len(level), visitIndex); err != nil {
			return err
		}
		if len(w.leaves.ids)+len(w.leaves.locations) > maxPendingLeaves {
			if err := w.addLeaves(ctx); err != nil {
				return err
			}
		}
	}
	return nil
}

func (w *walk) addLeaves(ctx context.Context) error {
	locations, err := w.leaves.resolveLocations(ctx, w.view)
	w.set.members.Or(roaring.AndNot(newBitmap(locations), w.exclude))
	w.leaves = objectList{locations: locations[:0], ids: w.leaves.ids[:0]}
	return err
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
		if changes.err != nil {
			return changes.err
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
	return w.addLeaves(ctx)
}
