package repoadmin

import (
	"cmp"
	"context"

	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/commit"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// observedRepository is a repository with the first fresh state that a request read of it.
type observedRepository struct {
	*repository.Repository
	state *repostate.State
	// write orders the request among the slots. The preconditions of its first operation are fixed at observedSlot.
	write        *commit.Write
	observedSlot uint64
	checkAccess  func(context.Context) error
}

func (s *Service) observeRepository(ctx context.Context, name reponame.Name) (repo observedRepository, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	repo = observedRepository{Repository: s.openRepository(name), checkAccess: s.request.CheckAccess}
	repo.write = repo.Committer.StartWrite(ctx, s.request)
	if repo.state, err = repo.write.ReadState(ctx); err != nil {
		return repo, err
	}
	repo.observedSlot = repo.write.GetObservedSlot()
	verdict, err := repo.write.CheckStatedSlot(ctx)
	return repo, cmp.Or(err, CheckVerdict(name, verdict))
}

// withoutStatedSlot returns the Service for the other names that a write involves.
func (s *Service) withoutStatedSlot() *Service {
	request := s.request
	request.Precondition.ObservedSlot = nil
	return s.WithRequest(request)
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

// commitFirstStep commits the operation with which a request starts its change, and returns the state after it.
func (r observedRepository) commitFirstStep(ctx context.Context, operation repostate.Operation) (*repostate.State, error) {
	observedSlot := min(r.observedSlot, chooseObservedSlot(r.state, operation))
	if err := r.evaluateOperation(r.state, observedSlot, &operation); err != nil {
		return nil, err
	}
	if err := r.write.CheckOrder(ctx, &operation); err != nil {
		return nil, err
	}
	return r.getStateAfter(r.startWrite(ctx, &operation, r.checkAccess).CommitOperation(ctx, operation))
}

// commitOperation is commitFirstStep for a later step, which must finish whatever the delay or the credential.
func (r observedRepository) commitOperation(ctx context.Context, operation repostate.Operation) (*repostate.State, error) {
	if err := r.evaluateOperation(r.state, chooseObservedSlot(r.state, operation), &operation); err != nil {
		return nil, err
	}
	return r.getStateAfter(r.startWrite(ctx, &operation, nil).CommitOperation(ctx, operation))
}

// chooseObservedSlot gives a deletion the earliest slot with the same verdict as that of state, so that a search of the log can skip those in between.
func chooseObservedSlot(state *repostate.State, operation repostate.Operation) uint64 {
	if operation.Delete != nil {
		return max(state.CreatedSlot, state.DeletedSlot)
	}
	return state.Slot
}

// evaluateOperation bases operation on state and observedSlot. It returns a *RejectionError if state, which must be fresh, rejects it.
func (r observedRepository) evaluateOperation(state *repostate.State, observedSlot uint64, operation *repostate.Operation) error {
	operation.ValidatedAt = state.Slot
	operation.SetObservedSlot(observedSlot)
	if verdict := state.EvaluateOperation(operation); verdict.Code != repostate.Unverified {
		return CheckVerdict(r.Name, verdict)
	}
	return nil
}

func (r observedRepository) startWrite(ctx context.Context, operation *repostate.Operation, checkAccess func(context.Context) error) *commit.Write {
	request := commit.NewRequest(operation)
	request.CheckAccess = checkAccess
	return r.Committer.StartWrite(ctx, request)
}

// getStateAfter returns the state after a committed operation. Every rejection is a *RejectionError.
func (r observedRepository) getStateAfter(result repolog.Result, err error) (*repostate.State, error) {
	if err := cmp.Or(err, CheckVerdict(r.Name, result.Verdict)); err != nil {
		return nil, err
	}
	if result.IsReplayed() {
		return result.State, nil
	}
	return result.GetStateAfterOperation(), nil
}

// commitRequest submits the only operation of a request, and returns the state after it.
func (s *Service) commitRequest(ctx context.Context, repo observedRepository, operation repostate.Operation) (*repostate.State, error) {
	operation.RequestID = s.request.ID
	return repo.commitFirstStep(ctx, operation)
}
