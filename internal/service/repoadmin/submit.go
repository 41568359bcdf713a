package repoadmin

import (
	"cmp"
	"context"
	"time"

	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// observedRepository is a repository with the first fresh state that a request read of it.
// The preconditions of the request's operations are fixed at that state.
type observedRepository struct {
	*repository.Repository
	state *repostate.State
	// isStalled means that state was read long after arrivedAt, the arrival of the request.
	arrivedAt time.Time
	isStalled bool
}

func (s *Service) observeRepository(ctx context.Context, name reponame.Name) (observedRepository, error) {
	repo, arrivedAt := s.openRepository(name), cmp.Or(s.arrivedAt, time.Now())
	state, err := repo.Log.ReadState(ctx, repolog.Fresh)
	return observedRepository{Repository: repo, state: state, arrivedAt: arrivedAt, isStalled: time.Since(arrivedAt) > minStallDuration}, err
}

// observeName is observeRepository for a request whose answer depends on whether a rename has freed name.
// If name has been reused since the first state, it keeps that state, so that the request does not continue on a later repository.
func (s *Service) observeName(ctx context.Context, name reponame.Name) (observedRepository, error) {
	repo, err := s.observeRepository(ctx, name)
	if err != nil {
		return repo, err
	}
	state, err := repo.RedirectIfMoved(ctx, repo.state)
	if err == nil && state.CreatedSlot == repo.state.CreatedSlot {
		repo.state = state
	}
	return repo, err
}

// commitOperation submits an operation that relies on no object, and returns the state after it.
func (r observedRepository) commitOperation(ctx context.Context, operation repostate.Operation) (*repostate.State, error) {
	for state := r.state; ; state = r.Log.NewCursor().State {
		next, err := submitOperation(ctx, r.Repository, state, chooseObservedSlot(r.state, operation), operation)
		if !hasCode(err, repostate.Revalidate) {
			return next, err
		}
	}
}

// chooseObservedSlot gives a deletion the earliest slot with the same verdict as that of state, so that a search of the log can skip those in between.
func chooseObservedSlot(state *repostate.State, operation repostate.Operation) uint64 {
	if operation.Delete != nil {
		return max(state.CreatedSlot, state.DeletedSlot)
	}
	return state.Slot
}

// submitOperation commits operation, which was built on state, and returns the state after it. It writes
// nothing if state rejects it, so state must be fresh. Every rejection is a *RejectionError.
func submitOperation(
	ctx context.Context, repo *repository.Repository, state *repostate.State, observedSlot uint64, operation repostate.Operation,
) (*repostate.State, error) {
	operation.ValidatedAt = state.Slot
	operation.SetObservedSlot(observedSlot)
	if verdict := state.EvaluateOperation(&operation); !verdict.IsAccepted() && verdict.Code != repostate.Unverified {
		return nil, CheckVerdict(repo.Name, verdict)
	}
	result, err := repo.Log.NewObservation(observedSlot).Submit(ctx, operation, nil)
	if err != nil {
		return nil, err
	}
	if err := CheckVerdict(repo.Name, result.Verdict); err != nil {
		return nil, err
	}
	if result.IsReplayed() {
		return result.State, nil
	}
	return result.GetStateAfterOperation(), nil
}

// commitRequest submits the only operation of a request, and returns the state after it.
func (s *Service) commitRequest(ctx context.Context, repo observedRepository, operation repostate.Operation) (*repostate.State, error) {
	if requiresFreeName := operation.Create != nil; requiresFreeName != repo.state.Exists() {
		if err := s.checkDelayedOperation(ctx, repo, &operation); err != nil {
			return nil, err
		}
	}
	operation.RequestID = s.requestID
	return repo.commitOperation(ctx, operation)
}
