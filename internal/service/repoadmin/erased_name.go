package repoadmin

import (
	"context"
	"errors"

	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// The erasure of a log counts as a creation, since it may hide one. It leaves the name free.

// findRejectingErasure returns the slot of the erasure that err reports as another repository under name, or 0.
func (s *Service) findRejectingErasure(ctx context.Context, name reponame.Name, err error) uint64 {
	rejection, found := errors.AsType[*RejectionError](err)
	if !found || rejection.Verdict.Code != repostate.AlreadyExists || rejection.Verdict.ChangedSlot == 0 {
		return 0
	}
	state, err := s.openRepository(name).Log.ReadState(ctx, repolog.Fresh)
	if err != nil || rejection.Verdict.ChangedSlot > state.LastReset.LastErasureSlot {
		return 0
	}
	return rejection.Verdict.ChangedSlot
}

func newErasureError(name reponame.Name, slot uint64) error {
	return CheckVerdict(name, repostate.Verdict{Code: repostate.Stale, ChangedSlot: slot, Message: "the log of " + string(name) + " was erased during the request; send a new one"})
}

// newTargetChangedError returns the rejection for a state of the target whose CreatedSlot follows the observed slot.
func (p *repositoryPair) newTargetChangedError(state *repostate.State) error {
	if state.CreatedSlot > 0 && state.CreatedSlot == state.LastReset.LastErasureSlot {
		return newErasureError(p.target.Name, state.CreatedSlot)
	}
	return p.newTargetTakenError()
}

// commitCreationRequest is commitRequest, and repeats creation if only an erasure has followed its observed slot.
// The log has recorded the rejection of a request with an ID for its copies, and a stated slot makes a conflict final.
func (s *Service) commitCreationRequest(ctx context.Context, repo observedRepository, creation repostate.Operation) (*repostate.State, error) {
	for {
		state, err := s.commitRequest(ctx, repo, creation)
		if s.request.ID != 0 || s.request.Precondition.ObservedSlot != nil || s.findRejectingErasure(ctx, repo.Name, err) != repo.observedSlot+1 {
			return state, err
		}
		repo.observedSlot++
		if repo.state, err = repo.Log.ReadState(ctx, repolog.Fresh); err != nil {
			return nil, err
		}
	}
}
