package uploadpack

import (
	"context"
	"time"

	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/repository/revwalk"
)

const (
	// memoryPerRequestByte covers the parsed IDs of a request, and the walk from them.
	memoryPerRequestByte = 8
	// maxUnadmittedRequestSize is the largest request that is parsed before it has memory.
	maxUnadmittedRequestSize = 16 << 10
	// maxSilentWait is below the 60 s after which most proxies give up. The protocol has no keepalive before the pack.
	maxSilentWait = 50 * time.Second
)

var errSilentWait = admission.NewOverloadError("no memory became free within %s", maxSilentWait)

// WithSilentWaitTimeout bounds a wait for memory during which an HTTP fetch gets no keepalives.
func WithSilentWaitTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeoutCause(ctx, maxSilentWait, errSilentWait)
}

// reserveReadMemory waits for the memory with which the current request is negotiated and planned.
func (s *session) reserveReadMemory(ctx context.Context, requestSize int64) error {
	if s.reservation.IsHeld() {
		return nil
	}
	return s.reserveSilently(ctx, s.estimateReadMemory(requestSize))
}

func (s *session) estimateReadMemory(requestSize int64) int64 {
	return s.repo.EstimateReadMemory() + memoryPerRequestByte*requestSize
}

// reserveSilently waits for byteCount of memory while the client gets no keepalives.
func (s *session) reserveSilently(ctx context.Context, byteCount int64) error {
	if s.isStateless {
		var cancel context.CancelFunc
		ctx, cancel = WithSilentWaitTimeout(ctx)
		defer cancel()
	}
	return s.reservation.Reserve(ctx, byteCount, admission.None)
}

// discardReadData drops the blocks and commits that the source holds, before its reservation is released.
func (s *source) discardReadData() {
	s.objects = s.objects.NewSource(s.objects.GetReader().Packs).OpenView()
	if s.walker = revwalk.NewWalker(s.objects); s.expectsOldCommits {
		s.expectOldCommits()
	}
}
