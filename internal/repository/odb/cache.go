// Package odb is the object database: it finds and reads git objects by ID in the
// live packs of a repository state. The packages reach (sets of reachable objects),
// packgen (pack streams) and trailer (the indexes of a new pack) are built over it.
package odb

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"runtime"
	"time"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
	"github.com/veltrane/packlog/internal/repository/odb/packlist"
	"github.com/veltrane/packlog/internal/repository/odb/packreader"
	"github.com/veltrane/packlog/internal/repository/odb/readahead"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

const (
	// DefaultMemoryBytes is the default of CacheOptions.MemoryBytes.
	DefaultMemoryBytes = 512 << 20
	// DefaultIdleTimeout is the default of CacheOptions.IdleTimeout.
	DefaultIdleTimeout = 2 * time.Minute
	// derivedShare is the reciprocal of the share of memory that computed results get.
	derivedShare = 8
	// maxSeededBytes is the largest pack that Cache.Seed copies whole.
	maxSeededBytes = 64 << 20
)

var (
	// ErrNotFound reports that no live pack has an object.
	ErrNotFound = packreader.ErrNotFound
	// ErrPackMissing reports that a pack was deleted after the state was read.
	ErrPackMissing = blockcache.ErrMissing
	// ErrDamaged reports stored bytes that differ from what was written.
	ErrDamaged = blockcache.ErrDamaged
)

// CacheOptions configures a Cache. The zero value is valid.
type CacheOptions struct {
	// MemoryBytes limits the memory cache; 0 selects DefaultMemoryBytes.
	MemoryBytes int64
	// IdleTimeout is the longest time that unused data stays in memory; 0
	// selects DefaultIdleTimeout.
	IdleTimeout time.Duration
	// DiskBytes limits the disk cache, which takes what memory evicts; 0 disables it.
	DiskBytes int64
	// Directory holds the disk cache, and SpoolDirectory temporary files; "" selects os.TempDir.
	Directory, SpoolDirectory string
	// OnUnreadableLayer, if not nil, receives the key of a pack of a layer, or of a file of a routing run, that a request found missing or damaged.
	OnUnreadableLayer func(packKey string)
	// DetectsCorruption is that of blockcache.Options.
	DetectsCorruption bool
	// OnForcedDeferral is that of blockcache.Options, for tests.
	OnForcedDeferral func()
}

// CacheStats is a Cache's sizes and counters.
type CacheStats = blockcache.Stats

// Cache holds the pack data of all repositories of one process. Its entries are
// keyed by pack, and only a state that lists a pack can reach them.
type Cache struct {
	options   CacheOptions
	store     objstore.Store
	blocks    *blockcache.Cache
	derived   *packreader.DerivedCache
	orders    packlist.OrderCache
	resources Resources
}

// Resources is what the requests of a process share besides cached data.
type Resources struct {
	// EncodePermits limits the goroutines that compute new pack entries, for all
	// responses together, so that a push waits behind few of them.
	EncodePermits chan struct{}
}

// NewCache returns an empty cache. It starts no goroutine and creates no file.
func NewCache(store objstore.Store, options CacheOptions) (*Cache, error) {
	if options.MemoryBytes < 0 || options.DiskBytes < 0 || options.IdleTimeout < 0 {
		return nil, fmt.Errorf("invalid cache limits: memory %d, disk %d and idle timeout %s must not be negative",
			options.MemoryBytes, options.DiskBytes, options.IdleTimeout)
	}
	options.MemoryBytes = cmp.Or(options.MemoryBytes, DefaultMemoryBytes)
	options.IdleTimeout = cmp.Or(options.IdleTimeout, DefaultIdleTimeout)
	derivedBytes := options.MemoryBytes / derivedShare
	return &Cache{
		options: options, store: store,
		resources: Resources{EncodePermits: make(chan struct{}, runtime.GOMAXPROCS(0))},
		blocks: blockcache.New(store, blockcache.Options{
			MemoryBytes: options.MemoryBytes - derivedBytes, IdleTimeout: options.IdleTimeout,
			DiskBytes: options.DiskBytes, DiskDirectory: options.Directory, SpoolDirectory: options.SpoolDirectory, OnForcedDeferral: options.OnForcedDeferral,
			DetectsCorruption: options.DetectsCorruption,
		}),
		derived: packreader.NewDerivedCache(derivedBytes, options.IdleTimeout),
	}, nil
}

func (c *Cache) newReader(packs *packlist.List) *packreader.Reader {
	reader := packreader.New(c.blocks, c.derived, packs)
	reader.SetUnreadableRunHandler(c.options.OnUnreadableLayer)
	return reader
}

// Seed caches a pack that this process has just stored, so that it need not be
// read back. source holds the stored pack from offset 0. Of a pack that would
// displace much of the cache, only the index and the prefix are kept.
func (c *Cache) Seed(seeded *repostate.Pack, source io.ReaderAt) {
	if seeded == nil {
		return
	}
	stored, err := packreader.OpenStoredPack(c.blocks.NewReader(nil), seeded)
	if err != nil {
		return
	}
	spans := []blockcache.Span{stored.GetFileSpan()}
	if seeded.Size > min(c.options.MemoryBytes/8, maxSeededBytes) {
		spans = readahead.ListFirstSpans(stored, readahead.ScopeHistory)
	}
	stored.File.Seed(context.Background(), source, spans...)
}

// Discard frees the memory of packs that are unlikely to be read again, without
// moving them to the disk cache. It keeps what Seed cached.
func (c *Cache) Discard(packs []*repostate.Pack) {
	for _, discarded := range packs {
		c.blocks.Discard(discarded.Key, discarded.Size)
	}
}

// GetStore returns the store that c reads.
func (c *Cache) GetStore() objstore.Store { return c.store }

// GetStats returns the current sizes and counters.
func (c *Cache) GetStats() CacheStats {
	stats := c.blocks.GetStats()
	stats.MemoryBytes += c.derived.GetByteCount()
	return stats
}

// Close cancels the reads in flight, stops the timers and releases all cached data.
func (c *Cache) Close() {
	c.blocks.Close()
	c.derived.Close()
}
