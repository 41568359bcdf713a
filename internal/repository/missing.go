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
	// RenameTarget is empty unless the repository was renamed.
	RenameTarget reponame.Name
}

func (e *MissingError) Error() string {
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

// CheckExistence returns a *MissingError unless state holds a repository.
func (r *Repository) CheckExistence(state *repostate.State) error {
	switch {
	case state.Exists():
		return nil
	case state.Status == repostate.Redirected:
		return &MissingError{Name: r.Name, RenameTarget: state.RenameTarget}
	default:
		return &MissingError{Name: r.Name}
	}
}

// SyncExisting returns a fresh state, or a *MissingError if that holds no repository.
func (r *Repository) SyncExisting(ctx context.Context) (*repostate.State, error) {
	state, err := r.Log.ReadState(ctx, repolog.Fresh)
	if err != nil {
		return nil, err
	}
	r.prefetchTip(ctx, state)
	return state, r.CheckExistence(state)
}

// SyncCreatable is SyncExisting for a write that creates the repository if the name is free. A redirect occupies the name.
func (r *Repository) SyncCreatable(ctx context.Context) (*repostate.State, error) {
	state, err := r.Log.ReadState(ctx, repolog.Fresh)
	if err == nil && state.Status == repostate.Redirected {
		err = r.CheckExistence(state)
	}
	return state, err
}
