package job

import (
	"context"
	"errors"

	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// ErrSuperseded reports that a concurrent operation made a step pointless or invalid.
var ErrSuperseded = errors.New("superseded by a concurrent operation")

// IgnoreSuperseded returns nil for ErrSuperseded, and otherwise err.
func IgnoreSuperseded(err error) error {
	if errors.Is(err, ErrSuperseded) {
		return nil
	}
	return err
}

// ClassifyReadError returns ErrSuperseded in place of readErr if packs, which
// are live in state, have since been replaced or pruned: their absence is then no damage.
func ClassifyReadError(ctx context.Context, repo *repository.Repository, state *repostate.State, packs []*repostate.Pack, readErr error) error {
	current, err := repo.ReadExpandedState(ctx)
	if err == nil { // A placeholder is not among the expanded packs, and would make all damage look superseded.
		packs, err = repo.ExpandPacks(ctx, packs)
	}
	if err == nil && (current.ValidationFloor > state.Slot || !AreLive(packs, current.Packs) ||
		state.HasCondemnedPacks() && !current.HasCondemnedPacks()) {
		return ErrSuperseded
	}
	return errors.Join(readErr, err)
}

// MaxStepAttempts bounds how often a collection repeats a superseded step.
const MaxStepAttempts = 8

// RetrySuperseded repeats step while it returns ErrSuperseded, up to MaxStepAttempts times.
func RetrySuperseded[T any](step func() (T, error)) (result T, err error) {
	for range MaxStepAttempts {
		if result, err = step(); !errors.Is(err, ErrSuperseded) {
			break
		}
	}
	return result, err
}
