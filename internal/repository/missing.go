package repository

import (
	"context"
	"errors"
	"fmt"

	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// ErrNotFound is wrapped by every *MissingError.
var ErrNotFound = errors.New("repository not found")

// MissingError reports a name that holds no repository.
type MissingError struct {
	Name reponame.Name
	// RenameTarget is the current name of a renamed repository, and otherwise empty.
	RenameTarget reponame.Name
	// HasDanglingRedirect means that Name holds the redirect of a repository that no name holds.
	HasDanglingRedirect bool
	// needsRecovery means that the bucket, as a copy may, has that repository only in the pin of its rename.
	needsRecovery bool
	isImporting   bool
}

func (e *MissingError) Error() string {
	if e.isImporting {
		return fmt.Sprintf("repository %s does not exist yet: its import has not finished; if that has stopped, run it again, or delete the repository", e.Name)
	}
	if e.needsRecovery {
		return fmt.Sprintf("repository %s was renamed, and this copy of the bucket lacks its new name; an operator must run: packlog recover", e.Name)
	}
	if e.HasDanglingRedirect {
		return fmt.Sprintf("repository %s does not exist: it was renamed, and no longer has its new name; create or delete %s to remove the redirect", e.Name, e.Name)
	}
	if e.RenameTarget == "" {
		return fmt.Sprintf("repository %s does not exist", e.Name)
	}
	return fmt.Sprintf("repository %s was renamed to %s; update the remote's URL", e.Name, e.RenameTarget)
}

// Unwrap returns ErrNotFound.
func (*MissingError) Unwrap() error { return ErrNotFound }

// GetRenameTarget returns the new name if err reports a renamed repository.
func GetRenameTarget(err error) (target reponame.Name, isRenamed bool) {
	if missing, found := errors.AsType[*MissingError](err); found {
		target = missing.RenameTarget
	}
	return target, target != ""
}

// CheckExistence returns a *MissingError unless the fresh state holds a repository that has not moved to another name.
func (r *Repository) CheckExistence(ctx context.Context, state *repostate.State) error {
	if state.IsImporting {
		return &MissingError{Name: r.Name, isImporting: true}
	}
	if state.Status == repostate.Active {
		return nil
	}
	successor, err := r.FindSuccessor(ctx, state)
	switch {
	case err != nil:
		return err
	case successor.Repository != nil:
		return &MissingError{Name: r.Name, RenameTarget: successor.Repository.Name}
	case state.Exists():
		if hasMoved, err := r.hasMoved(ctx, state, successor); !hasMoved {
			return err
		}
		return &MissingError{Name: r.Name, HasDanglingRedirect: true}
	case successor.unfinished.Target != "":
		return r.describeUnfinishedRename(ctx, successor.unfinished)
	default:
		return &MissingError{Name: r.Name, HasDanglingRedirect: state.Status == repostate.Redirected}
	}
}

// describeUnfinishedRename returns the error for a redirect that leads to rename, whose target lacks the creation.
func (r *Repository) describeUnfinishedRename(ctx context.Context, rename Rename) error {
	sourceState, err := r.openOther(rename.Source).readFreshState(ctx)
	if err != nil {
		return err
	}
	isLost, err := rename.IsTargetLost(ctx, sourceState, r.openOther(rename.Target).Log)
	if err != nil {
		return err
	}
	return &MissingError{Name: r.Name, HasDanglingRedirect: true, needsRecovery: isLost}
}

// SyncExisting returns a fresh state, or a *MissingError if that holds no repository.
func (r *Repository) SyncExisting(ctx context.Context) (*repostate.State, error) {
	state, err := r.Log.ReadState(ctx, repolog.Fresh)
	if err != nil {
		return nil, err
	}
	r.prefetchTip(ctx, state)
	return state, r.CheckExistence(ctx, state)
}

// SyncCreatable is SyncExisting for a write that creates the repository if the name is free. A redirect occupies the name.
// A frozen repository refuses writes, so it first finishes that rename, whose instance may have crashed.
func (r *Repository) SyncCreatable(ctx context.Context) (*repostate.State, error) {
	state, err := r.readFreshState(ctx)
	if err == nil && state.Status == repostate.Frozen {
		state, err = r.unfreezeState(ctx, state)
	}
	if err == nil && state.RenameTarget != "" {
		err = r.CheckExistence(ctx, state)
	}
	return state, err
}

// unfreezeState finishes the rename of frozen, and returns the state after it. If the name has been deleted
// or reused since, it returns frozen, because the request must not continue on a later repository.
func (r *Repository) unfreezeState(ctx context.Context, frozen *repostate.State) (*repostate.State, error) {
	if err := r.FinishRename(ctx, GetRename(r.Name, frozen)); err != nil {
		return nil, err
	}
	state, err := r.readFreshState(ctx)
	if err == nil && (state.CreatedSlot != frozen.CreatedSlot || state.Status == repostate.Deleted) {
		return frozen, nil
	}
	return state, err
}

// SyncForPush is SyncCreatable for the advertisement of a push, whose pack often comes to the same instance.
func (r *Repository) SyncForPush(ctx context.Context) (*repostate.State, error) {
	r.Log.Activity.ExpectPush()
	r.Tip.StartTipLoad()
	state, err := r.SyncCreatable(ctx)
	if err == nil {
		r.prefetchTip(ctx, state)
	}
	return state, err
}
