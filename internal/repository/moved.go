package repository

import (
	"context"
	"errors"
	"fmt"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// A rename takes effect with the creation of its target. Its source stays Frozen until the redirect is committed.

// hasMoved reports whether the rename of frozen has taken effect. successor is the result of FindSuccessor for frozen.
func (r *Repository) hasMoved(ctx context.Context, frozen *repostate.State, successor Successor) (bool, error) {
	if successor.Repository != nil || len(successor.Targets) == 0 {
		return successor.Repository != nil, nil
	}
	state, err := r.readFreshState(ctx) // A deletion of the target redirects the source first.
	return err == nil && state.DeletedSlot > frozen.Slot, err
}

// RedirectIfMoved takes a fresh state. If that is the frozen source of a rename that has taken effect, it commits the redirect
// and returns a later state, which may hold another repository. Otherwise it returns state. No error wraps repolog.ErrOutcomeUnknown.
func (r *Repository) RedirectIfMoved(ctx context.Context, state *repostate.State) (*repostate.State, error) {
	if state.Status != repostate.Frozen {
		return state, nil
	}
	successor, err := r.FindSuccessor(ctx, state)
	if err != nil {
		return nil, err
	}
	if hasMoved, err := r.hasMoved(ctx, state, successor); !hasMoved {
		return state, err
	}
	if err := r.FinishRename(ctx, GetRename(r.Name, state)); errors.Is(err, repolog.ErrOutcomeUnknown) {
		return nil, fmt.Errorf("%w: redirect %s: %s", objstore.ErrUnavailable, r.Name, err.Error())
	} else if err != nil {
		return nil, err
	}
	return r.readFreshState(ctx)
}

// ReadFormerState returns the result of RedirectIfMoved for a fresh state of name, which r had before a rename.
func (r *Repository) ReadFormerState(ctx context.Context, name reponame.Name) (*repostate.State, error) {
	former := r.openOther(name)
	state, err := former.readFreshState(ctx)
	if err != nil {
		return nil, err
	}
	return former.RedirectIfMoved(ctx, state)
}
