package repoadmin

import (
	"cmp"
	"context"
	"errors"

	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// WithRequestID returns a Service for one write, which applies at most once among the requests with id, unless that is 0.
func (s *Service) WithRequestID(id repostate.RequestID) *Service {
	service := *s
	service.requestID = id
	return &service
}

// ConfirmRejection takes the error of a write to name with updates, which may be empty. If that is
// a rejection, it returns the outcome of an earlier copy, or else makes the rejection that of later ones.
// The outcome of an earlier copy also replaces repolog.ErrUnorderedChange.
func (s *Service) ConfirmRejection(ctx context.Context, actor string, name reponame.Name, updates []repostate.RefUpdate, writeErr error) (repolog.Result, error) {
	if s.isDelayedCopy(writeErr) {
		result, err := s.openRepository(name).Log.ReplayDelayedRequest(ctx, actor, s.requestID)
		return result, cmp.Or(err, CheckVerdict(name, result.Verdict))
	}
	rejection, found := errors.AsType[*RejectionError](writeErr)
	if !found || s.requestID == 0 {
		return repolog.Result{}, writeErr
	}
	log := s.openRepository(name).Log
	state, err := log.ReadState(ctx, repolog.Fresh) // The Log that the write read may have been evicted since.
	if err != nil {
		return repolog.Result{}, err
	}
	result, err := log.NewObservation(state.Slot).Refuse(ctx, actor, s.requestID, repostate.NewRefusal(rejection.Verdict, updates))
	if err != nil {
		return repolog.Result{}, err
	}
	return result, CheckVerdict(rejection.Repository, result.Verdict)
}

// isDelayedCopy reports whether the request has an ID, and err refuses it because of a delay.
func (s *Service) isDelayedCopy(err error) bool {
	return s.requestID != 0 && errors.Is(err, repolog.ErrUnorderedChange)
}

// describeWrite is describeResult for the outcome of a write whose request ID is in the log of name.
func (s *Service) describeWrite(ctx context.Context, actor string, name reponame.Name, state *repostate.State, err error) (*Description, error) {
	if err != nil {
		result, err := s.ConfirmRejection(ctx, actor, name, nil, err)
		return describeResult(name, result.State, err)
	}
	return describeResult(name, state, nil)
}
