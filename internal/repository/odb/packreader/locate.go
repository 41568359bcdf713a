package packreader

import (
	"cmp"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
	"github.com/veltrane/packlog/internal/repository/odb/packlist"
	"github.com/veltrane/packlog/internal/repository/odb/routing"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
	"github.com/veltrane/packlog/internal/repository/odb/uploadindex"
)

// ErrNotFound reports that no pack has an object.
var ErrNotFound = errors.New("object not found")

// maxProbedPackCount bounds searchMemory for a popular base, which every upload of a burst holds.
const maxProbedPackCount = 48

// Locator finds the locations of object IDs.
type Locator struct {
	// InterchangeableCount is a number of first packs, all trusted. Among them a search takes a copy that is
	// in memory before a lower one that is not. It suits a request that does not identify objects by location.
	InterchangeableCount int
	// Pushes, unless nil, tells which push added an object, and so which merged packs may hold it. Set it before the first search.
	Pushes *uploadindex.View

	index      *Index
	prefetcher *Prefetcher
	derived    *DerivedCache
	*searchState
	// routingTable selects what a search finds in the covered packs.
	routingTable routing.Table
	// searchesRecentFirst makes a search for any copy start with locateRecent.
	searchesRecentFirst bool
}

// searchState is shared by the locators of a Reader.
type searchState struct {
	routes routing.Reader
	// expectsOldCommits is set by ExpectOldCommits.
	expectsOldCommits atomic.Bool
	// descendantOrdinal is set by ExpectAncestors.
	descendantOrdinal atomic.Int64
	// commitLocations maps the IDs of commits that were read to the location of one of their copies.
	commitLocations sync.Map
	// nearestPacks maps an ordinal to its packlist.List.ListNearestPacks.
	nearestPacks sync.Map
}

// ForCommits returns a Locator that may take an object for absent unless it is a commit or a tag. It reads far less of the routing index.
func (l *Locator) ForCommits() *Locator {
	if !l.index.Packs.HasCoveredPacks() {
		return l
	}
	restricted := *l
	restricted.routingTable = routing.Commits
	return &restricted
}

// packSearch returns the location of an object in the pack at ordinal, or NoLocation.
type packSearch func(access *blockcache.Access, ordinal int) (packlist.Location, error)

// locate returns the lowest location of id and sets row to its row, or returns NoLocation.
func (l *Locator) Locate(access *blockcache.Access, id *object.ID, row *storedpack.Row) (packlist.Location, error) {
	return l.searchPacks(access, id, row, func(access *blockcache.Access, ordinal int) (packlist.Location, error) {
		return l.LocateInPack(access, ordinal, id, row)
	})
}

func (l *Locator) LocateInPack(access *blockcache.Access, ordinal int, id *object.ID, row *storedpack.Row) (packlist.Location, error) {
	stored, err := l.index.OpenPack(ordinal)
	if err != nil {
		return packlist.NoLocation, err
	}
	position, isFound, err := stored.FindPosition(access, storedpack.GetKey(id), stored.ObjectCount, func(position uint32) (bool, error) {
		if err := l.index.Packs.CheckLocated(ordinal); err != nil {
			return false, err
		}
		if err := l.index.requireRowAndEntry(access, l.index.Packs.JoinLocation(ordinal, position, true)); err != nil {
			return false, err
		}
		return stored.HasIDAt(access, position, id, row)
	})
	return l.index.Packs.JoinLocation(ordinal, position, isFound), err
}

// locateKeyInPack returns the lowest location in the pack at ordinal of an ID that starts with key, or NoLocation. It reads no row.
func (l *Locator) locateKeyInPack(access *blockcache.Access, ordinal int, key uint32) (packlist.Location, error) {
	stored, err := l.index.OpenPack(ordinal)
	if err != nil {
		return packlist.NoLocation, err
	}
	position, isFound, err := stored.FindKey(access, key)
	if isFound {
		err = l.index.Packs.CheckLocated(ordinal)
	}
	return l.index.Packs.JoinLocation(ordinal, position, isFound && err == nil), err
}

