package uploadpack

import (
	"context"
	"errors"

	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/repository/revwalk"
)

// walkWithinBudget grows the reservation with the commits that walk reads. Waiting for more while holding
// some could deadlock, so a walk whose memory is not free drops its commits, waits in reserve, and starts again.
func (s *session) walkWithinBudget(ctx context.Context, fetch *fetch, reserve func(context.Context, int64) error, walk func(context.Context) error) error {
	if err := fetch.reserveUnlessInRange(ctx); err != nil {
		return err
	}
	readBytes := s.estimateReadMemory(s.input.byteCount)
	reservedBytes, requiredBytes := readBytes, int64(0)
	walkContext := revwalk.WithGrowthCheck(ctx, func(commitCount int) error {
		requiredBytes = readBytes + revwalk.MemoryPerCommit*int64(commitCount-revwalk.MaxUnchargedCommitCount)
		if requiredBytes > reservedBytes && !s.reservation.TryGrow(requiredBytes) {
			return revwalk.ErrMemoryExceeded
		}
		return nil
	})
	for {
		if err := walk(walkContext); !errors.Is(err, revwalk.ErrMemoryExceeded) {
			return err
		}
		fetch.discardReadData()
		if s.rangeMemory > 0 { // The new reader has the full cache.
			s.rangeMemory = 0
			fullBytes := s.estimateReadMemory(s.input.byteCount)
			readBytes, requiredBytes = fullBytes, requiredBytes+fullBytes-readBytes
		}
		// Reserve refuses what exceeds the limit of one request.
		reservedBytes = max(requiredBytes, admission.ClampMemory(ctx, readBytes+revwalk.MemoryGrowthFactor*(requiredBytes-readBytes+revwalk.MemoryPerCommit*revwalk.MaxUnchargedCommitCount)))
		if err := reserve(ctx, reservedBytes); err != nil {
			return err
		}
	}
}

// checkReadiness is fetch.isReady within the budget.
func (s *session) checkReadiness(ctx context.Context, fetch *fetch) (isReady bool, err error) {
	err = s.walkWithinBudget(ctx, fetch, s.reserveSilently, func(ctx context.Context) (err error) {
		if isReady, err = fetch.isReady(ctx); err != nil {
			fetch.testedHaveCount = 0
		}
		return err
	})
	return isReady, err
}

func (s *session) addShallowUpdateWithinBudget(ctx context.Context, fetch *fetch) error {
	return s.walkWithinBudget(ctx, fetch, s.reserveSilently, func(ctx context.Context) error { return s.addShallowUpdate(ctx, fetch) })
}

// writePackWithinBudget waits without a timeout, since channel sends keepalives. Only the planning, which writes nothing, walks commits.
func (s *session) writePackWithinBudget(ctx context.Context, fetch *fetch, channel *packChannel) error {
	reserve := func(ctx context.Context, byteCount int64) error {
		return s.reservation.Reserve(ctx, byteCount, admission.None)
	}
	return s.walkWithinBudget(ctx, fetch, reserve, func(ctx context.Context) error { return s.writePack(ctx, fetch, channel) })
}
