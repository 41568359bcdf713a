package odb

import "sync"

const (
	contentSlotCount = 2048
	maxContentBytes  = 16 << 20
)

// contentCache holds the inflated objects that one view used last, mostly as
// delta bases. A walk reuses an object a few times in a row and then never
// again, so the cache is direct-mapped rather than frequency-based.
type contentCache struct {
	mutex     sync.Mutex
	slots     map[uint32]cachedContent
	byteCount int
}

type cachedContent struct {
	at      location
	content []byte
}

// get returns nil if the object is not cached.
func (c *contentCache) get(at location) []byte {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if slot := c.slots[at%contentSlotCount]; slot.at == at {
		return slot.content
	}
	return nil
}

func (c *contentCache) set(at location, content []byte) {
	if len(content) > maxContentBytes/2 {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.slots == nil || c.byteCount+len(content) > maxContentBytes {
		c.slots, c.byteCount = map[uint32]cachedContent{}, 0
	}
	c.byteCount += len(content) - len(c.slots[at%contentSlotCount].content)
	c.slots[at%contentSlotCount] = cachedContent{at, content}
}
