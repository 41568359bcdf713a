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
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// VisitRouted calls visit, until it returns false, for the entries of covered that table has for the prefixes from first to last.
// If the run is unreadable, it searches the tables of its packs, in the same order, and may also visit other entries.
func (l *Locator) VisitRouted(
	access *blockcache.Access, covered packlist.CoveredPacks, table routing.Table, first, last routing.Prefix, visit func(ordinal int, position uint32) bool,
) error {
	err := l.routes.VisitPositions(access, covered.GetRun(), table, first, last, func(runPosition uint32) bool {
		ordinal, position, isListed := covered.SplitPosition(runPosition)
		return !isListed || visit(ordinal, position)
	})
	if errors.Is(err, routing.ErrUnreadable) {
		return l.searchCoveredTables(access, covered, first.GetKey(), last.GetKey(), visit)
	}
	return err
}

// searchCoveredTables visits nothing after a pack that is deferred, but requests the later tables for the same round.
func (l *Locator) searchCoveredTables(access *blockcache.Access, covered packlist.CoveredPacks, firstKey, lastKey uint32, visit func(int, uint32) bool) (resultErr error) {
	isStopped := false
	for ordinal, end := covered.GetOrdinals(); ordinal < end && !isStopped; ordinal++ {
		stored, err := l.index.OpenPack(ordinal)
		if err == nil {
			err = stored.VisitKeys(access, firstKey, lastKey, func(_, position uint32) {
				isStopped = isStopped || resultErr != nil || !visit(ordinal, position)
			})
		}
		if resultErr = cmp.Or(resultErr, err); err != nil && !errors.Is(err, blockcache.ErrDeferred) {
			break
		}
	}
	return resultErr
}

// recentObjectCount is the number of objects in the newest runs that a search reads first: a little over an hour of 1,000 pushes a second.
const recentObjectCount = 1 << 27

// locateCovered returns the lowest location of id in the packs that routing runs cover, and sets row to its row. If row is nil, it
// compares only the prefix of id. The blocks of the recent runs load in one round, and those of all others in a second.
func (l *Locator) locateCovered(access *blockcache.Access, id *object.ID, row *storedpack.Row) (packlist.Location, error) {
	return l.locateInRuns(access, id, row, runFilter{})
}

// runFilter selects the runs of a search for any copy. The zero value selects all.
type runFilter struct {
	// firstOrdinal omits the runs that are newer than that of its pack.
	firstOrdinal int
	isRecentOnly bool
}

func (l *Locator) newRunFilter(isRecentOnly bool) runFilter {
	return runFilter{int(l.descendantOrdinal.Load()), isRecentOnly}
}

// ExpectAncestors makes later searches for old commits start at the run in which LocateOldCommits has found descendant.
func (l *Locator) ExpectAncestors(descendant object.ID) {
	if at, isKnown := l.commitLocations.Load(descendant); isKnown {
		if ordinal, _ := l.index.Packs.SplitLocation(at.(packlist.Location)); l.index.Packs.IsCovered(ordinal) {
			l.descendantOrdinal.Store(int64(ordinal))
		}
	}
}

// locateInRuns is locateCovered for the runs of filter.
func (l *Locator) locateInRuns(access *blockcache.Access, id *object.ID, row *storedpack.Row, filter runFilter) (_ packlist.Location, resultErr error) {
	if !l.index.Packs.HasCoveredPacks() {
		return packlist.NoLocation, nil
	}
	var searchedCount int64
	for covered := range l.index.Packs.IterateCovered() {
		if _, end := covered.GetOrdinals(); end <= filter.firstOrdinal {
			continue
		}
		isRecent := searchedCount < recentObjectCount
		searchedCount += int64(covered.GetRun().ObjectCount)
		at, err := l.locateInRun(access, covered, id, row)
		switch isDeferred := errors.Is(err, blockcache.ErrDeferred); {
		case resultErr == nil && (at != packlist.NoLocation || err != nil && !isDeferred):
			return at, err
		case at != packlist.NoLocation:
			return packlist.NoLocation, resultErr
		}
		if resultErr = cmp.Or(resultErr, err); (resultErr != nil || filter.isRecentOnly) && isRecent && searchedCount >= recentObjectCount {
			break
		}
	}
	return packlist.NoLocation, resultErr
}

func (l *Locator) locateInRun(access *blockcache.Access, covered packlist.CoveredPacks, id *object.ID, row *storedpack.Row) (found packlist.Location, packErr error) {
	found = packlist.NoLocation
	prefix := routing.GetPrefix(id)
	err := l.VisitRouted(access, covered, l.routingTable, prefix, prefix, func(ordinal int, position uint32) bool {
		at := l.index.Packs.JoinLocation(ordinal, position, true)
		if packErr = l.index.Packs.CheckLocated(ordinal); packErr == nil && row != nil {
			packErr = l.index.ReadRow(access, at, row)
		}
		if packErr == nil && (row == nil || row.HasID(id)) {
			found = at
		}
		return packErr == nil && found == packlist.NoLocation
	})
	return found, cmp.Or(err, packErr)
}

