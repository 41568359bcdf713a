package odb

import (
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
	"github.com/veltrane/packlog/internal/repository/odb/memcache"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// view reads one packList, and fails with ErrPackMissing if one of its packs is
// gone. It is safe for concurrent use.
type view struct {
	packs  *packList
	reader *blockcache.Reader
	// opened is indexed by ordinal, and filled on demand.
	opened []atomic.Pointer[storedpack.Pack]
	// derived is nil if computed results must not be shared.
	derived  *memcache.Cache[derivedKey, any]
	contents contentCache
	// prefetched has the locations that the last Prefetch found. The map is immutable.
	prefetched atomic.Pointer[map[object.ID]location]
	// commitLocations maps the IDs of commits that were read to the location of one of their copies.
	commitLocations sync.Map
	// scope is the widest one that has been read ahead.
	scope          atomic.Int32
	readAheadMutex sync.Mutex
	// smallPackRoundCount counts the sequential loads of packs that have a filter.
	smallPackRoundCount atomic.Int32
}

func (c *Cache) newView(packs *packList) *view {
	created := &view{packs: packs, derived: c.derived, opened: make([]atomic.Pointer[storedpack.Pack], len(packs.ordered))}
	created.contents.entries = memcache.NewContentCache[location](maxContentCacheBytes)
	created.reader = c.blocks.NewReader(created.planReadAhead)
	return created
}

func (v *view) openPack(ordinal int) (*storedpack.Pack, error) {
	if stored := v.opened[ordinal].Load(); stored != nil {
		return stored, nil
	}
	stored, err := openStoredPack(v.reader, v.packs.ordered[ordinal])
	if err != nil {
		return nil, err
	}
	stored.File.Tag = ordinal
	v.opened[ordinal].CompareAndSwap(nil, stored)
	return v.opened[ordinal].Load(), nil
}

func openStoredPack(reader *blockcache.Reader, listed *repostate.Pack) (*storedpack.Pack, error) {
	summary, err := storedpack.ParseSummary(listed.Summary)
	if err != nil {
		return nil, fmt.Errorf("open pack %s: %w", listed.Key, err)
	}
	if summary.ObjectCount != listed.ObjectCount || summary.Checksums.GetFileSize() > listed.Size {
		return nil, fmt.Errorf("%w: %s: the summary contradicts the size %d or the object count %d",
			ErrDamaged, listed.Key, listed.Size, listed.ObjectCount)
	}
	return storedpack.Open(summary, reader.OpenFile(listed.Key, summary.Checksums)), nil
}

func (v *view) openLocation(at location) (stored *storedpack.Pack, position uint32, err error) {
	ordinal, position := v.packs.splitLocation(at)
	stored, err = v.openPack(ordinal)
	return stored, position, err
}

// readRow sets row to the row at a location.
func (v *view) readRow(access *blockcache.Access, at location, row *storedpack.Row) error {
	stored, position, err := v.openLocation(at)
	if err != nil {
		return err
	}
	return stored.ReadRow(access, position, row)
}
