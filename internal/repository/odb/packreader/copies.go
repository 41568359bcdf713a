package packreader

import (
	"context"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
	"github.com/veltrane/packlog/internal/repository/odb/packlist"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
)

const (
	// MaxPendingIDs bounds the IDs that are collected for one pass over the lookup tables.
	MaxPendingIDs = 1 << 17
	// maxLookupPasses overrides that bound for a large set, whose plan needs more memory than its IDs.
	maxLookupPasses = 8
)

// FindLowestLocations returns the lowest location of the object at each of
// copies. Only in the first pack is a location known to be the lowest.
func (l *Locator) FindLowestLocations(ctx context.Context, copies *roaring.Bitmap) (*roaring.Bitmap, error) {
	if copies.IsEmpty() || copies.Maximum() < l.index.Packs.Starts[1] {
		return copies, nil
	}
	later := l.index.Packs.RemoveFirstPack(copies)
	lowest := roaring.AndNot(copies, later)
	batchSize := max(MaxPendingIDs, int(later.GetCardinality())/maxLookupPasses+1)
	for locations := range slices.Chunk(later.ToArray(), batchSize) {
		ids, err := l.index.ListIDs(ctx, packlist.NewBitmap(locations))
		if err != nil {
			return nil, err
		}
		resolved := slices.Clone(locations)
		err = l.visitLocationsBelow(ctx, ids, locations, func(_ *blockcache.Access, index int, at packlist.Location, _ *storedpack.Row) error {
			resolved[index] = at
			return nil
		})
		if err != nil {
			return nil, err
		}
		lowest.Or(packlist.NewBitmap(resolved))
	}
	return lowest, nil
}