// LocateOldCommits records the locations that the routing index has for those of ids that are commits or tags. It skips the IDs that a filter matches.
// It does the same for likelyIDs in the recent runs alone.
func (l *Locator) LocateOldCommits(ctx context.Context, ids, likelyIDs []object.ID) (isFound []bool, _ error) {
	requiredCount, ids := len(ids), slices.Concat(ids, likelyIDs)
	commits, isFound := l.ForCommits(), make([]bool, len(ids))
	var row storedpack.Row
	var detached detachedPacks
	err := l.index.Blocks.RunBatch(ctx, len(ids), func(access *blockcache.Access, index int) error {
		if len(l.index.Packs.ListFilterMatches(storedpack.GetKey(&ids[index]))) > 0 {
			return nil
		}
		filter := l.newRunFilter(index >= requiredCount)
		at, err := commits.locateInRuns(access, &ids[index], nil, filter)
		if at != packlist.NoLocation {
			graphErr := l.requireSmallGraph(access, at)
			if at, err = commits.locateInRuns(access, &ids[index], &row, filter); cmp.Or(err, graphErr) != nil {
				return detached.absorbError(cmp.Or(err, graphErr))
			}
		}
		if isFound[index] = at != packlist.NoLocation; isFound[index] {
			l.commitLocations.Store(ids[index], at)
		}
		return detached.absorbError(err)
	})
	return isFound[:requiredCount], cmp.Or(err, detached.getError())
}

// ExpectOldCommits makes later searches for commits read the routing index and then the segments, before the recent packs.
func (l *Locator) ExpectOldCommits() { l.expectsOldCommits.Store(true) }

func (l *Locator) locateExpectedOldCommit(access *blockcache.Access, id *object.ID, row *storedpack.Row) (packlist.Location, error) {
	if l.routingTable != routing.Commits || !l.expectsOldCommits.Load() {
		return packlist.NoLocation, nil
	}
	segments := make([]int, l.index.Packs.CountOptimizedPacks())
	for ordinal := range segments {
		segments[ordinal] = ordinal
	}
	// Each segment costs about as many reads as each run, so the fewer of them come first.
	if at, err := l.locateInRuns(access, id, row, l.newRunFilter(len(segments) < len(l.index.Packs.GetRuns()))); at != packlist.NoLocation || err != nil {
		return at, err
	}
	if at, err := l.locateAnyCopy(access, segments, id, row); at != packlist.NoLocation || err != nil {
		return at, err
	}
	return l.locateCovered(access, id, row)
}

// maxEarlyGraphBytes covers the commit graph of about 10,000 pushes.
const maxEarlyGraphBytes = 1 << 20

// requireSmallGraph saves the three dependent reads of a commit's record and parents.
func (l *Locator) requireSmallGraph(access *blockcache.Access, at packlist.Location) error {
	stored, _, err := l.index.OpenLocation(at)
	if err != nil || stored.GetGraphSpan().Length > maxEarlyGraphBytes {
		return err
	}
	return access.Require(stored.GetGraphSpan())
}

// locateCoveredCommit is locateCovered on speculation, in the recent runs. Few trees and blobs that a request needs are only in
// covered packs, and each would cost a read per run, so it finds nothing unless l is a result of ForCommits.
func (l *Locator) locateCoveredCommit(access *blockcache.Access, id *object.ID, row *storedpack.Row) (packlist.Location, error) {
	if l.routingTable != routing.Commits {
		return packlist.NoLocation, nil
	}
	return l.locateInRuns(access, id, row, l.newRunFilter(true))
}

// minKeysPerChunk is the number of keys of a batch for each chunk of a table, from which whole chunks save most of its requests.
const minKeysPerChunk = 16

// readAheadRuns starts to load the tables that keyCount keys would read almost whole, as far as the pins hold them.
func (l *Locator) readAheadRuns(ctx context.Context, keyCount int) {
	if keyCount < minKeysPerChunk || l.index.Blocks.UsesOnlyMemory {
		return
	}
	var spans []blockcache.Span
	budget := 2 * l.index.Blocks.GetRoundBytes()
	for covered := range l.index.Packs.IterateCovered() {
		for _, span := range l.routes.ListTableSpans(covered.GetRun(), l.routingTable, min(budget, int64(keyCount/minKeysPerChunk)*blockcache.ChunkSize)) {
			spans, budget = append(spans, span), budget-span.Length
		}
	}
	blockcache.StartLoads(ctx, spans...)
}

// detachedPacks collects the packs without locations that the items of a batch need, so that one new list serves them all.
type detachedPacks []*repostate.Pack

// absorbError returns err, unless that is a *packlist.DetachedError.
func (d *detachedPacks) absorbError(err error) error {
	if detached, isDetached := errors.AsType[*packlist.DetachedError](err); isDetached {
		*d = append(*d, detached.Packs...)
		return nil
	}
	return err
}

func (d *detachedPacks) getError() error {
	if len(*d) == 0 {
		return nil
	}
	return &packlist.DetachedError{Packs: slices.Clip(*d)}
}
