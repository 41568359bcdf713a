package odb

import (
	"context"
	"fmt"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/odb/blockcache"
	"github.com/veltrane/packlog/internal/odb/storedpack"
)

// maxPendingIDs bounds the IDs that are collected for one pass over the lookup tables.
const maxPendingIDs = 1 << 17

// findLowestLocations returns the lowest location of the object at each of
// copies. Only in the first pack is a location known to be the lowest.
func (v *view) findLowestLocations(ctx context.Context, copies *roaring.Bitmap) (*roaring.Bitmap, error) {
	if copies.IsEmpty() || copies.Maximum() < v.packs.starts[1] {
		return copies, nil
	}
	later := v.packs.removeFirstPack(copies)
	lowest := roaring.AndNot(copies, later)
	var locations []location
	var ids []object.ID
	addPending := func() error {
		resolved, err := v.resolveCopies(ctx, locations, ids)
		lowest.AddMany(resolved)
		locations, ids = locations[:0], ids[:0]
		return err
	}
	err := v.visitRows(ctx, later, func(at location, row *storedpack.Row) error {
		if locations, ids = append(locations, at), append(ids, row.GetID()); len(ids) < maxPendingIDs {
			return nil
		}
		return addPending()
	})
	if err != nil {
		return nil, err
	}
	return lowest, addPending()
}

// resolveCopies returns, in any order, the lowest locations of ids, which are stored at locations.
// It reads a row only where an earlier entry has the same key.
func (v *view) resolveCopies(ctx context.Context, locations []location, ids []object.ID) (lowest []location, err error) {
	candidates, err := v.findCandidates(ctx, ids)
	if err != nil {
		return nil, err
	}
	if len(candidates) < len(ids) {
		return nil, fmt.Errorf("%w: a lookup table lacks an object of its pack", ErrDamaged)
	}
	var row storedpack.Row
	err = v.reader.RunBatch(ctx, len(candidates), func(access *blockcache.Access, item int) (err error) {
		index, at := candidates[item].getIndex(), candidates[item].getRank()
		if at != locations[index] {
			at, err = v.confirmCandidate(access, at, &ids[index], &row)
		}
		if err == nil {
			lowest = append(lowest, at)
		}
		return err
	})
	return lowest, err
}
