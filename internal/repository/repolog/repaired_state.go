package repolog

import (
	"bytes"
	"context"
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
