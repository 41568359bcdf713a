package repoadmin

import (
	"cmp"
	"context"
	"errors"

	"github.com/veltrane/packlog/internal/repository/commit"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// ConfirmRejection takes the error of a write to name with updates, which may be empty. If that is
// a rejection, it returns the outcome of an earlier copy, or else makes the rejection that of later ones.
// The outcome of an earlier copy also replaces commit.ErrUnorderedChange.
func (s *Service) ConfirmRejection(ctx context.Context, actor string, name reponame.Name, updates []repostate.RefUpdate, writeErr error) (repolog.Result, error) {
	if s.request.ID == 0 || !isRejection(writeErr) && !s.isDelayedCopy(writeErr) {
		return repolog.Result{}, writeErr
	}
	result, err := s.replayOrRecordRejection(ctx, actor, name, updates, writeErr)
	if err != nil {
		return result, err
	}
	return result, s.ingester.FenceDiscardedSources(ctx, s.openRepository(name), result) // The fence of the earlier copy may have failed.
}

func (s *Service) replayOrRecordRejection(ctx context.Context, actor string, name reponame.Name, updates []repostate.RefUpdate, writeErr error) (repolog.Result, error) {
	request := commit.Request{Actor: actor, ID: s.request.ID, Precondition: s.request.Precondition}
	request.Precondition.ObservedSlot = new(uint64) // A refusal depends on no slot.
	write := s.openRepository(name).Committer.StartWrite(ctx, request)
	rejection, found := errors.AsType[*RejectionError](writeErr)
	if !found {
		result, err := write.ReplayLateWrite(ctx)
		return result, cmp.Or(err, CheckVerdict(name, result.Verdict))
	}
	if _, err := write.ReadState(ctx); err != nil { // The Log that the write read may have been evicted since.
		return repolog.Result{}, err
	}
	result, err := write.RecordRejection(ctx, repostate.NewRefusal(rejection.Verdict, updates))
	if err != nil {
		return repolog.Result{}, err
	}
	return result, CheckVerdict(rejection.Repository, result.Verdict)
}

// isDelayedCopy reports whether the request has an ID, and err refuses it because of a delay.
func (s *Service) isDelayedCopy(err error) bool {
	return s.request.ID != 0 && errors.Is(err, commit.ErrUnorderedChange)
}

// describeWrite is describeResult for the outcome of a write whose request ID is in the log of name.
func (s *Service) describeWrite(ctx context.Context, actor string, name reponame.Name, state *repostate.State, err error) (*Description, error) {
	if err != nil {
		result, err := s.ConfirmRejection(ctx, actor, name, nil, err)
		if slot := s.findRejectingErasure(ctx, name, err); slot > 0 {
			err = newErasureError(name, slot)
		}
		return describeResult(name, result.State, err)
	}
	return describeResult(name, state, nil)
}
