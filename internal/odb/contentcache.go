package odb

import "sync"

const (
	// maxGenerationBytes limits each of the two generations of a contentCache.
	maxGenerationBytes = 16 << 20
	contentOverhead    = 64
)

// contentCache holds the inflated objects that one view used last, mostly as
// delta bases. A walk reuses an object for a while and then never again, so
// eviction goes by recency alone: a full generation replaces the previous one.
type contentCache struct {
	mutex             sync.Mutex
	current, previous map[location][]byte
	currentBytes      int
}

// get returns nil if the object is not cached.
func (c *contentCache) get(at location) []byte {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	content := c.current[at]
	if content == nil {
		if content = c.previous[at]; content != nil {
			c.addToCurrent(at, content)
		}
	}
	return content
}

func (c *contentCache) set(at location, content []byte) {
	if len(content) <= maxGenerationBytes/2 {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.addToCurrent(at, content)
	}
}

func (c *contentCache) addToCurrent(at location, content []byte) {
	if c.currentBytes += len(content) + contentOverhead; c.current == nil || c.currentBytes > maxGenerationBytes {
		c.current, c.previous, c.currentBytes = map[location][]byte{}, c.current, len(content)+contentOverhead
	}
	c.current[at] = content
}
