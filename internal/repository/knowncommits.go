package repository

import (
	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// knownCommits holds commits that the live packs had at slot. An object leaves them only after
// a Condemn or a Delete, both of which raise the validation floor.
type knownCommits struct {
	ids                   []object.ID
	slot, validationFloor uint64
}

// GetKnownCommits returns sorted commits that state is known to have, which callers must not modify.
func (r *Repository) GetKnownCommits(state *repostate.State) []object.ID {
	if known := r.knownCommits.Load(); known != nil && known.slot <= state.Slot && known.validationFloor == state.ValidationFloor {
		return known.ids
	}
	return nil
}

// SetKnownCommits retains ids, which are sorted commits that a view of state has.
func (r *Repository) SetKnownCommits(state *repostate.State, ids []object.ID) {
	if !state.HasCondemnedPacks() {
		// The view may have moved to a newer state.
		r.knownCommits.Store(&knownCommits{ids: ids, slot: r.Log.NewCursor().State.Slot, validationFloor: state.ValidationFloor})
	}
}
