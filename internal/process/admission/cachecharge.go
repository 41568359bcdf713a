package admission

import (
	"context"
	"sync"
)

// maxCacheCharge bounds the caches of one request, which may have abandoned some of them.
const maxCacheCharge = 64 << 20

// cacheCharge is the Memory of a request's caches beyond its reservations. It lasts while the request holds one.
type cacheCharge struct {
	mutex            sync.Mutex
	reservationCount int
	lease            *Lease
	byteCount        int64
	shrinkFuncs      []func()
}

// TryGrowCache reports whether a cache of ctx's request may grow by byteCount beyond what the request has reserved,
// and charges that to Memory. It never waits. When the charge ends, shrink is called from any goroutine, so the caller
// must hold no lock that shrink takes. A background job reserves the full size of its caches, and is not charged.
func TryGrowCache(ctx context.Context, byteCount int64, shrink func()) bool {
	owner := getClass(ctx)
	pool := owner.getPool(Memory)
	if pool == nil || owner.repository == "" {
		return true
	}
	c := &owner.account.caches
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.reservationCount == 0 {
		return false
	}
	if c.byteCount+byteCount > maxCacheCharge {
		c.shrinkCaches()
	}
	if c.lease == nil {
		owner.priority = Low
		c.lease = pool.openEmptyLease(owner)
	}
	if !c.lease.TryResize(c.byteCount + byteCount) {
		return false
	}
	c.byteCount, c.shrinkFuncs = c.byteCount+byteCount, append(c.shrinkFuncs, shrink)
	return true
}

func (c *cacheCharge) addReservations(count int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.reservationCount += count; c.reservationCount == 0 {
		c.shrinkCaches()
	}
}

func (c *cacheCharge) shrinkCaches() {
	for _, shrink := range c.shrinkFuncs {
		shrink()
	}
	c.lease.Release()
	c.lease, c.byteCount, c.shrinkFuncs = nil, 0, nil
}
