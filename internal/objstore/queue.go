package objstore

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/veltrane/packlog/internal/process/admission"
)

// maxQueuedSize keeps a long transfer from holding a turn that small requests wait for.
const maxQueuedSize = 1 << 20

// Queue makes requests wait in order of arrival while the store throttles their prefix, so that
// overload lengthens the queue and does not multiply the attempts. The store must include
// WithPriorities. The zero value is ready to use. See journal/commit-collapse.md.
type Queue struct {
	windows throttleWindows
}

type queueEntryKey struct{}

type queueEntry struct {
	windows *throttleWindows
	prefix  string
	// firstTurn is nil once an attempt has used it.
	firstTurn atomic.Pointer[admission.Lease]
}

// Enter waits until a request of size bytes under the prefix of key can be sent at
// once. The caller sends it with the returned context, and then calls leave.
func (q *Queue) Enter(ctx context.Context, key string, size int64) (_ context.Context, leave func(), err error) {
	if size > maxQueuedSize {
		return ctx, func() {}, nil
	}
	entry := &queueEntry{windows: &q.windows, prefix: getRatePrefix(key)}
	turn, err := q.windows.acquireTurn(admission.WithPriority(ctx, admission.Low), entry.prefix)
	entry.firstTurn.Store(turn)
	return context.WithValue(ctx, queueEntryKey{}, entry), turn.Release, err
}

// IsThrottled reports whether requests under the prefix of key have to wait for their turn.
func (q *Queue) IsThrottled(key string) bool {
	q.windows.mutex.Lock()
	defer q.windows.mutex.Unlock()
	return q.windows.byPrefix[getRatePrefix(key)] != nil
}

func getQueueEntry(ctx context.Context) *queueEntry {
	entry, _ := ctx.Value(queueEntryKey{}).(*queueEntry)
	return entry
}

// sendInTurn makes one attempt. A retry goes before the requests that are still in Enter.
func (e *queueEntry) sendInTurn(ctx context.Context, send Sender) (response Response, err error) {
	turn := e.firstTurn.Swap(nil)
	if turn == nil {
		turn, err = e.windows.acquireTurn(admission.WithPriority(ctx, admission.High), e.prefix)
	}
	if err != nil {
		return Response{}, err
	}
	defer turn.Release()
	if turn != nil { // The oldest request is the next to time out. Canceling it would use the store's rate and achieve nothing.
		ctx = context.WithoutCancel(ctx)
	}
	sentAt := time.Now()
	response, err = send(ctx)
	if errors.Is(err, ErrThrottled) {
		e.windows.shrinkWindow(e.prefix, sentAt)
	} else if isConclusive(err) {
		e.windows.growWindow(e.prefix)
	}
	return response, err
}
