package memcache

// contentOverhead approximates the bytes of a map entry of a ContentCache.
const contentOverhead = 64

// ContentCache holds the inflated objects that one task used last, mostly as
// delta bases. It approximates LRU with two generations: a full generation
// replaces the previous one, whose entries survive only if they are used again.
// It is not safe for concurrent use.
type ContentCache[K comparable] struct {
	current, previous                map[K][]byte
	currentBytes, maxGenerationBytes int64
}

// NewContentCache returns an empty cache of about maxBytes. It allocates nothing.
func NewContentCache[K comparable](maxBytes int64) ContentCache[K] {
	return ContentCache[K]{maxGenerationBytes: maxBytes / 2}
}

// SetMaxBytes changes the limit. It evicts nothing.
func (c *ContentCache[K]) SetMaxBytes(maxBytes int64) { c.maxGenerationBytes = maxBytes / 2 }

// HasRoomFor reports whether Set would store content without starting a generation.
func (c *ContentCache[K]) HasRoomFor(content []byte) bool {
	return c.currentBytes+int64(cap(content))+contentOverhead <= c.maxGenerationBytes
}

// Get returns the content of key, which callers must not modify.
func (c *ContentCache[K]) Get(key K) (content []byte, isFound bool) {
	if content, isFound = c.current[key]; isFound {
		return content, true
	}
	if content, isFound = c.previous[key]; isFound {
		c.Set(key, content)
	}
	return content, isFound
}

// Set stores content. Content that exceeds the limit stays for one more call of
// Set, because it is usually the base of the next object that is read.
func (c *ContentCache[K]) Set(key K, content []byte) {
	byteCount := int64(cap(content)) + contentOverhead
	if c.currentBytes += byteCount; c.current == nil || c.currentBytes > c.maxGenerationBytes {
		c.current, c.previous, c.currentBytes = map[K][]byte{}, c.current, byteCount
	}
	c.current[key] = content
}
