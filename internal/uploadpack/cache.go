package uploadpack

import (
	"context"
	"crypto/sha256"
	"math"
	"sync"
	"time"

	"github.com/veltrane/packlog/internal/odb/memcache"
)

// resultIdleTimeout is the longest time that an unused result stays cached.
const resultIdleTimeout = time.Minute

type resultKey [sha256.Size]byte

// result is what the cache knows about one request. Without data it records
// only that the request has been seen.
type result struct {
	// data is the pack in sideband packets, ready to be written.
	data        []byte
	objectCount int
	// isOversized means that the pack is too large to cache.
	isOversized bool
}

// resultCache lets identical requests share one pack, whether they arrive
// together or one after another.
type resultCache struct {
	results *memcache.Cache[resultKey, result]
	// maxResultSize limits the data of one result.
	maxResultSize int64

	mutex  sync.Mutex
	claims map[resultKey]*claim
}

func newResultCache(maxSize int64) *resultCache {
	return &resultCache{
		results:       memcache.New(memcache.Options[resultKey, result]{MaxBytes: maxSize, IdleTimeout: resultIdleTimeout}),
		maxResultSize: min(maxSize/2, math.MaxInt32),
		claims:        map[resultKey]*claim{},
	}
}

// claim is the duty to generate one result, for which identical requests wait.
type claim struct {
	cache *resultCache
	key   resultKey
	// isRepeated, guarded by cache.mutex, means that another request has had the same key.
	isRepeated bool
	// result may be read once finished is closed.
	result   result
	finished chan struct{}
}

// getResult returns a result with data, waiting for one that is being
// generated. Otherwise it returns a claim, which the caller must finish.
func (c *resultCache) getResult(ctx context.Context, key resultKey) (result, *claim, error) {
	for {
		cached, current, isOwner := c.findOrClaim(key)
		if current == nil || isOwner {
			return cached, current, nil
		}
		select {
		case <-current.finished:
		case <-ctx.Done():
			return result{}, nil, context.Cause(ctx)
		}
		if current.result.data != nil {
			return current.result, nil, nil
		}
	}
}

func (c *resultCache) findOrClaim(key resultKey) (cached result, current *claim, isOwner bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	cached, isKnown := c.results.Get(key)
	if cached.data != nil {
		return cached, nil, false
	}
	if current = c.claims[key]; current != nil {
		current.isRepeated = true
		return result{}, current, false
	}
	current = &claim{cache: c, key: key, isRepeated: isKnown, result: cached, finished: make(chan struct{})}
	if !cached.isOversized { // Nobody gains by waiting for a pack that will not be shared.
		c.claims[key] = current
	}
	return result{}, current, true
}

func (c *claim) checkRepeated() bool {
	c.cache.mutex.Lock()
	defer c.cache.mutex.Unlock()
	return c.isRepeated
}

// finishClaim publishes c.result and wakes the waiting requests. Further calls have no effect.
func (c *claim) finishClaim() {
	c.cache.mutex.Lock()
	defer c.cache.mutex.Unlock()
	if c.cache.claims[c.key] == c {
		c.cache.results.Set(c.key, c.result, int64(cap(c.result.data)))
		delete(c.cache.claims, c.key)
		close(c.finished)
	}
}
