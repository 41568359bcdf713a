package objstore

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/veltrane/packlog/internal/process/admission"
)

// maxQueuedSize keeps a long transfer from holding a turn that small requests wait for.
const maxQueuedSize = 1 << 20

var queueThrottleBudget = throttleBudget{burst: 4, perAnswer: 1.0 / 8, refillInterval: 333 * time.Millisecond}

// Queue makes the requests of each prefix wait in order of arrival while the store throttles them, so that
// overload lengthens the queue and does not multiply the attempts. The store must include
// a Limiter. The zero value is ready to use. See journal/commit-collapse.md.
type Queue struct {
	once  sync.Once
	limit *adaptiveLimit
	scope throttleScope
}

func (q *Queue) getLimit() *adaptiveLimit {
	q.once.Do(func() { q.limit = newAdaptiveLimit(queueThrottleBudget) })
	return q.limit
}

type queueEntryKey struct{}

type queueEntry struct {
	queue  *Queue
	prefix string
	// firstTurn is nil once an attempt has used it.
	firstTurn atomic.Pointer[admission.Lease]
}

// Enter waits until a request of size bytes under the prefix of key can be sent at
// once. The caller sends it with the returned context, and then calls leave.
func (q *Queue) Enter(ctx context.Context, key string, size int64) (_ context.Context, leave func(), err error) {
	if size > maxQueuedSize {
		return ctx, func() {}, nil
	}
	entry := &queueEntry{queue: q, prefix: getRatePrefix(key)}
	turn, err := entry.acquireTurn(ctx, false)
	entry.firstTurn.Store(turn)
	return context.WithValue(ctx, queueEntryKey{}, entry), turn.Release, err
}

// IsThrottled reports whether the requests for the repository of key have to wait for their turn.
func (q *Queue) IsThrottled(key string) bool {
	return q.getLimit().isActive.Load() && q.scope.includesRepository(getKeyRepository(key))
}

// acquireTurn returns nil if the request need not wait.
func (e *queueEntry) acquireTurn(ctx context.Context, isRetry bool) (*admission.Lease, error) {
	if !e.queue.IsThrottled(e.prefix) {
		return nil, nil
	}
	return e.queue.getLimit().acquirePermit(ctx, admission.Waiter{Tenant: e.prefix, IsRetry: isRetry})
}

func getQueueEntry(ctx context.Context) *queueEntry {
	entry, _ := ctx.Value(queueEntryKey{}).(*queueEntry)
	return entry
}

// sendInTurn makes one attempt. A retry goes before the requests that are still in Enter.
func (e *queueEntry) sendInTurn(ctx context.Context, send Sender) (response Response, err error) {
	turn := e.firstTurn.Swap(nil)
	if turn == nil {
		turn, err = e.acquireTurn(ctx, true)
	}
	if err != nil {
		return Response{}, err
	}
	defer turn.Release()
	if turn != nil { // The oldest request is the next to time out. Canceling it would use the store's rate and achieve nothing.
		ctx = context.WithoutCancel(ctx)
	}
	response, err = e.queue.getLimit().sendAttempt(ctx, send)
	if errors.Is(err, ErrThrottled) {
		e.queue.scope.addRepository(getKeyRepository(e.prefix))
	}
	return response, err
}
