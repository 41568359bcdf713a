package repolog

import (
	"context"

	"github.com/veltrane/packlog/internal/repository/repostate"
)

// FindFirstSlot returns the slot that first created the repository of state. That is state.FirstSlot, unless
// a slot of format version 1 undid a deletion: the checkpoints of that version do not record it.
func (l *stateLoader) FindFirstSlot(ctx context.Context, state *repostate.State) (uint64, error) {
	if state.FirstSlot <= 1 {
		return state.FirstSlot, nil
	}
	if cached := l.firstSlot.Load(); cached != nil && cached.stated == state.FirstSlot {
		return cached.actual, nil
	}
	resolved := &resolvedFirstSlot{stated: state.FirstSlot, actual: state.FirstSlot}
	deleted, err := l.loadStateBeforeVersion1Restore(ctx, state.FirstSlot)
	if err == nil && deleted != nil {
		resolved.actual, err = l.FindFirstSlot(ctx, deleted)
	}
	if err != nil {
		return 0, err
	}
	l.firstSlot.Store(resolved)
	return resolved.actual, nil
}

// resolvedFirstSlot is an argument's FirstSlot and the result of FindFirstSlot.
type resolvedFirstSlot struct{ stated, actual uint64 }

// loadStateBeforeVersion1Restore returns the state before slot if that has format version 1 and undoes the last deletion, or nil.
func (l *stateLoader) loadStateBeforeVersion1Restore(ctx context.Context, slot uint64) (*repostate.State, error) {
	record, err := l.history.ReadRecord(ctx, slot)
	if err != nil || record.LegacyVersion != 1 {
		return nil, reportGap(err)
	}
	var restored *repostate.State
	for _, decision := range record.Decisions {
		switch create := decision.Operation.Create; {
		case !decision.Verdict.IsAccepted():
		case decision.Operation.Delete != nil: // Another repository may take the name in the same slot.
			restored = nil
		case create != nil && create.RestoredPinID != 0:
			previous, err := l.loadStateAt(ctx, slot-1, func(repostate.RefView) {})
			if err != nil {
				return nil, err
			}
			if deletion, _ := previous.GetPin(create.RestoredPinID); deletion.Slot > previous.CreatedSlot {
				restored = previous
			}
		}
	}
	return restored, nil
}
