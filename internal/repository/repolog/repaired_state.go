package repolog

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/veltrane/packlog/internal/repository/repostate"
)

// confirmStateAfterRepair returns errRepaired if a detected repair has changed the state that the log yields: a verdict
// on the applied state would then not follow from the stored slots. See journal/bug-first-write-after-repair-uses-old-state.md.
func (r *Reader) confirmStateAfterRepair(ctx context.Context) error {
	if !r.repairs.isRepaired.Load() {
		return nil
	}
	if comparison := (&evidenceRead{done: make(chan struct{})}); r.repairs.stateComparison.CompareAndSwap(nil, comparison) {
		r.client.startTask(func(ctx context.Context) {
			defer close(comparison.done)
			comparison.err = r.compareWithReplay(ctx, r.getState())
		})
	}
	return r.repairs.stateComparison.Load().awaitResult(ctx)
}

// compareWithReplay returns errRepaired unless the stored slots yield state.
func (r *Reader) compareWithReplay(ctx context.Context, state *repostate.State) error {
	replayed := &repostate.State{}
	for record, err := range r.ReadRecords(ctx, 1, state.Slot) {
		if err != nil {
			return fmt.Errorf("replay the repaired log of %s: %w", r.name, err)
		}
		replayed = replayed.Apply(record)
	}
	// If the repair has deleted the ref table of state, readRefsAtSlot reads the repaired log, so only this comparison can fail.
	if state.Sequence != replayed.Sequence || !slices.EqualFunc(state.Packs, replayed.Packs, func(left, right *repostate.Pack) bool { return left.Key == right.Key }) {
		return errRepaired
	}
	var applied *repostate.Checkpoint
	if _, err := r.readRefsAtSlot(ctx, state, func(refs repostate.RefView) { applied = refs.NewCheckpoint(0) }); err != nil {
		return err
	}
	if !bytes.Equal(applied.Encode(), replayed.MustViewRefs().NewCheckpoint(0).Encode()) {
		return errRepaired
	}
	return nil
}

// detectUnmarkedRepair returns errRepaired if a repair by release 0.2.0 has changed state. That release stores no marker, so the
// only sign in listing is that the checkpoints were deleted. See journal/bug-repair-without-marker-is-overwritten.md.
func (r *Reader) detectUnmarkedRepair(ctx context.Context, listing logListing, state *repostate.State) error {
	if !r.repairs.hasSeenCheckpoint.Load() || len(listing.checkpoints) > 0 || len(listing.repairMarkerKeys) > 0 || !r.hasRebuiltSlot(ctx, state.Slot) {
		return nil
	}
	err := r.compareWithReplay(ctx, state)
	if errors.Is(err, errRepaired) {
		r.reportRepair()
	} else if errors.Is(err, repostate.ErrDamaged) {
		return nil
	}
	return err
}

// hasRebuiltSlot reports whether a repair has written a slot up to lastSlot. It returns false
// at a slot that it cannot read: no repair has completed then, and cold readers need a checkpoint.
func (r *Reader) hasRebuiltSlot(ctx context.Context, lastSlot uint64) bool {
	for record, err := range r.ReadRecordsBackward(ctx, 1, lastSlot) {
		if err != nil || record.WriterID == 0 {
			return err == nil
		}
	}
	return false
}
