package odb

import (
	"context"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
)

// locationVisitor receives, as an item of a batch, the lowest location and the row of the ID at index.
type locationVisitor func(access *blockcache.Access, index int, at location, row *storedpack.Row) error

// batchSearch finds the lowest locations of many IDs. It searches the lookup tables by key
// and then reads the rows in location order. So it loads each block once, also if the
// indexes are much larger than the cache.
type batchSearch struct {
	view *view
	ids  []object.ID
	// limits has for each ID the location from which on it is not searched.
	limits []location
	// comparesRows makes the search of the tables compare whole IDs.
	comparesRows bool
	// keys ranks the searched IDs by key.
	keys []rankedIndex
	// candidates has for each ID the lowest match so far, or its limit.
	candidates []location
	row        storedpack.Row
}

// visitLocations calls visit for each of ids that is present.
func (v *view) visitLocations(ctx context.Context, ids []object.ID, visit locationVisitor) error {
	return v.visitLocationsBelow(ctx, ids, slices.Repeat([]location{noLocation}, len(ids)), visit)
}

// visitLocationsBelow calls visit for each of ids that has a location below its member of limits.
func (v *view) visitLocationsBelow(ctx context.Context, ids []object.ID, limits []location, visit locationVisitor) error {
	s := batchSearch{view: v, ids: ids, limits: limits, keys: rankKeys(ids), candidates: slices.Clone(limits)}
	// The second pass is for the few IDs whose first candidate is another object with the same key.
	for ; len(s.keys) > 0; s.comparesRows = true {
		if err := s.findCandidates(ctx); err != nil {
			return err
		}
		if err := s.visitCandidates(ctx, visit); err != nil {
			return err
		}
	}
	return nil
}

func (s *batchSearch) findCandidates(ctx context.Context) error {
	joinedCount := s.view.countJoinedPacks(len(s.keys))
	if err := s.joinTables(ctx, joinedCount); err != nil {
		return err
	}
	return s.view.reader.RunBatch(ctx, len(s.keys), func(access *blockcache.Access, item int) error {
		key, index := s.keys[item].getRank(), s.keys[item].getIndex()
		if s.candidates[index] <= s.view.packs.starts[joinedCount] {
			return nil
		}
		at, err := s.view.searchPacks(access, key, func(access *blockcache.Access, ordinal int) (location, error) {
			switch {
			case ordinal < joinedCount:
				return noLocation, nil
			case s.comparesRows:
				return s.view.locateInPack(access, ordinal, &s.ids[index], &s.row)
			}
			return s.view.locateKeyInPack(access, ordinal, key)
		})
		s.candidates[index] = min(s.candidates[index], at)
		return err
	})
}

// visitCandidates calls visit for the candidates that have their ID, and keeps the keys of the others.
func (s *batchSearch) visitCandidates(ctx context.Context, visit locationVisitor) error {
	var order []rankedIndex
	for _, key := range s.keys {
		if index := key.getIndex(); s.candidates[index] < s.limits[index] {
			order = append(order, newRankedIndex(s.candidates[index], index))
		}
	}
	slices.Sort(order)
	s.keys = nil
	defer func() { slices.Sort(s.keys) }()
	return s.view.reader.RunBatch(ctx, len(order), func(access *blockcache.Access, item int) error {
		index, at := order[item].getIndex(), order[item].getRank()
		if err := s.view.readRow(access, at, &s.row); err != nil {
			return err
		}
		if s.row.HasID(&s.ids[index]) {
			return visit(access, index, at, &s.row)
		}
		s.keys, s.candidates[index] = append(s.keys, newRankedIndex(storedpack.GetKey(&s.ids[index]), index)), s.limits[index]
		return nil
	})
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
	return requireLocations(ctx, ids, v.locateAll)
}

func requireLocations(ctx context.Context, ids []object.ID, locate func(context.Context, []object.ID) ([]location, error)) ([]location, error) {
	locations, err := locate(ctx, ids)
	if err != nil {
		return nil, err
	}
	if index := slices.Index(locations, noLocation); index >= 0 {
		return nil, newNotFoundError(ids[index])
	}
	return locations, nil
}
