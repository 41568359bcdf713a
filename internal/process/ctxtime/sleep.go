// Package ctxtime has the waits that a context can interrupt.
package ctxtime

import (
	"context"
	"time"
)

// Sleep waits for duration or until ctx is done, and reports whether ctx is
// still active. It does not block if duration is not positive.
func Sleep(ctx context.Context, duration time.Duration) (isActive bool) {
	if duration > 0 {
		select {
		case <-time.After(duration):
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

// SleepUntil is Sleep for the time until deadline.
func SleepUntil(ctx context.Context, deadline time.Time) (isActive bool) {
	return Sleep(ctx, time.Until(deadline))
}
