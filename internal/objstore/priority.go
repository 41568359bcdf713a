package objstore

import (
	"context"
	"errors"
	"time"

	"github.com/veltrane/packlog/internal/process/admission"
)

// Requests of priority Low hold their size, between minLowPriorityBytes and
// maxLowPriorityBytes, out of lowPriorityBytesInFlight. That limits them to 256
// connections, and bounds the queue that they can build on the link.
const (
	lowPriorityBytesInFlight = 128 << 20
	minLowPriorityBytes      = 512 << 10
	maxLowPriorityBytes      = 16 << 20
)

// WithPriorities returns a Store in which requests of priority Low share a fixed
// number of connections fairly, and back off first under a prefix that the store
// throttles. Requests of priority High wait only in a Queue. See journal/instance-budget.md.
func WithPriorities(store Store) Store {
	connections := admission.NewPool(admission.PoolOptions{Capacity: lowPriorityBytesInFlight})
	var readWindows, writeWindows throttleWindows
	return Intercept(store, func(ctx context.Context, request Request, send Sender) (Response, error) {
		if entry := getQueueEntry(ctx); entry != nil {
			return entry.sendInTurn(ctx, send)
		}
		windows, prefix := &writeWindows, getRatePrefix(request.Key)
		if request.Kind.isRead() {
			windows = &readWindows
		}
		isLowPriority := admission.GetPriority(ctx) == admission.Low
		if isLowPriority {
			turn, err := windows.acquireTurn(ctx, prefix)
			if err != nil {
				return Response{}, err
			}
			defer turn.Release()
			connection, err := connections.Acquire(ctx, min(max(request.Size, minLowPriorityBytes), maxLowPriorityBytes))
			if err != nil {
				return Response{}, err
			}
			defer connection.Release()
		}
		sentAt := time.Now()
		response, err := send(ctx)
		if errors.Is(err, ErrThrottled) {
			windows.shrinkWindow(prefix, sentAt)
		} else if isLowPriority && isConclusive(err) {
			windows.growWindow(prefix)
		}
		return response, err
	})
}
