package receivepack

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/process/panicguard"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/ingest"
)

// errConcurrentRename is the cause of an unknown outcome: another copy of the push may follow the rename, or have followed it.
var errConcurrentRename = errors.New("the repository was renamed while a copy of the push may have been in progress")

// successorSearch runs findSuccessorAtArrival beside a push.
type successorSearch struct {
	startOnce func()
	group     errgroup.Group
	successor repository.Successor
}

// scheduleSuccessorSearch returns the search for a push whose body starts to arrive now, and the function that cancels it.
func scheduleSuccessorSearch(ctx context.Context, repo *repository.Repository, pusher Pusher) (_ *successorSearch, cancel func()) {
	if pusher.OpenRenameTarget == nil {
		return nil, func() {}
	}
	ctx, cancelContext := context.WithCancel(ctx)
	search := &successorSearch{}
	search.startOnce = sync.OnceFunc(func() {
		search.group.Go(panicguard.Wrap(func() (err error) {
			search.successor, err = findSuccessorAtArrival(ctx, repo)
			return err
		}))
	})
	timer := time.AfterFunc(repo.Log.GetSlowBodyDelay(), search.startOnce)
	return search, func() {
		timer.Stop()
		cancelContext()
	}
}

// executeFollowingRename executes the push, and executes it on the new name if repo was renamed before it arrived.
// Git keeps the old URL for its POST if the redirect of the advertisement followed status 401.
// The old name decides first, because an earlier copy of the request may have been applied there.
func (s *Service) executeFollowingRename(
	ctx context.Context, repo *repository.Repository, pusher Pusher, request *request, received *pack.Spool, search *successorSearch,
) (repostate.Verdict, error) {
	if pusher.OpenRenameTarget == nil || !request.mayIgnoreRedirect() {
		return s.execute(ctx, repo, pusher, request, received.NewReader())
	}
	search.startOnce()
	verdict, err := s.execute(ctx, repo, pusher, request, received.NewReader())
	_, isPackError := errors.AsType[*ingest.PackError](err) // The old name lacks the bases of a thin pack.
	if !isPackError && !verdict.IsRedirect() {
		return verdict, err
	}
	_ = search.group.Wait() // A failed search has no successor.
	successor := search.successor
	if successor.Repository != nil && (isPackError || verdict == repostate.NewRedirectVerdict(successor.Targets[0].Repository.Name)) {
		if target := pusher.OpenRenameTarget(successor.Repository.Name); target != nil {
			pusher.observedSlot = successor.State.Slot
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

// findSuccessorAtArrival returns the new name of repo if the first head that a push observes is already redirected.
// A push that was submitted before the rename must not follow it: its client may have repeated and undone it since.
func findSuccessorAtArrival(ctx context.Context, repo *repository.Repository) (repository.Successor, error) {
	head, err := repo.Log.AwaitHeadAtArrival(ctx)
	state := repo.Log.NewCursor().State
	if err == nil && state.Slot < head {
		state, err = repo.Log.ReadState(ctx, repolog.Recent)
	}
	if err != nil || state.Status != repostate.Redirected || state.DeletedSlot > head {
		return repository.Successor{}, err
	}
	successor, err := repo.FindSuccessor(ctx, state)
	if err != nil || successor.Repository == nil {
		return successor, err
	}
	if isLater, err := successor.Repository.Log.IsCreatedDuringPause(ctx, successor.State); err != nil || isLater {
		return repository.Successor{}, err
	}
	return successor, nil
}
