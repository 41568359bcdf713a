package packreader

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
	"github.com/veltrane/packlog/internal/repository/odb/packlist"
	"github.com/veltrane/packlog/internal/repository/odb/routing"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
)

// maxRecentSearchCount is the number of IDs above which some are probably old, so that the segments are read anyway.
const maxRecentSearchCount = 2048

// maxMatchedUploadCount is the same limit for the uploads that the IDs match, each of which costs a read.
// A completed thin pack has copies of its delta bases, so in a busy repository most old blobs match an upload.
const maxMatchedUploadCount = 16

// matchesManyUploads reports whether the first filter matches of ids are more than maxMatchedUploadCount packs.
func (l *Locator) matchesManyUploads(ids []object.ID) bool {
	if len(ids) <= maxMatchedUploadCount {
		return false
	}
	ordinals := map[int]bool{}
	for index := 0; index < len(ids) && len(ordinals) <= maxMatchedUploadCount; index++ {
		if matches := l.index.Packs.ListFilterMatches(storedpack.GetKey(&ids[index])); len(matches) > 0 {
			ordinals[matches[0]] = true
		}
	}
	return len(ordinals) > maxMatchedUploadCount
}

// VisitAnyCopies is VisitLocations for a caller that needs only one trusted copy of each object, if there is one.
// Most requests are for new objects, so it searches the largest segments only for the IDs that the other packs lack.
func (l *Locator) VisitAnyCopies(ctx context.Context, ids []object.ID, visit locationVisitor) error {
	if l.routingTable == routing.Commits {
		l.readAheadRuns(ctx, len(ids))
	}
	if !l.searchesRecentFirst || len(ids) > maxRecentSearchCount || l.matchesManyUploads(ids) {
		return l.VisitLocations(ctx, ids, visit)
	}
	var oldIDs []object.ID
	var oldIndexes []int
	var row storedpack.Row
	var detached detachedPacks
	err := l.index.Blocks.RunBatch(ctx, len(ids), func(access *blockcache.Access, index int) error {
		at, err := l.locateRecent(access, &ids[index], &row)
		if at != packlist.NoLocation {
			return visit(access, index, at, &row)
		}
		if err == nil {
			oldIDs, oldIndexes = append(oldIDs, ids[index]), append(oldIndexes, index)
		}
		return detached.absorbError(err)
	})
	if err = cmp.Or(err, detached.getError()); err != nil {
		return err
	}
	return l.VisitLocations(ctx, oldIDs, func(access *blockcache.Access, index int, at packlist.Location, row *storedpack.Row) error {
		return visit(access, oldIndexes[index], at, row)
	})
}

// RequireAnyCopies is RequireAll with the locations of VisitAnyCopies.
func (l *Locator) RequireAnyCopies(ctx context.Context, ids []object.ID) ([]packlist.Location, error) {
	return requireLocations(ctx, ids, l.locateAnyCopies)
}

func (l *Locator) locateAnyCopies(ctx context.Context, ids []object.ID) ([]packlist.Location, error) {
	locations := slices.Repeat([]packlist.Location{packlist.NoLocation}, len(ids))
	return locations, l.VisitAnyCopies(ctx, ids, func(_ *blockcache.Access, index int, at packlist.Location, _ *storedpack.Row) error {
		locations[index] = at
		return nil
	})
}

// locateRecent is Locate for any copy in a filter match, in packlist.List.ListRecentSearchOrder or from locateCoveredCommit, whose tables load together.
func (l *Locator) locateRecent(access *blockcache.Access, id *object.ID, row *storedpack.Row) (packlist.Location, error) {
	if !l.searchesRecentFirst {
		return packlist.NoLocation, nil
	}
	if known, isKnown := l.commitLocations.Load(*id); isKnown && !l.index.Packs.IsCondemned(known.(packlist.Location)) {
		if err := l.index.ReadRow(access, known.(packlist.Location), row); err != nil {
			return packlist.NoLocation, err
		}
		return known.(packlist.Location), nil
	}
	for _, ordinal := range l.index.Packs.ListFilterMatches(storedpack.GetKey(id)) {
		if at, err := l.LocateInPack(access, ordinal, id, row); at != packlist.NoLocation || err != nil {
			return at, err
		}
	}
	if holders, isIndexed := l.listPushHolders(storedpack.GetKey(id)); isIndexed {
		if at, err := l.locateAnyCopy(access, holders, id, row); at != packlist.NoLocation || err != nil {
			return at, err
		}
		if at, err := l.locateCovered(access, id, row); at != packlist.NoLocation || err != nil {
			return at, err
		}
	}
	if at, err := l.locateExpectedOldCommit(access, id, row); at != packlist.NoLocation || err != nil {
		return at, err
	}
	at, err := l.locateAnyCopy(access, l.index.Packs.ListRecentSearchOrder(), id, row)
	if at == packlist.NoLocation && (err == nil || errors.Is(err, blockcache.ErrDeferred)) {
		if at, coveredErr := l.locateCoveredCommit(access, id, row); at != packlist.NoLocation || err == nil {
			return at, coveredErr
		}
	}
	return at, err
}

// listPushHolders returns the few packs without a filter that may hold an object with key, if a recent push had one.
func (l *Locator) listPushHolders(key uint32) (ordinals []int, isIndexed bool) {
	if l.Pushes == nil || !l.searchesRecentFirst {
		return nil, false
	}
	sequence := l.Pushes.FindSequence(key)
	if sequence == 0 {
		return nil, false
	}
	return l.index.Packs.ListPushHolders(sequence), true
}

// locateAnyCopy searches on past the packs that are deferred, up to packlist.List.GetSpeculationLimit.
func (l *Locator) locateAnyCopy(access *blockcache.Access, ordinals []int, id *object.ID, row *storedpack.Row) (_ packlist.Location, resultErr error) {
	for index := 0; index < len(ordinals); index++ {
		at, err := l.LocateInPack(access, ordinals[index], id, row)
		if at != packlist.NoLocation || err != nil && !errors.Is(err, blockcache.ErrDeferred) {
			return at, err
		}
		if resultErr == nil && err != nil {
			resultErr, ordinals = err, ordinals[:index+min(l.index.Packs.GetSpeculationLimit(index), len(ordinals)-index)]
		}
	}
	return packlist.NoLocation, resultErr
}
