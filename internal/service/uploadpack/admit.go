package uploadpack

import (
	"context"
	"time"

	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/repository/logreader"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/revwalk"
)

const (
	// memoryPerRequestByte covers the parsed IDs of a request, and the walk from them.
	memoryPerRequestByte = 8
	// maxUnadmittedRequestSize is the largest request that is parsed before it has memory.
	maxUnadmittedRequestSize = 16 << 10
	// maxSilentWait is below the 60 s after which most proxies give up. The protocol has no keepalive before the pack.
	maxSilentWait = 50 * time.Second
	// The reservation for a range of pushes covers the lookups of this many shallow commits and annotated tags.
	maxRangeShallowCount, maxRangeTagCount = 16, 4096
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
	estimate := s.repo.EstimateReadMemory()
	if s.rangeMemory > 0 {
		estimate = min(estimate, s.rangeMemory)
	}
	return estimate + memoryPerRequestByte*requestSize
}

// admitFetch reserves the memory of request, and returns its source without a state. Syncs precede the reservation,
// unless so much memory is free that they may overlap the first reads. See journal/fetch-and-stream-capacity.md.
func (s *session) admitFetch(ctx context.Context, request *fetchRequest, willRefresh bool) (*source, error) {
	startedAt := time.Now()
	admitted := &source{repo: s.repo, format: request.format, cursor: s.newCursor(), pushQuery: newPushQuery(request, request.firstHaves)}
	if err := admitted.awaitWantedPushes(ctx); err != nil {
		return nil, err
	}
	if willRefresh && admitted.cursor.State.Slot > 0 && admission.IsContended(ctx, admission.Memory) {
		if err := admitted.cursor.Advance(ctx, repolog.Fresh); err != nil {
			return nil, err
		}
	}
	s.rangeMemory = 0
	if pushRange := admitted.findPushRange(admitted.cursor.State); pushRange != nil && !request.limitsHistory() && len(request.shallow) <= maxRangeShallowCount {
		s.rangeMemory = pushRange.EstimateReadMemory()
	}
	if err := s.reserveReadMemory(ctx, s.input.byteCount); err != nil {
		return nil, err
	}
	// A purge waits only for MaxBoundedAge, so an older sync does not count.
	if current := s.newCursor(); admitted.cursor.IsFresh() && time.Since(startedAt) < logreader.MaxBoundedAge {
		admitted.cursor.State = current.State
	} else {
		admitted.cursor = current
	}
	return admitted, nil
}

func (s *session) newCursor() *repolog.Cursor {
	cursor := s.repo.Log.NewCursor()
	cursor.AuthorizedSince = s.request.AuthorizedSince
	return cursor
}

// reserveFullMemory replaces the reservation for a range of pushes by that for any read of the repository.
func (s *session) reserveFullMemory(ctx context.Context, opened *source) error {
	if s.rangeMemory == 0 {
		return nil
	}
	s.rangeMemory = 0
	byteCount := s.estimateReadMemory(s.input.byteCount)
	if s.reservation.TryGrow(byteCount) {
		return nil
	}
	opened.discardReadData()
	return s.reserveSilently(ctx, byteCount)
}

// reserveUnlessInRange is called before each phase of a fetch, whose source may have left its range of pushes.
func (f *fetch) reserveUnlessInRange(ctx context.Context) error {
	if f.pushRange != nil {
		return nil
	}
	return f.session.reserveFullMemory(ctx, f.source)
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
