// Package packreader reads one list of stored packs by location. Every read
// takes a blockcache.Access or runs as a batch, so that reads share round trips.
package packreader

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
	"github.com/veltrane/packlog/internal/repository/odb/packlist"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// Reader joins the parts that read one packlist.List for one request. They fail
// with blockcache.ErrMissing if a pack is gone, and are safe for concurrent use.
type Reader struct {
	Index
	Locator    Locator
	Contents   ContentReader
	Commits    CommitReader
	Prefetcher Prefetcher
	Derived    *DerivedCache

	cache *blockcache.Cache
	// prefetched has the locations that the last Prefetch found. The map is immutable.
	prefetched atomic.Pointer[map[object.ID]packlist.Location]
}

// New does no I/O.
func New(cache *blockcache.Cache, derived *DerivedCache, packs *packlist.List) *Reader {
	r := &Reader{Derived: derived, cache: cache}
	r.Index = Index{Packs: packs, Blocks: cache.NewReader(r.Prefetcher.planRound), opened: newOpenedPacks(packs.CountPacks())}
	r.Prefetcher = Prefetcher{index: &r.Index, mainOrdinal: packs.FindMainPack()}
	r.Locator = Locator{index: &r.Index, derived: derived, prefetcher: &r.Prefetcher, searchesRecentFirst: packs.PrefersRecentPacks(), searchState: &searchState{}}
	r.Locator.routes.Blocks = r.Blocks
	r.Contents = ContentReader{index: &r.Index}
	r.Contents.cache.initialize(packs.Live)
	r.Commits = CommitReader{index: &r.Index, locator: &r.Locator, contents: &r.Contents, derived: derived}
	return r
}

// SetUnreadableRunHandler makes the reader pass report the key of a file of a routing run that is missing or damaged. Call it before the first read.
func (r *Reader) SetUnreadableRunHandler(report func(key string)) {
	r.Locator.routes.OnUnreadable = report
}

// PrependPack returns a Reader of first, which is not in the store yet, and then
// the packs of r. It shares no derived results, because first has no key.
func (r *Reader) PrependPack(first *storedpack.Pack) *Reader {
	combined := New(r.cache, nil, r.Packs.PrependPack(first.Format, &repostate.Pack{ObjectCount: first.ObjectCount}))
	combined.opened.addPack(0, first)
	combined.Locator.InterchangeableCount = r.Locator.InterchangeableCount + 1
	if main := r.opened.getPack(r.Prefetcher.mainOrdinal); main != nil {
		reopened, _ := combined.OpenPack(r.Prefetcher.mainOrdinal + 1) // r has opened the same pack.
		reopened.PrefersPrefix.Store(main.PrefersPrefix.Load())
	}
	return combined
}

// Prefetch loads the entries of ids and of their delta bases. It skips absent and huge objects.
func (r *Reader) Prefetch(ctx context.Context, ids []object.ID) error {
	locations := make(map[object.ID]packlist.Location, len(ids))
	defer r.prefetched.Store(&locations)
	return r.Locator.VisitForReading(ctx, ids, func(access *blockcache.Access, index int, at packlist.Location, row *storedpack.Row) error {
		locations[ids[index]] = at
		if row.Length > MaxBufferedEntryBytes {
			return nil
		}
		return r.Contents.Load(access, at)
	})
}

// LoadAll is Prefetch for objects that must exist and have expectedType. It returns their locations.
func (r *Reader) LoadAll(ctx context.Context, ids []object.ID, expectedType object.Type) ([]packlist.Location, error) {
	return requireLocations(ctx, ids, func(ctx context.Context, ids []object.ID) ([]packlist.Location, error) {
		locations := slices.Repeat([]packlist.Location{packlist.NoLocation}, len(ids))
		return locations, r.Locator.VisitForReading(ctx, ids, func(access *blockcache.Access, index int, at packlist.Location, row *storedpack.Row) error {
			locations[index] = at
			if err := checkType(row, expectedType); err != nil {
				return err
			}
			return r.Contents.Load(access, at)
		})
	})
}

// ReadObject returns an object's content, which callers must not modify, or ErrNotFound.
func (r *Reader) ReadObject(access *blockcache.Access, id object.ID) (object.Type, []byte, error) {
	var row storedpack.Row
	at, err := r.LocatePrefetched(access, id, &row)
	if err != nil {
		return 0, nil, err
	}
	content, err := r.Contents.Read(access, at)
	return row.Type, content, err
}

// LocatePrefetched is Locator.RequireLocation for any copy. It searches no lookup table for an ID of the last Prefetch.
func (r *Reader) LocatePrefetched(access *blockcache.Access, id object.ID, row *storedpack.Row) (packlist.Location, error) {
	if locations := r.prefetched.Load(); locations != nil {
		if at, isFound := (*locations)[id]; isFound {
			return at, r.ReadRow(access, at, row)
		}
	}
	if at, err := r.Locator.locateRecent(access, &id, row); at != packlist.NoLocation || err != nil {
		return at, err
	}
	return r.Locator.RequireLocation(access, id, row)
}
