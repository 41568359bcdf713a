package logguard

import (
	"context"
	"math"
	"sync"

	"golang.org/x/sync/semaphore"
)

// writeLock is a read-write lock whose waits end with a context. Each attempt to create a slot shares it. The decision
// on an absent slot takes it exclusively: a write in flight would otherwise leave a gap that the decision has not seen.
type writeLock struct{ permits *semaphore.Weighted }

func newWriteLock() writeLock { return writeLock{semaphore.NewWeighted(math.MaxInt64)} }

// lockShared returns a function that may be called repeatedly, also after an error.
func (l writeLock) lockShared(ctx context.Context) (unlock func(), _ error) {
	return l.acquirePermits(ctx, 1)
}

func (l writeLock) lockExclusive(ctx context.Context) (unlock func(), _ error) {
	return l.acquirePermits(ctx, math.MaxInt64)
}

func (l writeLock) acquirePermits(ctx context.Context, count int64) (release func(), _ error) {
	if err := l.permits.Acquire(ctx, count); err != nil {
		return func() {}, context.Cause(ctx)
	}
	return sync.OnceFunc(func() { l.permits.Release(count) }), nil
}
