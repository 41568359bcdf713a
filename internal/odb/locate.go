package odb

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/odb/blockcache"
	"github.com/veltrane/packlog/internal/odb/storedpack"
)

// packSearch returns the location of an object in the pack at ordinal, or noLocation.
type packSearch func(access *blockcache.Access, ordinal int) (location, error)

// locate returns the lowest location of id and sets row to its row, or returns noLocation.
func (v *view) locate(access *blockcache.Access, id *object.ID, row *storedpack.Row) (location, error) {
	return v.searchPacks(access, storedpack.GetKey(id), func(access *blockcache.Access, ordinal int) (location, error) {
		return v.locateInPack(access, ordinal, id, row)
	})
}

func (v *view) locateInPack(access *blockcache.Access, ordinal int, id *object.ID, row *storedpack.Row) (location, error) {
	stored, err := v.openPack(ordinal)
	if err != nil {
		return noLocation, err
	}
	position, isFound, err := stored.FindObject(access, id, row)
	return v.packs.joinLocation(ordinal, position, isFound), err
}

// locateKey returns the lowest location of an ID that starts with key, or noLocation. It reads no row.
func (v *view) locateKey(access *blockcache.Access, key uint32) (location, error) {
	return v.searchPacks(access, key, func(access *blockcache.Access, ordinal int) (location, error) {
		stored, err := v.openPack(ordinal)
		if err != nil {
			return noLocation, err
		}
		position, isFound, err := stored.FindKey(access, key)
		return v.packs.joinLocation(ordinal, position, isFound), err
	})
}

// searchPacks returns the first result of search in the packs that may have key.
func (v *view) searchPacks(access *blockcache.Access, key uint32, search packSearch) (at location, err error) {
	at, lastOrdinal := noLocation, 0
	v.packs.visitCandidates(key, func(ordinal int, _ bool) bool {
		lastOrdinal = ordinal
		at, err = search(access, ordinal)
		return at == noLocation && err == nil
	})
	if err != nil && errors.Is(err, blockcache.ErrDeferred) && !v.isAwaitingPrefix() {
		v.requestLaterCandidates(access, key, lastOrdinal, search)
	}
	return at, err
}

// requestLaterCandidates makes the packs after deferredOrdinal that may have key
// load in the same round. A key in several small packs is skipped: it is a
// popular base that completed thin packs, so an earlier pack has it too.
func (v *view) requestLaterCandidates(access *blockcache.Access, key uint32, deferredOrdinal int, search packSearch) {
	var matches []int
	v.packs.visitCandidates(key, func(ordinal int, isFilterMatch bool) bool {
		if isFilterMatch {
			matches = append(matches, ordinal)
		} else if ordinal > deferredOrdinal {
			at, _ := search(access, ordinal)
			return at == noLocation
		}
		return len(matches) < 2
	})
	if len(matches) == 1 {
		_, _ = search(access, matches[0])
	}
}

// rankedIndex is a rank in its upper half and an index of a slice in its lower half.
type rankedIndex uint64

func newRankedIndex(rank uint32, index int) rankedIndex {
	return rankedIndex(rank)<<32 | rankedIndex(index)
}
func (r rankedIndex) getRank() uint32 { return uint32(r >> 32) }
func (r rankedIndex) getIndex() int   { return int(uint32(r)) }

// rankLocations returns the indexes of locations in location order.
func rankLocations(locations []location) []rankedIndex {
	order := make([]rankedIndex, len(locations))
	for index, at := range locations {
		order[index] = newRankedIndex(at, index)
	}
	slices.Sort(order)
	return order
}

// rankKeys returns the indexes of ids in key order.
func rankKeys(ids []object.ID) []rankedIndex {
	order := make([]rankedIndex, len(ids))
	for index := range ids {
		order[index] = newRankedIndex(storedpack.GetKey(&ids[index]), index)
	}
	slices.Sort(order)
	return order
}

// visitLocations calls visit, as an item of a batch, with the lowest location and
// the row of each of ids that is present. It searches the lookup tables in key
// order and then reads the rows in location order. So it loads each block once,
// also if the indexes are much larger than the cache.
func (v *view) visitLocations(ctx context.Context, ids []object.ID, visit func(access *blockcache.Access, index int, at location, row *storedpack.Row) error) error {
	candidates, err := v.findCandidates(ctx, ids)
	if err != nil {
		return err
	}
	var row storedpack.Row
	return v.reader.RunBatch(ctx, len(candidates), func(access *blockcache.Access, item int) error {
		index := candidates[item].getIndex()
		at, err := v.confirmCandidate(access, candidates[item].getRank(), &ids[index], &row)
		if err != nil || at == noLocation {
			return err
		}
		return visit(access, index, at, &row)
	})
}

// findCandidates returns the sorted results of locateKey for ids, with their indexes.
func (v *view) findCandidates(ctx context.Context, ids []object.ID) ([]rankedIndex, error) {
	items := rankKeys(ids)
	err := v.reader.RunBatch(ctx, len(items), func(access *blockcache.Access, item int) error {
		at, err := v.locateKey(access, items[item].getRank())
		if err == nil {
			items[item] = newRankedIndex(at, items[item].getIndex())
		}
		return err
	})
	slices.Sort(items)
	foundCount, _ := slices.BinarySearch(items, newRankedIndex(noLocation, 0))
	return items[:foundCount], err
}

// confirmCandidate is locate for an ID whose key has its lowest location at candidate.
func (v *view) confirmCandidate(access *blockcache.Access, candidate location, id *object.ID, row *storedpack.Row) (location, error) {
	if err := v.readRow(access, candidate, row); err != nil || row.HasID(id) {
		return candidate, err
	}
	return v.locate(access, id, row)
}

// locateAll returns the location of each of ids, or noLocation for an absent one.
func (v *view) locateAll(ctx context.Context, ids []object.ID) ([]location, error) {
	locations := slices.Repeat([]location{noLocation}, len(ids))
	return locations, v.visitLocations(ctx, ids, func(_ *blockcache.Access, index int, at location, _ *storedpack.Row) error {
		locations[index] = at
		return nil
	})
}

// requireAll is locateAll with ErrNotFound for an absent object.
func (v *view) requireAll(ctx context.Context, ids []object.ID) ([]location, error) {
	locations, err := v.locateAll(ctx, ids)
	if err != nil {
		return nil, err
	}
	if index := slices.Index(locations, noLocation); index >= 0 {
		return nil, newNotFoundError(ids[index])
	}
	return locations, nil
}

// requireLocation is locate with ErrNotFound for an absent object.
func (v *view) requireLocation(access *blockcache.Access, id object.ID, row *storedpack.Row) (location, error) {
	at, err := v.locate(access, &id, row)
	if err == nil && at == noLocation {
		return at, newNotFoundError(id)
	}
	return at, err
}

func newNotFoundError(id object.ID) error { return fmt.Errorf("%w: %s", ErrNotFound, id) }
