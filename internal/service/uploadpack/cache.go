package uploadpack

import (
	"context"
	"crypto/sha256"
	"sync"
	"time"

	"github.com/veltrane/packlog/internal/repository/odb/memcache"
	"github.com/veltrane/packlog/internal/repository/odb/packgen"
)

// resultIdleTimeout is the longest time that an unused plan stays cached.
const resultIdleTimeout = time.Minute

type resultKey [sha256.Size]byte

// resultCache lets identical requests share one pack plan, whether they arrive
// together or one after another. It holds plans and not packs, because a pack
// would be a second copy of cached blocks: see journal/clone-results.md.
type resultCache struct {
	plans *memcache.Cache[resultKey, *packgen.Plan]

	mutex  sync.Mutex
	claims map[resultKey]*claim
}

func newResultCache(maxSize int64) *resultCache {
	return &resultCache{
		plans:  memcache.New(memcache.Options[resultKey, *packgen.Plan]{MaxBytes: maxSize, IdleTimeout: resultIdleTimeout}),
		claims: map[resultKey]*claim{},
	}
}

// GetResultCacheSize returns the bytes of the cached pack plans.
func (s *Service) GetResultCacheSize() int64 { return s.results.plans.GetByteCount() }

// claim marks a plan that one request is making, for which identical requests wait.
type claim struct {
	// plan may be read once released is closed. It is nil if the request failed.
	plan     *packgen.Plan
	released chan struct{}
}

// getPlan returns the plan of key, and waits for it if another request is
// making it. If there is none, the caller must make it and call releaseClaim.
func (c *resultCache) getPlan(ctx context.Context, key resultKey) (*packgen.Plan, error) {
	for {
		plan, other := c.findOrClaim(key)
		if other == nil {
			return plan, nil
		}
		select {
		case <-other.released:
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
		if other.plan != nil {
			return other.plan, nil
		}
	}
}

// findOrClaim returns the cached plan or another request's claim. If both are nil, it has claimed key.
func (c *resultCache) findOrClaim(key resultKey) (*packgen.Plan, *claim) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if plan, found := c.plans.Get(key); found {
		return plan, nil
	}
	other := c.claims[key]
	if other == nil {
		c.claims[key] = &claim{released: make(chan struct{})}
	}
	return nil, other
}

// releaseClaim caches plan, unless it is nil, and wakes the requests that wait for key.
func (c *resultCache) releaseClaim(key resultKey, plan *packgen.Plan) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if plan != nil {
		c.plans.Set(key, plan, plan.GetMemorySize())
	}
	held := c.claims[key]
	delete(c.claims, key)
	held.plan = plan
	close(held.released)
}
