package reach

import (
	"context"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
	"github.com/veltrane/packlog/internal/repository/odb/packlist"
	"github.com/veltrane/packlog/internal/repository/odb/packreader"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
)

// walkNewestFirst is walkHistory. With several segments it starts with the commits of the highest generation,
// whose history passes from bitmap to bitmap. A walk from an old tag then ends at its first step.
func (w *walk) walkNewestFirst(ctx context.Context, commits []packlist.Location) error {
	if len(commits) < 2 || w.reader.Packs.CountOptimizedPacks() < 2 {
		return w.walkHistory(ctx, commits)
	}
	generations := make([]uint32, len(commits))
	err := w.reader.Blocks.RunBatch(ctx, len(commits), func(access *blockcache.Access, index int) error {
		stored, position, err := w.reader.OpenLocation(commits[index])
		if err != nil {
			return err
		}
		isFound, err := stored.ReadCommit(access, position, &w.record)
		if isFound {
			generations[index] = w.record.Generation
		}
		return err
	})
	if err != nil {
		return err
	}
	var newest, older []packlist.Location
	highest := slices.Max(generations)
	for index, at := range commits {
		if generation := generations[index]; generation == 0 || generation == highest {
			newest = append(newest, at)
		} else {
			older = append(older, at)
		}
	}
	if err := w.walkHistory(ctx, newest); err != nil {
		return err
	}
	return w.walkHistory(ctx, older)
}

// minCachedExternalCount is the number of external members from which a bitmap is worth its own lookup, whose result is cached.
const minCachedExternalCount = 1024

// bitmapExternals is the members of a commit's bitmap that are in other packs than stored.
type bitmapExternals struct {
	commit     packlist.Location
	stored     *storedpack.Pack
	references *roaring.Bitmap
}

// locatedExternals is immutable. It is valid for every list with the same optimized packs, if those hold all leaves.
type locatedExternals struct {
	commits []object.ID
	// leaves holds the trees and blobs, which come from change lists.
	leaves *roaring.Bitmap
}

// externalsVariant keys a locatedExternals by the keys of the optimized packs.
type externalsVariant string

// addExternals adds the commits among the members of bitmaps to parents, and the others to the walk.
func (w *walk) addExternals(ctx context.Context, bitmaps []bitmapExternals, parents *objectList) (err error) {
	packs := w.reader.Packs
	addLocated := func(located locatedExternals) {
		parents.addIDs(located.commits...)
		w.addMembers(located.leaves.Clone())
	}
	var small []bitmapExternals
	for index, bitmap := range bitmaps {
		if bitmap.references.GetCardinality() < minCachedExternalCount {
			small = append(small, bitmap)
			continue
		}
		variant := externalsVariant(packs.JoinOptimizedKeys())
		key := packreader.NewDerivedKey(packs, bitmap.commit, variant)
		located, isCached := packreader.GetDerived[locatedExternals](w.reader.Derived, key)
		if !isCached {
			if located, err = w.locateExternals(ctx, bitmaps[index:index+1]); err != nil {
				return err
			}
			if !located.leaves.IsEmpty() && located.leaves.Maximum() < packs.GetStart(packs.CountOptimizedPacks()) {
				w.reader.Derived.Set(key, located, len(variant)+int(located.leaves.GetSizeInBytes())+cap(located.commits)*packreader.IDBytes)
			}
		}
		addLocated(located)
	}
	if len(small) == 0 {
		return nil
	}
	located, err := w.locateExternals(ctx, small)
	addLocated(located)
	return err
}

func (w *walk) locateExternals(ctx context.Context, bitmaps []bitmapExternals) (locatedExternals, error) {
	located, lists := locatedExternals{leaves: roaring.New()}, make([][]object.ID, len(bitmaps))
	err := w.reader.Blocks.RunBatch(ctx, len(bitmaps), func(access *blockcache.Access, index int) error {
		stored, references := bitmaps[index].stored, bitmaps[index].references.ToArray()
		err := access.Require(stored.GetExternalsSpan())
		lists[index] = make([]object.ID, len(references))
		for position := 0; err == nil && position < len(references); position++ {
			lists[index][position], err = stored.ReadReference(access, references[position])
		}
		return err
	})
	if err != nil {
		return located, err
	}
	ids := slices.Concat(lists...)
	isFound := make([]bool, len(ids))
	err = w.reader.Locator.VisitLocations(ctx, ids, func(_ *blockcache.Access, index int, at packlist.Location, row *storedpack.Row) error {
		if isFound[index] = true; row.Type == object.TypeCommit {
			located.commits = append(located.commits, ids[index])
		} else {
			located.leaves.Add(at)
		}
		return nil
	})
	if index := slices.Index(isFound, false); err == nil && index >= 0 {
		err = packreader.NewNotFoundError(ids[index])
	}
	return located, err
}
