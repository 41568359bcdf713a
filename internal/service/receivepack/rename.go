package receivepack

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/commit"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/ingest"
)

// errConcurrentRename is the cause of an unknown outcome: another copy of the push may follow the rename, or have followed it.
var errConcurrentRename = errors.New("the repository was renamed while a copy of the push may have been in progress")

// executeFollowingRename executes the push, and executes it on the new name if repo was renamed before it arrived.
// Git keeps the old URL for its POST if the redirect of the advertisement followed status 401.
// The old name decides first, because an earlier copy of the request may have been applied there.
func (s *Service) executeFollowingRename(
	ctx context.Context, repo *repository.Repository, pusher Pusher, request *request, received *pack.Spool,
) (repostate.Verdict, error) {
	if pusher.OpenRenameTarget == nil || !request.mayIgnoreRedirect() || request.observedSlot != nil { // Each name numbers its own slots.
		return s.execute(ctx, repo, pusher, request, received.NewReader())
	}
	verdict, err := s.execute(ctx, repo, pusher, request, received.NewReader())
	_, isPackError := errors.AsType[*ingest.PackError](err) // The old name lacks the bases of a thin pack.
	if !isPackError && !verdict.IsRedirect() {
		return verdict, err
	}
	successor, searchErr := findSuccessorAtArrival(ctx, repo, pusher, request)
	if errors.Is(searchErr, commit.ErrUnorderedChange) { // Any other failed search has no successor.
		return repostate.Verdict{}, searchErr
	}
	if successor.Repository != nil && (isPackError || verdict == repostate.NewRedirectVerdict(successor.Targets[0].Repository.Name)) {
		if target := pusher.OpenRenameTarget(successor.Repository.Name); target != nil {
			verdict, err = s.execute(ctx, target, pusher, request, received.NewReader())
			_, isPackError = errors.AsType[*ingest.PackError](err)
			// A name that has lost the repository no longer searches its former names for an earlier copy.
			if pusher.IdempotencyKey != "" && (isPackError || !verdict.IsAccepted()) && target.Log.NewCursor().State.DeletedSlot > successor.State.Slot {
				return repostate.Verdict{}, fmt.Errorf("%w: %w", repolog.ErrOutcomeUnknown, errConcurrentRename)
			}
		}
	} else if err == nil && pusher.IdempotencyKey != "" {
		return repostate.Verdict{}, fmt.Errorf("%w: %w", repolog.ErrOutcomeUnknown, errConcurrentRename)
	}
	return verdict, err
}

// mayIgnoreRedirect reports whether the agent is git or isomorphic-git, which can keep the old URL after
// a redirected advertisement. Other clients adopt the new URL, so a rejection only tells them of a concurrent rename.
func (r *request) mayIgnoreRedirect() bool {
	agent, _ := r.capabilities.GetValue("agent")
	return strings.HasPrefix(agent, "git/")
}

// findSuccessorAtArrival returns the new name of repo if the push may have arrived after its rename.
// A push from before the rename must not follow it: its client may have repeated and undone it under a former name.
func findSuccessorAtArrival(ctx context.Context, repo *repository.Repository, pusher Pusher, request *request) (repository.Successor, error) {
	original := commit.Request{ID: pusher.getRequestID(request), Precondition: pusher.Precondition}
	state, err := repo.Log.ReadState(ctx, repolog.Recent)
	if err != nil || state.Status != repostate.Redirected || state.DeletedSlot > repo.Committer.StartWrite(ctx, original).GetObservedSlot() {
		return repository.Successor{}, err
	}
	successor, err := repo.FindSuccessor(ctx, state)
	if err != nil || successor.Repository == nil {
		return repository.Successor{}, err
	}
	former, push := repo, &repostate.Operation{Push: &repostate.Push{Updates: request.updates}}
	for _, next := range successor.Targets {
		if err := former.Committer.StartWrite(ctx, original).CheckOrder(ctx, push); err != nil {
			return repository.Successor{}, err
		}
		former = next.Repository
	}
	return successor, nil
}
