package repolog

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// stateLoader rebuilds the states of past slots from checkpoints and records.
type stateLoader struct {
	checkpoints *checkpointReader
	history     *historyReader
	blocks      *blockLoader
	// firstSlot caches the last result of FindFirstSlot.
	firstSlot atomic.Pointer[resolvedFirstSlot]
}

// LoadStateAt returns the state after slot, which must exist, with all its refs loaded. It
// starts from a checkpoint if one before slot remains, and from the first slot otherwise.
func (l *stateLoader) LoadStateAt(ctx context.Context, slot uint64) (*repostate.State, error) {
	return l.loadStateAt(ctx, slot, repostate.RefView.RequireAll)
}

// loadStateAt is LoadStateAt with the refs that read needs. It avoids the full checkpoints of lostSlots.
func (l *stateLoader) loadStateAt(ctx context.Context, slot uint64, read func(repostate.RefView), lostSlots ...uint64) (*repostate.State, error) {
	state, err := l.loadCheckpointBefore(ctx, slot, lostSlots)
	if err == nil {
		state, err = l.replayRecords(ctx, state, slot)
	}
	if err == nil {
		err = l.blocks.readStoredRefs(ctx, state, read)
	}
	if lost, isLost := errors.AsType[*lostTableError](err); isLost {
		return l.loadStateAt(ctx, slot, read, append(lostSlots, lost.slot)...)
	}
	return state, err
}

// loadCheckpointBefore returns the state of the newest usable checkpoint up to slot, or the state before the first slot.
func (l *stateLoader) loadCheckpointBefore(ctx context.Context, slot uint64, lostSlots []uint64) (*repostate.State, error) {
	listing, err := l.checkpoints.readListing(ctx)
	if err != nil {
		return nil, err
	}
	listing.checkpoints = slices.DeleteFunc(listing.checkpoints, func(name keys.Checkpoint) bool { return slices.Contains(lostSlots, name.Slot) })
	checkpoints, err := l.checkpoints.readCheckpoints(ctx, listing.chooseCheckpoints(0, slot))
	if err != nil && !errors.Is(err, errUnusableCheckpoint) {
		return nil, err
	}
	state := &repostate.State{}
	for _, checkpoint := range checkpoints {
		if checkpoint.CanApplyTo(state) {
			state = state.ApplyCheckpoint(checkpoint)
		}
	}
	return state, nil
}

func (l *stateLoader) replayRecords(ctx context.Context, state *repostate.State, lastSlot uint64) (*repostate.State, error) {
	for record, err := range l.history.ReadRecords(ctx, state.Slot+1, lastSlot) {
		if err == nil {
			err = l.blocks.readStoredRefs(ctx, state, func(refs repostate.RefView) { state = refs.Apply(record) })
		}
		if err != nil {
			return nil, err
		}
	}
	if state.IsIncomplete {
		return nil, fmt.Errorf("load the state at slot %d: %w", lastSlot, repostate.ErrLostHistory)
	}
	return state, nil
}

// reloadState returns an equal of state that does not use the table of lostSlot. The state
// after an operation, from which a fork is made, may precede the end of its slot.
func (l *stateLoader) reloadState(ctx context.Context, state *repostate.State, read func(repostate.RefView), lostSlot uint64) (*repostate.State, error) {
	reloaded, err := l.loadStateAt(ctx, state.Slot, read, lostSlot)
	if err != nil || reloaded.Sequence == state.Sequence {
		return reloaded, err
	}
	record, err := l.history.ReadRecord(ctx, state.Slot)
	if err != nil {
		return nil, err
	}
	previous, err := l.loadStateAt(ctx, state.Slot-1, repostate.RefView.RequireAll, lostSlot)
	if err != nil {
		return nil, err
	}
	reloaded = previous.ApplyThrough(record, state.Sequence)
	read(reloaded.MustViewRefs())
	return reloaded, nil
}
