package repack

// contentCache keeps recently used objects in two generations: when the current
// one is full it becomes the previous one, whose objects survive only if they
// are used again. That approximates LRU without a list.
type contentCache struct {
	current, previous map[int32][]byte
	// currentSize counts up to half of the cache's limit.
	currentSize, generationLimit int64
}

// cacheEntryOverhead is the approximate memory of a map entry.
const cacheEntryOverhead = 64

func newContentCache(limit int64) contentCache {
	return contentCache{current: make(map[int32][]byte), generationLimit: limit / 2}
}

func (c *contentCache) getContent(index int32) (content []byte, found bool) {
	if content, found = c.current[index]; found {
		return content, true
	}
	if content, found = c.previous[index]; found {
		c.addContent(index, content)
	}
	return content, found
}

// addContent keeps even an object that exceeds the limit, until the next but
// one is added: it is usually the base of the next object that is read.
func (c *contentCache) addContent(index int32, content []byte) {
	size := int64(cap(content)) + cacheEntryOverhead
	if c.currentSize += size; c.currentSize > c.generationLimit {
		c.previous, c.current, c.currentSize = c.current, make(map[int32][]byte), size
	}
	c.current[index] = content
}
