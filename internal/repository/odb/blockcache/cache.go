// Package blockcache reads immutable store objects in checksummed blocks,
// through a memory cache and a disk cache. It merges adjacent reads into one
// request, and shares the requests in flight among all readers.
package blockcache

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/odb/memcache"
)

const (
	// BlockSize is the unit of reads and of checksums. It is part of the stored format.
	BlockSize = 32 << 10
	// blocksPerChunk is the width of a blockMask.
	blocksPerChunk = 64
	// ChunkSize is the unit of eviction, and the length of the largest request.
	ChunkSize = blocksPerChunk * BlockSize
)

// ErrDamaged is wrapped by every error for stored bytes that differ from what was written.
var ErrDamaged = errors.New("stored pack is damaged")

// ErrMissing is wrapped by every MissingError.
var ErrMissing = errors.New("pack is not in the store")

// MissingError reports that the store no longer has Key, or else its attachment with AttachmentKey.
type MissingError struct{ Key, AttachmentKey string }

func (e *MissingError) Error() string { return ErrMissing.Error() + ": " + e.DescribeKey() }

// DescribeKey returns Key, and AttachmentKey if that is set.
func (e *MissingError) DescribeKey() string {
	if e.AttachmentKey == "" {
		return e.Key
	}
	return e.AttachmentKey + " (an attachment of " + e.Key + ")"
}

// Unwrap returns ErrMissing.
func (e *MissingError) Unwrap() error { return ErrMissing }

// DamageError reports that the bytes of Key are truncated or fail their checksum.
type DamageError struct{ Key, Description string }

func (e *DamageError) Error() string { return ErrDamaged.Error() + ": " + e.Description }

// Unwrap returns ErrDamaged.
func (e *DamageError) Unwrap() error { return ErrDamaged }

// Options configures a Cache.
type Options struct {
	MemoryBytes int64
	// IdleTimeout is the longest time that an unused chunk stays in memory.
	IdleTimeout time.Duration
	// DiskBytes is the size of the disk cache. 0 disables it.
	DiskBytes int64
	// DiskDirectory holds the disk cache's file.
	DiskDirectory string
	// SpoolDirectory is the result of Reader.GetTemporaryDirectory.
	SpoolDirectory string
	// DetectsCorruption reports a DamageError for a key whose reads the store fails while it serves others. Each retry of
	// a read then costs another request, so servers leave it off. See journal/bugs/minio-corrupt-pack-blocks-recovery.md.
	DetectsCorruption bool
	// OnForcedDeferral is for tests. If it is set, RunBatch defers the first read of
	// each span by each item, also if its blocks are in memory, and calls it.
	OnForcedDeferral func()
}

// Stats counts chunk lookups and loaded bytes since the cache was created.
type Stats struct {
	// MemoryBytes and DiskBytes are the current sizes.
	MemoryBytes, DiskBytes int64
	// MemoryHits and MemoryMisses count the first use of a chunk by each Reader.
	MemoryHits, MemoryMisses int64
	// DiskBytesRead and StoreBytesRead count the bytes loaded into memory.
	DiskBytesRead, StoreBytesRead int64
}

// Cache is safe for concurrent use.
type Cache struct {
	store             objstore.Store
	detectsCorruption bool
	// corruptKeys holds the keys whose reads have failed for a whole retry period, so that a later read need not wait as long.
	corruptKeys      sync.Map
	memoryBytes      int64
	diskBytes        int64
	directory        string
	chunks           *memcache.Cache[chunkKey, *chunk]
	copies           *memcache.Cache[string, Copy]
	transient        transientQueue
	disk             *diskCache
	queue            *loadQueue
	onForcedDeferral func()
	// closed is done after Close, and cancels the loads in flight.
	closed context.Context
	close  context.CancelFunc

	memoryHits, memoryMisses      atomic.Int64
	diskBytesRead, storeBytesRead atomic.Int64
}

// New returns an empty cache of the objects of store.
func New(store objstore.Store, options Options) *Cache {
	cache := &Cache{
		store: store, detectsCorruption: options.DetectsCorruption, memoryBytes: options.MemoryBytes, diskBytes: options.DiskBytes,
		directory: options.SpoolDirectory, disk: newDiskCache(options), onForcedDeferral: options.OnForcedDeferral,
	}
	cache.queue = newLoadQueue()
	cache.closed, cache.close = context.WithCancel(context.Background())
	cache.chunks = memcache.New(memcache.Options[chunkKey, *chunk]{
		MaxBytes:    options.MemoryBytes,
		IdleTimeout: options.IdleTimeout,
		OnEviction:  cache.disk.writeChunk,
	})
	cache.copies = memcache.New(memcache.Options[string, Copy]{MaxBytes: maxCopyTableBytes, IdleTimeout: copyIdleTimeout})
	return cache
}

// GetStats returns the cache's counters.
func (c *Cache) GetStats() Stats {
	return Stats{
		MemoryBytes:    c.chunks.GetByteCount(),
		DiskBytes:      c.disk.getByteCount(),
		MemoryHits:     c.memoryHits.Load(),
		MemoryMisses:   c.memoryMisses.Load(),
		DiskBytesRead:  c.diskBytesRead.Load(),
		StoreBytesRead: c.storeBytesRead.Load(),
	}
}

// Discard drops from memory what was loaded, rather than seeded, of the first size bytes of key.
func (c *Cache) Discard(key string, size int64) {
	for index := range divideRoundingUp(size, ChunkSize) {
		if cached, isFound := c.chunks.Get(chunkKey{key, index}); isFound && !cached.isSeeded.Load() {
			c.chunks.Delete(cached.key)
		}
	}
}

// Close cancels the loads in flight and releases the memory and the disk space.
func (c *Cache) Close() {
	c.close()
	c.chunks.Close()
	c.copies.Close()
	c.disk.close()
}

// getChunk returns the cached chunk, or a new one without blocks. isFirstUse refers to reader.
func (c *Cache) getChunk(key chunkKey, size int64, reader *Reader, isFirstUse bool) *chunk {
	isTransientUse := reader.exceedsCache()
	if cached, isFound := c.chunks.Get(key); isFound {
		c.memoryHits.Add(1)
		if isFirstUse {
			cached.isDiskEligible.Store(true)
		}
		if !isTransientUse {
			cached.isTransient.Store(false)
		}
		return cached
	}
	c.memoryMisses.Add(1)
	created := newChunk(key, size)
	created.isTransient.Store(isTransientUse)
	created.isDiskEligible.Store(isTransientUse && reader.fitsDiskCache())
	return c.chunks.SetIfAbsent(key, created, created.byteCount.Load())
}