// searchPacks returns the first result of search in the packs that may have id. In the covered packs, it uses locateCovered with row instead.
func (l *Locator) searchPacks(access *blockcache.Access, id *object.ID, row *storedpack.Row, search packSearch) (at packlist.Location, err error) {
	packs, key := l.index.Packs, storedpack.GetKey(id)
	if at = l.searchMemory(access, key, search); at != packlist.NoLocation {
		return at, nil
	}
	lastOrdinal := 0
	visit := func(ordinal int, _ bool) bool {
		lastOrdinal = ordinal
		at, err = search(access, ordinal)
		return at == packlist.NoLocation && err == nil
	}
	packs.VisitCandidatesBelow(key, packs.CountUncoveredPacks(), visit)
	if at == packlist.NoLocation && err == nil {
		if at, err = l.locateCovered(access, id, row); at != packlist.NoLocation || err != nil {
			return at, err
		}
		packs.VisitCandidatesAfterCovered(key, visit)
	}
	if at == packlist.NoLocation && errors.Is(err, blockcache.ErrDeferred) && l.requestLaterCandidates(access, key, lastOrdinal, search) {
		_, _ = l.locateCoveredCommit(access, id, nil)
	}
	return at, err
}

// searchMemory returns the first result of search in the interchangeable packs that needs no load.
func (l *Locator) searchMemory(access *blockcache.Access, key uint32, search packSearch) packlist.Location {
	found := packlist.NoLocation
	if l.InterchangeableCount < 2 {
		return found
	}
	probe, remainingCount := access.NewProbe(), maxProbedPackCount
	l.index.Packs.VisitCandidatesBelow(key, l.InterchangeableCount, func(ordinal int, _ bool) bool {
		if at, err := search(probe, ordinal); err == nil {
			found = at
		}
		remainingCount--
		return found == packlist.NoLocation && remainingCount > 0
	})
	return found
}

// requestLaterCandidates makes the packs after deferredOrdinal that may have key
// load in the same round. A key in several small packs is skipped: it is a
// popular base that completed thin packs, so an earlier pack has it too.
// It reports whether the routing runs should load as well.
func (l *Locator) requestLaterCandidates(access *blockcache.Access, key uint32, deferredOrdinal int, search packSearch) (needsRuns bool) {
	packs, likelyCount := l.index.Packs, l.prefetcher.countLikelyPacks(deferredOrdinal)
	if likelyCount <= deferredOrdinal+1 {
		return false
	}
	needsRuns = likelyCount > packs.CountUncoveredPacks()
	var matches []int
	searchedCount, speculatedCount := 0, 0
	packs.VisitCandidatesBelow(key, likelyCount, func(ordinal int, isFilterMatch bool) bool {
		switch {
		case len(matches) > 0 && packs.IsIndexedUpload(matches[0]) && !packs.IsIndexedUpload(ordinal):
			return false
		case isFilterMatch && ordinal >= len(packs.ListPreferred()):
			matches = append(matches, ordinal)
			return len(matches) < 2
		case ordinal <= deferredOrdinal:
			searchedCount++
			return true
		}
		at, _ := search(access, ordinal)
		speculatedCount++
		needsRuns = needsRuns && at == packlist.NoLocation
		return at == packlist.NoLocation && !isFilterMatch && (!packs.SearchesByAge() || speculatedCount < packs.GetSpeculationLimit(searchedCount))
	})
	if len(matches) == 1 {
		_, _ = search(access, matches[0])
	}
	return needsRuns && len(matches) == 0
}

// RequireLocation is locate with ErrNotFound for an absent object.
func (l *Locator) RequireLocation(access *blockcache.Access, id object.ID, row *storedpack.Row) (packlist.Location, error) {
	at, err := l.Locate(access, &id, row)
	if err == nil && at == packlist.NoLocation {
		return at, NewNotFoundError(id)
	}
	return at, err
}

// NewNotFoundError returns an error that wraps ErrNotFound and names id.
func NewNotFoundError(id object.ID) error { return fmt.Errorf("%w: %s", ErrNotFound, id) }

// locateAnyKey returns a location of an ID with the key of id in one of the
// packs at ordinals or in a run shortly before the pack at childOrdinal, or NoLocation. It searches on past the packs that are deferred.
func (l *Locator) locateAnyKey(access *blockcache.Access, ordinals []int, childOrdinal int, id *object.ID) (_ packlist.Location, resultErr error) {
	for _, ordinal := range ordinals {
		at, err := l.locateKeyInPack(access, ordinal, storedpack.GetKey(id))
		if at != packlist.NoLocation || err != nil && !errors.Is(err, blockcache.ErrDeferred) {
			return at, err
		}
		resultErr = cmp.Or(resultErr, err)
	}
	if at, err := l.locateInRuns(access, id, nil, runFilter{childOrdinal, true}); at != packlist.NoLocation || resultErr == nil {
		return at, err
	}
	return packlist.NoLocation, resultErr
}
