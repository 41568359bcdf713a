package packreader

import (
	"time"
	"unsafe"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb/memcache"
	"github.com/veltrane/packlog/internal/repository/odb/packlist"
)

// IDBytes is the size of an object.ID in memory.
const IDBytes = int(unsafe.Sizeof(object.ID{}))

// DerivedCache holds results that were computed from stored objects, for all
// requests of a process. A nil cache holds nothing.
type DerivedCache struct {
	entries *memcache.Cache[DerivedKey, any]
}

// NewDerivedCache returns an empty cache.
func NewDerivedCache(maxBytes int64, idleTimeout time.Duration) *DerivedCache {
	return &DerivedCache{memcache.New(memcache.Options[DerivedKey, any]{MaxBytes: maxBytes, IdleTimeout: idleTimeout})}
}

// DerivedKey names a result that was computed from one object of one pack.
type DerivedKey struct {
	packKey  string
	position uint32
	variant  any
}

// NewDerivedKey returns the key of a result for the object at a location. As for a
// context key, variant must be comparable and of a type that only its package uses.
func NewDerivedKey(packs *packlist.List, at packlist.Location, variant any) DerivedKey {
	ordinal, position := packs.SplitLocation(at)
	return DerivedKey{packKey: packs.GetPack(ordinal).Key, position: position, variant: variant}
}

// NewVariantKey returns the key of a result that depends only on variant.
func NewVariantKey(variant any) DerivedKey { return DerivedKey{variant: variant} }

// GetDerived returns the result that was stored under key.
func GetDerived[T any](cache *DerivedCache, key DerivedKey) (value T, isFound bool) {
	if cache == nil {
		return value, false
	}
	cached, _ := cache.entries.Get(key)
	value, isFound = cached.(T)
	return value, isFound
}

// Set stores value, which occupies byteCount bytes.
func (c *DerivedCache) Set(key DerivedKey, value any, byteCount int) {
	if c != nil {
		c.entries.Set(key, value, int64(byteCount))
	}
}

// GetFilterRun implements packlist.FilterRunCache.
func (c *DerivedCache) GetFilterRun(key packlist.FilterRunKey) *packlist.FilterRun {
	run, _ := GetDerived[*packlist.FilterRun](c, DerivedKey{variant: key})
	return run
}

// SetFilterRun implements packlist.FilterRunCache.
func (c *DerivedCache) SetFilterRun(key packlist.FilterRunKey, run *packlist.FilterRun) {
	c.Set(DerivedKey{variant: key}, run, run.GetMemorySize())
}

// GetByteCount returns the total size of the results.
func (c *DerivedCache) GetByteCount() int64 { return c.entries.GetByteCount() }

// Close drops every result.
func (c *DerivedCache) Close() { c.entries.Close() }
