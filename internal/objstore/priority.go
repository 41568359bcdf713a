package objstore

import (
	"context"
	"errors"
	"time"

	"github.com/veltrane/packlog/internal/process/admission"
)

// Requests of priority Low hold their size, between minLowPriorityBytes and maxLowPriorityBytes,
// out of lowPriorityBytesInFlight for reads and as much for writes. That limits each to 256
// connections, and bounds the queue that they can build on the link.
const (
	lowPriorityBytesInFlight = 128 << 20
	minLowPriorityBytes      = 512 << 10
	maxLowPriorityBytes      = 16 << 20
	// maxLowPriorityPartCount limits the parts in flight of all uploads above maxLowPriorityBytes.
	maxLowPriorityPartCount = 64
)

// connectionLimits is the state of reads, or of writes. They use opposite directions of the link.
type connectionLimits struct {
	connections *admission.Pool
	windows     throttleWindows
}

type partPoolKey struct{}

// WithPriorities returns a Store in which requests of priority Low share a fixed
// number of connections fairly, and back off first under a prefix that the store
// throttles. Requests of priority High wait only in a Queue. See journal/instance-budget.md.
func WithPriorities(store Store) Store {
	newLimits := func() *connectionLimits {
		return &connectionLimits{connections: admission.NewPool(admission.PoolOptions{Capacity: lowPriorityBytesInFlight})}
	}
	reads, writes, parts := newLimits(), newLimits(), admission.NewPool(admission.PoolOptions{Capacity: maxLowPriorityPartCount})
	return Intercept(store, func(ctx context.Context, request Request, send Sender) (Response, error) {
		if entry := getQueueEntry(ctx); entry != nil {
			return entry.sendInTurn(ctx, send)
		}
		limits, prefix := writes, getRatePrefix(request.Key)
		if request.Kind.isRead() {
			limits = reads
		}
		isLowPriority := admission.GetPriority(ctx) == admission.Low
		if isLowPriority {
			turn, err := limits.windows.acquireTurn(ctx, prefix)
			if err != nil {
				return Response{}, err
			}
			defer turn.Release()
			if request.Kind == KindPut && request.Size > maxLowPriorityBytes {
				turn.Release() // The duration of the upload has no bound.
				ctx = context.WithValue(ctx, partPoolKey{}, parts)
			} else {
				connection, err := limits.connections.Acquire(ctx, min(max(request.Size, minLowPriorityBytes), maxLowPriorityBytes))
				if err != nil {
					return Response{}, err
				}
				defer connection.Release()
			}
		}
		sentAt := time.Now()
		response, err := send(ctx)
		if errors.Is(err, ErrThrottled) {
			limits.windows.shrinkWindow(prefix, sentAt)
		} else if isLowPriority && isConclusive(err) {
			limits.windows.growWindow(prefix)
		}
		return response, err
	})
}

// AcquirePartConnection waits for the connection of one request of a large Put of priority Low,
// which holds none between its requests. In any other context it returns nil at once.
func AcquirePartConnection(ctx context.Context) (*admission.Lease, error) {
	parts, isLargePut := ctx.Value(partPoolKey{}).(*admission.Pool)
	if !isLargePut {
		return nil, nil
	}
	return parts.Acquire(ctx, 1)
}
