package objstore

import (
	"context"
	"time"

	"github.com/veltrane/packlog/internal/process/trace"
)

// Observation describes one completed attempt of a request.
type Observation struct {
	Kind Kind
	Key  string
	// RequestID names the client request that caused the attempt, and is empty for shared work.
	RequestID string
	Cause     trace.Cause
	// Bytes is the byte count that the attempt read or wrote.
	Bytes    int64
	Duration time.Duration
	// Err is context.Canceled for an attempt that its hedge overtook.
	Err error
	// Hedged and Retried tell why the attempt was not its call's first.
	Hedged  bool
	Retried bool
}

// Context keys with which the outer wrappers label their additional attempts.
type (
	hedgedKey  struct{}
	retriedKey struct{}
)

// WithObserver returns a Store that passes an Observation of every request of
// store to observe, which must be safe for concurrent use.
func WithObserver(store Store, observe func(Observation)) Store {
	return Intercept(store, func(ctx context.Context, request Request, send Sender) (Response, error) {
		start := time.Now()
		response, err := send(ctx)
		byteCount := request.Size
		if request.Kind == KindGet {
			byteCount = int64(len(response.Data))
		}
		trace.AddStoreRequest(ctx, string(request.Kind), byteCount)
		if ctx.Value(retriedKey{}) != nil {
			trace.AddStoreRetry(ctx)
		}
		observe(Observation{
			Kind:      request.Kind,
			Key:       request.Key,
			RequestID: trace.GetRequestID(ctx),
			Cause:     trace.GetCause(ctx),
			Bytes:     byteCount,
			Duration:  time.Since(start),
			Err:       err,
			Hedged:    ctx.Value(hedgedKey{}) != nil,
			Retried:   ctx.Value(retriedKey{}) != nil,
		})
		return response, err
	})
}
