package merge

import (
	"context"
	"errors"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/repoadmin"
)

// classifyMissingObject replaces err, the failure to resolve or copy sources from state of repo, with a
// rejection if a deletion or a pruning caused it. It returns any other error, such as damage, unchanged.
func (t *target) classifyMissingObject(ctx context.Context, repo *repository.Repository, state *repostate.State, sources []*repostate.MergeSource, err error) error {
	if !mayFollowPruning(err) && !errors.Is(err, objstore.ErrNotFound) {
		return err
	}
	current := *t // Concurrent copies share t.
	if syncErr := current.syncState(ctx); syncErr != nil {
		return syncErr
	}
	if current.state.DeletedSlot > t.state.Slot || current.ref.ID.IsZero() {
		return t.preferRenameRejection(ctx, t.newRejection(repostate.Stale, "ref was deleted during the request"))
	}
	fresh, syncErr := repo.SyncExisting(ctx)
	if syncErr != nil {
		return syncErr
	}
	if fresh.CreatedSlot != state.CreatedSlot {
		return t.newRejection(repostate.NotFound, "source repository %s was deleted during the request", repo.Name)
	}
	var commits []object.ID
	for _, source := range sources {
		commits = append(commits, source.Commit)
	}
	if rejection := t.rejectPrunedSources(ctx, repo, fresh, commits); rejection != nil {
		return rejection
	}
	return err
}

// rejectPrunedSources returns a rejection if state of repo is known to lack one of commits, and otherwise nil.
func (t *target) rejectPrunedSources(ctx context.Context, repo *repository.Repository, state *repostate.State, commits []object.ID) error {
	commits = slices.DeleteFunc(commits, object.ID.IsZero)
	infos, err := repo.OpenObjects(state).Lookup(ctx, commits)
	if index := slices.IndexFunc(infos, odb.Info.IsAbsent); err == nil && index >= 0 {
		return t.newRejection(repostate.NotFound, "source commit %s was pruned from %s during the request", commits[index], repo.Name)
	}
	return nil
}

// hasLostCommits reports whether the target's repository was deleted after observedSlot, or no longer stores one of commits.
func (t *target) hasLostCommits(ctx context.Context, observedSlot uint64, commits ...object.ID) bool {
	return t.syncState(ctx) == nil && (t.state.DeletedSlot > observedSlot || t.rejectPrunedSources(ctx, t.repo, t.state, commits) != nil)
}

// copyRetries counts the repetitions of a copy since the last pruning of the target.
type copyRetries struct {
	validationFloor uint64
	retryCount      int
}

// allowRetry reports whether a copy may be repeated on state.
func (r *copyRetries) allowRetry(state *repostate.State) bool {
	if state.ValidationFloor > r.validationFloor {
		*r = copyRetries{validationFloor: state.ValidationFloor}
	}
	r.retryCount++
	return r.retryCount <= maxCopyRetryCount
}

// preferRenameRejection returns rejection, unless a rename of the repository has removed the ref.
func (t *target) preferRenameRejection(ctx context.Context, rejection error) error {
	if err := repoadmin.CheckExistence(ctx, t.repo, t.repo.Log.NewCursor().State); getRefusal(err).Code == repostate.Renamed {
		return err
	}
	return rejection
}
