package odb

import (
	"sync"

	"github.com/veltrane/packlog/internal/repository/odb/memcache"
)

const (
	maxContentCacheBytes  = 32 << 20
	maxCachedContentBytes = maxContentCacheBytes / 4
)

// contentCache holds the inflated objects of one view. It is safe for concurrent use.
type contentCache struct {
	mutex   sync.Mutex
	entries memcache.ContentCache[location]
}

// getContent returns nil if the object is not cached.
func (c *contentCache) getContent(at location) []byte {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	content, _ := c.entries.Get(at)
	return content
}

func (c *contentCache) setContent(at location, content []byte) {
	if len(content) <= maxCachedContentBytes {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.entries.Set(at, content)
	}
}
