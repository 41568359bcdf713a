// Package memcache has two size-limited in-memory caches: Cache, which the
// requests of a process share, and ContentCache, which belongs to one task.
package memcache

import (
	"iter"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/maypok86/otter/v2"
)

// entryOverhead approximates the bytes of an entry's key and bookkeeping.
const entryOverhead = 192

// Options configures a Cache.
type Options[K comparable, V any] struct {
	MaxBytes int64
	// IdleTimeout is the longest time that an unused entry stays.
	IdleTimeout time.Duration
	// OnEviction, if set, receives the entries that are dropped for size or idleness.
	OnEviction func(key K, value V)
}

// Cache also drops idle entries. It holds a timer only while it has entries,
// and no goroutine. It is safe for concurrent use.
type Cache[K comparable, V any] struct {
	options Options[K, V]
	entries table[K, *entry[V]]

	mutex      sync.Mutex
	sweepTimer *time.Timer
	isClosed   bool
}

// table hides the type *otter.Cache, whose methods Go would compile again for every package that can reach it.
type table[K comparable, V any] interface {
	GetIfPresent(key K) (V, bool)
	Set(key K, value V) (V, bool)
	SetIfAbsent(key K, value V) (V, bool)
	Invalidate(key K) (V, bool)
	InvalidateAll()
	All() iter.Seq2[K, V]
	CleanUp()
	WeightedSize() uint64
	EstimatedSize() int
}

type entry[V any] struct {
	value  V
	weight uint32
	// isIdle is set by a sweep and cleared by a read. The next sweep drops the entry.
	isIdle atomic.Bool
}

// New returns an empty cache.
func New[K comparable, V any](options Options[K, V]) *Cache[K, V] {
	cache := &Cache[K, V]{options: options}
	cache.entries = otter.Must(&otter.Options[K, *entry[V]]{
		MaximumWeight: uint64(max(options.MaxBytes, 1)),
		Weigher:       func(_ K, stored *entry[V]) uint32 { return stored.weight },
		// The default executor starts a goroutine, and so wakes a thread, for each write.
		Executor: func(task func()) { task() },
		OnDeletion: func(event otter.DeletionEvent[K, *entry[V]]) {
			if event.WasEvicted() && options.OnEviction != nil {
				go options.OnEviction(event.Key, event.Value.value)
			}
		},
	})
	return cache
}

// Get returns the value of key.
func (c *Cache[K, V]) Get(key K) (value V, isFound bool) {
	stored, isFound := c.entries.GetIfPresent(key)
	if !isFound {
		return value, false
	}
	if stored.isIdle.Load() {
		stored.isIdle.Store(false)
	}
	return stored.value, true
}

// Set stores value, which occupies byteCount bytes.
func (c *Cache[K, V]) Set(key K, value V, byteCount int64) {
	c.entries.Set(key, newEntry(value, byteCount))
	c.scheduleSweep()
}

// SetIfAbsent stores value unless key is present, and returns the stored value.
func (c *Cache[K, V]) SetIfAbsent(key K, value V, byteCount int64) V {
	stored, _ := c.entries.SetIfAbsent(key, newEntry(value, byteCount))
	c.scheduleSweep()
	return stored.value
}

// Delete drops key without calling OnEviction.
func (c *Cache[K, V]) Delete(key K) { c.entries.Invalidate(key) }

// GetByteCount returns the total size of the entries.
func (c *Cache[K, V]) GetByteCount() int64 {
	c.entries.CleanUp()
	return int64(c.entries.WeightedSize())
}

// Close drops every entry and stops the timer.
func (c *Cache[K, V]) Close() {
	c.mutex.Lock()
	c.isClosed = true
	if c.sweepTimer != nil {
		c.sweepTimer.Stop()
	}
	c.mutex.Unlock()
	c.entries.InvalidateAll()
}

func newEntry[V any](value V, byteCount int64) *entry[V] {
	return &entry[V]{value: value, weight: uint32(min(byteCount+entryOverhead, math.MaxUint32))}
}

func (c *Cache[K, V]) scheduleSweep() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.sweepTimer == nil && !c.isClosed {
		c.sweepTimer = time.AfterFunc(c.options.IdleTimeout/2, c.sweepIdleEntries)
	}
}

func (c *Cache[K, V]) sweepIdleEntries() {
	for key, stored := range c.entries.All() {
		if stored.isIdle.Swap(true) {
			c.entries.Invalidate(key)
			c.notifyEviction(key, stored)
		}
	}
	c.entries.CleanUp()
	c.mutex.Lock()
	c.sweepTimer = nil
	c.mutex.Unlock()
	if c.entries.EstimatedSize() > 0 {
		c.scheduleSweep()
	}
}

func (c *Cache[K, V]) notifyEviction(key K, stored *entry[V]) {
	if c.options.OnEviction != nil {
		c.options.OnEviction(key, stored.value)
	}
}
