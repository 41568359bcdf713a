package packreader

import (
	"context"
	"sync"

	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/repository/odb/memcache"
	"github.com/veltrane/packlog/internal/repository/odb/packlist"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

const (
	minContentCacheBytes  = 512 << 10
	maxContentCacheBytes  = 32 << 20
	maxCachedContentBytes = maxContentCacheBytes / cacheBytesPerContentByte
	// cacheBytesPerContentByte is how many times a cache should fit its largest object.
	cacheBytesPerContentByte = 4
)

// contentCache holds the inflated objects of one reader. Their size cannot be told from that of the
// packs, so growth beyond reservedBytes is charged to the request. It is safe for concurrent use.
type contentCache struct {
	mutex   sync.Mutex
	entries memcache.ContentCache[packlist.Location]
	// reservedBytes is covered by the reservation of every read, and chargedBytes by admission.TryGrowCache.
	reservedBytes, chargedBytes int64
}

func (c *contentCache) initialize(packs []*repostate.Pack) {
	c.reservedBytes = minContentCacheBytes
	for index := 0; index < len(packs) && c.reservedBytes < maxContentCacheBytes; index++ {
		c.reservedBytes = min(c.reservedBytes+packs[index].Size, maxContentCacheBytes)
	}
	c.entries.SetMaxBytes(c.reservedBytes)
}

// getContent returns nil if the object is not cached.
func (c *contentCache) getContent(at packlist.Location) []byte {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	content, _ := c.entries.Get(at)
	return content
}

// setContent accepts a nil ctx, which is that of a read of a local file.
func (c *contentCache) setContent(ctx context.Context, at packlist.Location, content []byte) {
	if len(content) > maxCachedContentBytes {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	capacity, minCapacity := c.reservedBytes+c.chargedBytes, cacheBytesPerContentByte*int64(len(content))
	if capacity < maxContentCacheBytes && (capacity < minCapacity || !c.entries.HasRoomFor(content)) {
		c.grow(ctx, min(max(2*capacity, minCapacity), maxContentCacheBytes)-capacity)
	}
	if int64(len(content)) <= (c.reservedBytes+c.chargedBytes)/2 { // The size of one generation.
		c.entries.Set(at, content)
	}
}

// grow unlocks the mutex meanwhile.
func (c *contentCache) grow(ctx context.Context, byteCount int64) {
	c.mutex.Unlock()
	isGranted := ctx == nil || admission.TryGrowCache(ctx, byteCount, func() { c.shrink(byteCount) })
	c.mutex.Lock()
	if isGranted {
		c.chargedBytes += byteCount
		c.entries.SetMaxBytes(min(c.reservedBytes+c.chargedBytes, maxContentCacheBytes))
	}
}

func (c *contentCache) shrink(byteCount int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.chargedBytes -= byteCount
	c.entries = memcache.NewContentCache[packlist.Location](c.reservedBytes + c.chargedBytes)
}

// LimitUnchargedCache suits a request that has reserved only byteCount for inflated objects. Further ones are charged to it.
func (r *ContentReader) LimitUnchargedCache(byteCount int64) {
	c := &r.cache
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.reservedBytes = min(c.reservedBytes, byteCount)
	c.entries.SetMaxBytes(c.reservedBytes + c.chargedBytes)
}
