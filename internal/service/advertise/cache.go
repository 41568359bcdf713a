package advertise

import (
	"runtime"
	"slices"
	"sync"
	"weak"

	"github.com/veltrane/packlog/internal/repository/repostate"
)

// entryOverhead approximates the memory of a cache entry without its data.
const entryOverhead = 256

var textPool = sync.Pool{New: func() any { return new([]byte) }}

// Cache holds the encodings of ref runs for all repositories of a process. It
// refers to runs weakly: an entry disappears when no state holds its refs.
type Cache struct {
	maxSize int64

	mutex   sync.Mutex
	size    int64
	entries map[cacheKey]*cacheEntry
}

type cacheKey struct {
	version weak.Pointer[repostate.RunVersion]
	// formerHeads replaces version in the key of a Listing.formerHeads, which is immutable.
	formerHeads  weak.Pointer[byte]
	names        repostate.NameRange
	style        lineStyle
	isCompressed bool
}

func newCacheKey(refs repostate.RefRun, style lineStyle, isCompressed bool) cacheKey {
	return cacheKey{version: weak.Make(refs.Version), names: refs.Names, style: style, isCompressed: isCompressed}
}

type cacheEntry struct {
	once    sync.Once
	segment segment
	cleanup runtime.Cleanup
	// size is the entry's share of Cache.size.
	size int64
}

// NewCache returns a Cache that holds at most maxSize bytes.
func NewCache(maxSize int64) *Cache {
	return &Cache{maxSize: maxSize, entries: map[cacheKey]*cacheEntry{}}
}

// GetSize returns the bytes in use.
func (c *Cache) GetSize() int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.size
}

// getSegment returns the encoding of refs. Concurrent callers share one computation.
func (c *Cache) getSegment(refs repostate.RefRun, style lineStyle, isCompressed bool) segment {
	return getOrEncodeSegment(c, newCacheKey(refs, style, isCompressed), refs.Version, func() segment { return encodeRefs(refs, style, isCompressed) })
}

// getFormerHeadSegment returns the lines that keep a shallow client, whose base the default
// branch has left, from sending its whole tree. See journal/former-heads.md.
func (c *Cache) getFormerHeadSegment(ids []byte, idSize int, isCompressed bool) segment {
	source := &ids[0]
	return getOrEncodeSegment(c, cacheKey{formerHeads: weak.Make(source), isCompressed: isCompressed}, source, func() segment {
		var text []byte
		for id := range slices.Chunk(ids, idSize) {
			text = appendRefLine(text, id, haveName, "")
		}
		return newSegment(text, isCompressed)
	})
}

func getOrEncodeSegment[Source any](c *Cache, key cacheKey, source *Source, encode func() segment) segment {
	entry := getOrAddEntry(c, key, source)
	entry.once.Do(func() {
		entry.segment = encode()
		c.accountEntry(key, entry)
	})
	return entry.segment
}

func encodeRefs(refs repostate.RefRun, style lineStyle, isCompressed bool) segment {
	text := textPool.Get().(*[]byte)
	defer textPool.Put(text)
	*text = (*text)[:0]
	for ref := range refs.All() {
		*text = appendRef(*text, &ref, style, "")
	}
	return newSegment(*text, isCompressed)
}

func (c *Cache) hasEntry(key cacheKey) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.entries[key] != nil
}

// getOrAddEntry returns an entry that is removed when source becomes unreachable.
func getOrAddEntry[Source any](c *Cache, key cacheKey, source *Source) *cacheEntry {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entry := c.entries[key]
	if entry == nil {
		entry = &cacheEntry{cleanup: runtime.AddCleanup(source, c.removeEntry, key)}
		c.entries[key] = entry
	}
	return entry
}

// accountEntry charges an encoded entry and evicts down to maxSize. Eviction is
// in random map order: a listing scans its chunks cyclically, so LRU would miss
// every chunk of a repository that is slightly larger than the cache.
func (c *Cache) accountEntry(key cacheKey, entry *cacheEntry) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.entries[key] == entry {
		entry.size = int64(cap(entry.segment.data)+len(key.names.First)+len(key.names.End)) + entryOverhead
		c.size += entry.size
	}
	for victim := range c.entries {
		if c.size <= c.maxSize {
			break
		}
		c.removeEntryLocked(victim)
	}
}

func (c *Cache) removeEntry(key cacheKey) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.removeEntryLocked(key)
}

func (c *Cache) removeEntryLocked(key cacheKey) {
	if entry := c.entries[key]; entry != nil {
		entry.cleanup.Stop()
		c.size -= entry.size
		delete(c.entries, key)
	}
}
