package receivepack

import (
	"context"
	"errors"
	"time"

	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/ingest"
)

const (
	// maxRenameDiscoveryDelay is how long after its arrival a push may find a rename and still follow it.
	// The new name fixes the preconditions again, which a push must not do after a pause.
	maxRenameDiscoveryDelay = 5 * time.Second
	// minSlowPackSize is the size from which indexing may take that long, so the state is read first.
	minSlowPackSize = 1 << 20
)

// executeFollowingRename executes the push, and executes it on the new name if repo was renamed before it arrived.
// Git keeps the old URL for its POST if the redirect of the advertisement followed status 401.
// The old name decides first, because an earlier copy of the request may have been applied there.
func (s *Service) executeFollowingRename(ctx context.Context, repo *repository.Repository, pusher Pusher, request *request, received *pack.Spool) (repostate.Verdict, error) {
	arrivedAt := time.Now()
	wasRenamed := repo.Log.NewCursor().State.Status == repostate.Redirected
	if !wasRenamed && received.Size() >= minSlowPackSize {
		state, err := repo.Log.ReadState(ctx, repolog.Recent) // The push itself reports a failure of the store.
		wasRenamed = err == nil && state.Status == repostate.Redirected && time.Since(arrivedAt) <= maxRenameDiscoveryDelay
	}

	verdict, err := s.execute(ctx, repo, pusher, request, received.NewReader())
	_, isPackError := errors.AsType[*ingest.PackError](err) // The old name lacks the bases of a thin pack.
	if !isPackError && verdict.Code != repostate.Renamed || pusher.OpenRenameTarget == nil {
		return verdict, err
	}
	targetName, isRenamed := repository.GetRenameTarget(repo.CheckExistence(ctx, repo.Log.NewCursor().State))
	if isRenamed && (wasRenamed || time.Since(arrivedAt) <= maxRenameDiscoveryDelay) {
		if target := pusher.OpenRenameTarget(targetName); target != nil {
			return s.execute(ctx, target, pusher, request, received.NewReader())
		}
	}
	return verdict, err
}
