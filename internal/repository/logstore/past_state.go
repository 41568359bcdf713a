package logstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// LoadStateAt returns the state after slot, which must exist, with all its refs loaded. It
// starts from a checkpoint if one before slot remains, and from the first slot otherwise.
func (h *History) LoadStateAt(ctx context.Context, slot uint64) (*repostate.State, error) {
	return h.LoadPartialStateAt(ctx, slot, repostate.RefView.RequireAll)
}

// LoadPartialStateAt is LoadStateAt with the refs that read needs. It avoids the full checkpoints of lostSlots.
func (h *History) LoadPartialStateAt(ctx context.Context, slot uint64, read func(repostate.RefView), lostSlots ...uint64) (*repostate.State, error) {
	state, err := h.loadCheckpointBefore(ctx, slot, lostSlots)
	if err == nil {
		state, err = h.replayRecords(ctx, state, slot)
	}
	if err == nil {
		err = h.Checkpoints.ReadStoredRefs(ctx, state, read)
	}
	if lost, isLost := errors.AsType[*LostTableError](err); isLost {
		return h.LoadPartialStateAt(ctx, slot, read, append(lostSlots, lost.Slot)...)
	}
	return state, err
}

// maxBoundedReplayLength is the number of slots that LoadStateNearCheckpoint may replay.
const maxBoundedReplayLength = 8 * MaxReplayLength

// ErrNoNearCheckpoint reports that the checkpoints shortly before a slot have been deleted, or are unusable.
var ErrNoNearCheckpoint = errors.New("no usable checkpoint is near the slot")

// LoadStateNearCheckpoint is LoadPartialStateAt without refs, at a cost that does not grow with the log. It may return ErrNoNearCheckpoint.
func (h *History) LoadStateNearCheckpoint(ctx context.Context, slot uint64) (*repostate.State, error) {
	state, err := h.loadCheckpointBefore(ctx, slot, nil)
	if err != nil {
		return nil, err
	}
	if slot > state.Slot+maxBoundedReplayLength {
		return nil, ErrNoNearCheckpoint
	}
	state, err = h.replayRecords(ctx, state, slot)
	if _, isLost := errors.AsType[*LostTableError](err); isLost {
		return nil, ErrNoNearCheckpoint
	}
	return state, err
}

// LoadStatesAround returns the states before and after record, with the refs that applying it needs.
func (h *History) LoadStatesAround(ctx context.Context, record *repostate.SlotRecord) (previous, next *repostate.State, err error) {
	previous, err = h.LoadPartialStateAt(ctx, record.Slot-1, func(refs repostate.RefView) { next = refs.Apply(record) })
	if err != nil {
		return nil, nil, err
	}
	if !record.FollowsState(previous) {
		return nil, nil, cmp.Or(h.explainAbsence(ctx), fmt.Errorf("slot %d does not follow the stored slot %d", record.Slot, previous.Slot))
	}
	return previous, next, nil
}

// maxCheckpointListingCount bounds the attempts to read listed checkpoints, which a busy log deletes within seconds.
const maxCheckpointListingCount = 3

func (h *History) readCheckpointsBefore(ctx context.Context, slot uint64, lostSlots []uint64) ([]*repostate.Checkpoint, error) {
	listing, err := h.store.ReadListing(ctx)
	if err != nil {
		return nil, err
	}
	h.Checkpoints.discardCheckpointsWithoutTable(ctx, listing, lostSlots)
	listing.Checkpoints = slices.DeleteFunc(listing.Checkpoints, func(name keys.Checkpoint) bool { return slices.Contains(lostSlots, name.Slot) })
	return h.Checkpoints.ReadCheckpoints(ctx, listing.ChooseCheckpoints(0, slot))
}

// loadCheckpointBefore returns the state of the newest usable checkpoint up to slot, or the state before the first slot.
func (h *History) loadCheckpointBefore(ctx context.Context, slot uint64, lostSlots []uint64) (*repostate.State, error) {
	checkpoints, err := h.readCheckpointsBefore(ctx, slot, lostSlots)
	for listingCount := 1; errors.Is(err, ErrUnusableCheckpoint) && listingCount < maxCheckpointListingCount; listingCount++ {
		checkpoints, err = h.readCheckpointsBefore(ctx, slot, lostSlots)
	}
	if err != nil && !errors.Is(err, ErrUnusableCheckpoint) {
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

func (h *History) replayRecords(ctx context.Context, state *repostate.State, lastSlot uint64) (*repostate.State, error) {
	var blocked []*repostate.SlotRecord // A slot before format version 4 may need blocks, which load together with those of the next slots.
	for record, err := range h.ReadRecords(ctx, state.Slot+1, lastSlot) {
		if err != nil {
			return nil, err
		}
		if len(blocked) == 0 {
			if next := state.TryApply(record); next != nil {
				state = next
				continue
			}
		}
		if blocked = append(blocked, record); len(blocked) == MaxConcurrentReads || record.Slot == lastSlot {
			if err := h.Checkpoints.ReadStoredRefs(ctx, state, func(refs repostate.RefView) { state = refs.ApplyRecords(blocked) }); err != nil {
				return nil, err
			}
			blocked = nil
		}
	}
	if state.IsIncomplete {
		return nil, fmt.Errorf("load the state at slot %d: %w", lastSlot, repostate.ErrLostHistory)
	}
	return state, nil
}

// ReloadState returns an equal of state that does not use the table of lostSlot. The state
// after an operation, from which a fork is made, may precede the end of its slot.
func (h *History) ReloadState(ctx context.Context, state *repostate.State, read func(repostate.RefView), lostSlot uint64) (*repostate.State, error) {
	reloaded, err := h.LoadPartialStateAt(ctx, state.Slot, read, lostSlot)
	if err == nil && reloaded.Stamp != state.Stamp { // Unless it is a repair's substitute, the store has lost the slot.
		err = h.explainAbsence(ctx)
	}
	if err != nil || reloaded.Sequence == state.Sequence {
		return reloaded, err
	}
	record, err := h.ReadRecord(ctx, state.Slot)
	if err != nil {
		return nil, err
	}
	previous, err := h.LoadPartialStateAt(ctx, state.Slot-1, repostate.RefView.RequireAll, lostSlot)
	if err != nil {
		return nil, err
	}
	reloaded = previous.ApplyThrough(record, state.Sequence)
	read(reloaded.MustViewRefs())
	return reloaded, nil
}
