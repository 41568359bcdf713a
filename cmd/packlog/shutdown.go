package main

import (
	"context"
	"log/slog"
	"time"
)

// minCleanupTimeout applies to the cleanup after a drain that has used its whole timeout.
const minCleanupTimeout = 500 * time.Millisecond

// limitCleanup returns a function that calls cleanup, and waits for it until timeout after the end of ctx. Background
// work may outlast its cancellation, in a store request or a computation. It tolerates a crash, so the process may exit.
func limitCleanup(ctx context.Context, timeout time.Duration, logger *slog.Logger, cleanup func()) func() {
	expired, finished := make(chan struct{}), make(chan struct{})
	context.AfterFunc(ctx, func() { time.AfterFunc(timeout-minCleanupTimeout, func() { close(expired) }) })
	return func() {
		go func() {
			defer close(finished)
			cleanup()
		}()
		select {
		case <-finished:
		case <-expired:
		}
		select {
		case <-finished:
		case <-time.After(minCleanupTimeout):
			logger.WarnContext(ctx, "background work was still running after the drain timeout")
		}
	}
}
