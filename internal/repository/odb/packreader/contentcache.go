package packreader

import (
	"sync"

	"github.com/veltrane/packlog/internal/repository/odb/memcache"
	"github.com/veltrane/packlog/internal/repository/odb/packlist"
)

const (
	maxContentCacheBytes  = 32 << 20
	maxCachedContentBytes = maxContentCacheBytes / 4
)

// contentCache holds the inflated objects of one reader. It is safe for concurrent use.
type contentCache struct {
	mutex   sync.Mutex
	entries memcache.ContentCache[packlist.Location]
}

// getContent returns nil if the object is not cached.
func (c *contentCache) getContent(at packlist.Location) []byte {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	content, _ := c.entries.Get(at)
	return content
}

func (c *contentCache) setContent(at packlist.Location, content []byte) {
	if len(content) <= maxCachedContentBytes {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.entries.Set(at, content)
	}
}
