package odb

import (
	"context"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
)

const (
	// maxPendingIDs bounds the IDs that are collected for one pass over the lookup tables.
	maxPendingIDs = 1 << 17
	// maxLookupPasses overrides that bound for a large set, whose plan needs more memory than its IDs.
	maxLookupPasses = 8
)

// findLowestLocations returns the lowest location of the object at each of
// copies. Only in the first pack is a location known to be the lowest.
func (v *view) findLowestLocations(ctx context.Context, copies *roaring.Bitmap) (*roaring.Bitmap, error) {
	if copies.IsEmpty() || copies.Maximum() < v.packs.starts[1] {
		return copies, nil
	}
	later := v.packs.removeFirstPack(copies)
	lowest := roaring.AndNot(copies, later)
	batchSize := max(maxPendingIDs, int(later.GetCardinality())/maxLookupPasses+1)
	for locations := range slices.Chunk(later.ToArray(), batchSize) {
		ids, err := v.listIDs(ctx, newBitmap(locations))
		if err != nil {
			return nil, err
		}
		resolved := slices.Clone(locations)
		err = v.visitLocationsBelow(ctx, ids, locations, func(_ *blockcache.Access, index int, at location, _ *storedpack.Row) error {
			resolved[index] = at
			return nil
		})
		if err != nil {
			return nil, err
		}
		lowest.Or(newBitmap(resolved))
	}
	return lowest, nil
}
