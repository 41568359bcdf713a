package blockcache

import "sync"

// transientShare is the reciprocal of the share of the memory cache that transient chunks may take.
const transientShare = 4

// transientQueue lists the loads into transient chunks, oldest first. A chunk is transient while only
// responses that exceed the cache have used it. Those would evict everything else, and gain
// nothing by it: see journal/clone-isolation.md.
type transientQueue struct {
	mutex     sync.Mutex
	loads     []transientLoad
	byteCount int64
}

type transientLoad struct {
	key       chunkKey
	byteCount int64
}

// SetExpectedBytes says how much r is about to read in one pass.
func (r *Reader) SetExpectedBytes(byteCount int64) { r.expectedBytes.Store(byteCount) }

// exceedsCache reports whether the chunks that r creates are transient.
func (r *Reader) exceedsCache() bool {
	return r.expectedBytes.Load() > r.cache.memoryBytes-r.cache.memoryBytes/transientShare
}

// fitsDiskCache reports whether the transient chunks of r go to the disk cache on their first use. A larger
// response would overwrite its own start, or most other data, before the next one could read it.
func (r *Reader) fitsDiskCache() bool { return r.expectedBytes.Load() <= r.cache.diskBytes/2 }

// addLoad returns the loads that no longer fit in maxBytes.
func (q *transientQueue) addLoad(added transientLoad, maxBytes int64) (displaced []transientLoad) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.loads, q.byteCount = append(q.loads, added), q.byteCount+added.byteCount
	for ; q.byteCount > maxBytes; q.loads = q.loads[1:] {
		displaced, q.byteCount = append(displaced, q.loads[0]), q.byteCount-q.loads[0].byteCount
	}
	return displaced
}

// storeChunk caches a chunk that has grown by byteCount.
func (c *Cache) storeChunk(grown *chunk, byteCount int64) {
	if grown.isTransient.Load() {
		for _, displaced := range c.transient.addLoad(transientLoad{grown.key, byteCount}, c.memoryBytes/transientShare) {
			c.dropTransientChunk(displaced.key)
		}
	}
	c.chunks.Set(grown.key, grown, grown.byteCount.Load())
}

// dropTransientChunk leaves a chunk without blocks, by which a second use is recognized.
func (c *Cache) dropTransientChunk(key chunkKey) {
	dropped, isFound := c.chunks.Get(key)
	if !isFound || !dropped.isTransient.Load() || dropped.getLoadedMask() == 0 {
		return
	}
	empty := newChunk(key, dropped.size)
	empty.isTransient.Store(true)
	c.chunks.Set(key, empty, empty.byteCount.Load())
	if dropped.isDiskEligible.Load() {
		go c.disk.writeChunk(key, dropped)
	}
}
