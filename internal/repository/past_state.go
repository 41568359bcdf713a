package repository

import (
	"context"

	"github.com/veltrane/packlog/internal/repository/repostate"
)

// LoadStateAtSequence returns the state after the operation that raised State.Sequence to sequence, in or right before slot.
// Its cohorts are expanded.
func (r *Repository) LoadStateAtSequence(ctx context.Context, slot, sequence uint64) (*repostate.State, error) {
	previous, err := r.Log.History.LoadStateAt(ctx, slot-1)
	if err != nil {
		return nil, err
	}
	record, err := r.Log.History.ReadRecord(ctx, slot)
	if err != nil {
		return nil, err
	}
	return r.ExpandCohorts(ctx, previous.ApplyThrough(record, sequence))
}

// LoadDeletedState returns the state right before the deletion that has placed pin.
func (r *Repository) LoadDeletedState(ctx context.Context, pin repostate.Pin) (*repostate.State, error) {
	return r.LoadStateAtSequence(ctx, pin.Slot, pin.ID-1) // The pin's ID counts the accepted operations up to and including the deletion.
}
