package packreader

import (
	"cmp"
	"context"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
	"github.com/veltrane/packlog/internal/repository/odb/packlist"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
)

// maxEarlyEntryCount bounds the entries that a batch loads before it knows their sizes.
const maxEarlyEntryCount = 1024

// locationVisitor receives, as an item of a batch, the lowest location and the row of the ID at index.
type locationVisitor func(access *blockcache.Access, index int, at packlist.Location, row *storedpack.Row) error

// batchSearch finds the lowest locations of many IDs. It searches the lookup tables by key
// and then reads the rows in location order. So it loads each block once, also if the
// indexes are much larger than the cache.
type batchSearch struct {
	locator *Locator
	ids     []object.ID
	// limits has for each ID the location from which on it is not searched.
	limits []packlist.Location
	// comparesRows makes the search of the tables compare whole IDs.
	comparesRows bool
	// loadsEntries makes the read of a row in a layer load its entry too.
	loadsEntries bool
	// keys ranks the searched IDs by key.
	keys []RankedIndex
	// candidates has for each ID the lowest match so far, or its limit.
	candidates []packlist.Location
	row        storedpack.Row
}

// VisitLocations calls visit for each of ids that is present.
func (l *Locator) VisitLocations(ctx context.Context, ids []object.ID, visit locationVisitor) error {
	return l.visitLocationsBelow(ctx, ids, slices.Repeat([]packlist.Location{packlist.NoLocation}, len(ids)), visit)
}

// VisitForReading is VisitAnyCopies for a caller that will read the objects.
func (l *Locator) VisitForReading(ctx context.Context, ids []object.ID, visit locationVisitor) error {
	if l.searchesRecentFirst {
		return l.VisitAnyCopies(ctx, ids, visit)
	}
	s := batchSearch{locator: l, ids: ids, limits: slices.Repeat([]packlist.Location{packlist.NoLocation}, len(ids)), loadsEntries: len(ids) <= maxEarlyEntryCount}
	return s.runPasses(ctx, visit)
}

// visitLocationsBelow calls visit for each of ids that has a location below its member of limits.
func (l *Locator) visitLocationsBelow(ctx context.Context, ids []object.ID, limits []packlist.Location, visit locationVisitor) error {
	s := batchSearch{locator: l, ids: ids, limits: limits}
	return s.runPasses(ctx, visit)
}

func (s *batchSearch) runPasses(ctx context.Context, visit locationVisitor) error {
	s.keys, s.candidates = RankKeys(s.ids), slices.Clone(s.limits)
	// The second pass is for the few IDs whose first candidate is another object with the same key.
	for ; len(s.keys) > 0; s.comparesRows = true {
		if err := s.findCandidates(ctx); err != nil {
			return err
		}
		if err := s.VisitCandidates(ctx, visit); err != nil {
			return err
		}
	}
	return nil
}

func (s *batchSearch) findCandidates(ctx context.Context) error {
	joinedCount := s.locator.countJoinedPacks(len(s.keys))
	if err := s.joinTables(ctx, joinedCount); err != nil {
		return err
	}
	var detached detachedPacks
	row := &s.row
	if !s.comparesRows {
		row = nil
	}
	err := s.locator.index.Blocks.RunBatch(ctx, len(s.keys), func(access *blockcache.Access, item int) error {
		key, index := s.keys[item].GetRank(), s.keys[item].GetIndex()
		if s.candidates[index] <= s.locator.index.Packs.GetStart(joinedCount) {
			return nil
		}
		at, err := s.locator.searchPacks(access, &s.ids[index], row, func(access *blockcache.Access, ordinal int) (packlist.Location, error) {
			switch {
			case ordinal < joinedCount:
				return packlist.NoLocation, nil
			case s.comparesRows:
				return s.locator.LocateInPack(access, ordinal, &s.ids[index], &s.row)
			}
			at, err := s.locator.locateKeyInPack(access, ordinal, key)
			if s.loadsEntries && at != packlist.NoLocation {
				err = s.locator.index.requireRowAndEntry(access, at)
			}
			return at, err
		})
		s.candidates[index] = min(s.candidates[index], at)
		return detached.absorbError(err)
	})
	return cmp.Or(err, detached.getError())
}

// VisitCandidates calls visit for the candidates that have their ID, and keeps the keys of the others.
func (s *batchSearch) VisitCandidates(ctx context.Context, visit locationVisitor) error {
	var order []RankedIndex
	for _, key := range s.keys {
		if index := key.GetIndex(); s.candidates[index] < s.limits[index] {
			order = append(order, newRankedIndex(s.candidates[index], index))
		}
	}
	slices.Sort(order)
	s.keys = nil
	defer func() { slices.Sort(s.keys) }()
	return s.locator.index.Blocks.RunBatch(ctx, len(order), func(access *blockcache.Access, item int) error {
		index, at := order[item].GetIndex(), order[item].GetRank()
		if err := s.locator.index.ReadRow(access, at, &s.row); err != nil {
			return err
		}
		if s.row.HasID(&s.ids[index]) {
			return visit(access, index, at, &s.row)
		}
		s.keys, s.candidates[index] = append(s.keys, newRankedIndex(storedpack.GetKey(&s.ids[index]), index)), s.limits[index]
		return nil
	})
}

// LocateAll returns the location of each of ids, or NoLocation for an absent one.
func (l *Locator) LocateAll(ctx context.Context, ids []object.ID) ([]packlist.Location, error) {
	locations := slices.Repeat([]packlist.Location{packlist.NoLocation}, len(ids))
	return locations, l.VisitLocations(ctx, ids, func(_ *blockcache.Access, index int, at packlist.Location, _ *storedpack.Row) error {
		locations[index] = at
		return nil
	})
}

// RequireAll is LocateAll with ErrNotFound for an absent object.
func (l *Locator) RequireAll(ctx context.Context, ids []object.ID) ([]packlist.Location, error) {
	return requireLocations(ctx, ids, l.LocateAll)
}

func requireLocations(ctx context.Context, ids []object.ID, locate func(context.Context, []object.ID) ([]packlist.Location, error)) ([]packlist.Location, error) {
	locations, err := locate(ctx, ids)
	if err != nil {
		return nil, err
	}
	if index := slices.Index(locations, packlist.NoLocation); index >= 0 {
		return nil, NewNotFoundError(ids[index])
	}
	return locations, nil
}
