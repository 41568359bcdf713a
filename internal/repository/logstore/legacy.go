package logstore

import (
	"context"
	"errors"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// FindFirstSlot returns the slot that first created the repository of state. That is state.FirstSlot, unless
// a slot of format version 1 undid a deletion: the checkpoints of that version do not record it.
func (h *History) FindFirstSlot(ctx context.Context, state *repostate.State) (uint64, error) {
	if state.FirstSlot <= 1 {
		return state.FirstSlot, nil
	}
	if cached := h.firstSlot.Load(); cached != nil && cached.stated == state.FirstSlot {
		return cached.actual, nil
	}
	resolved := &resolvedFirstSlot{stated: state.FirstSlot, actual: state.FirstSlot}
	deleted, err := h.loadStateBeforeVersion1Restore(ctx, state.FirstSlot)
	if err == nil && deleted != nil {
		resolved.actual, err = h.FindFirstSlot(ctx, deleted)
	}
	if err != nil {
		return 0, err
	}
	h.firstSlot.Store(resolved)
	return resolved.actual, nil
}

// resolvedFirstSlot is an argument's FirstSlot and the result of FindFirstSlot.
type resolvedFirstSlot struct{ stated, actual uint64 }

// loadStateBeforeVersion1Restore returns the state before slot if that has format version 1 and undoes the last deletion, or nil.
func (h *History) loadStateBeforeVersion1Restore(ctx context.Context, slot uint64) (*repostate.State, error) {
	record, err := h.ReadRecord(ctx, slot)
	if err != nil || record.EarlierVersion != 1 {
		return nil, ReportGap(err)
	}
	var restored *repostate.State
	for _, decision := range record.Decisions {
		switch create := decision.Operation.Create; {
		case !decision.Verdict.IsAccepted():
		case decision.Operation.Delete != nil: // Another repository may take the name in the same slot.
			restored = nil
		case create != nil && create.RestoredPinID != 0:
			previous, err := h.LoadPartialStateAt(ctx, slot-1, func(repostate.RefView) {})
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

// maxLegacyDetachedSlotCount is the number of slots that release 0.3.0 writes on a lost one.
const maxLegacyDetachedSlotCount = 2

// IsContinuedByEarlierRelease reports whether a release that compares no digests has written, and so acknowledged, a slot after detachedSlot.
func (h *History) IsContinuedByEarlierRelease(ctx context.Context, detachedSlot uint64) (bool, error) {
	for slot := detachedSlot + 1; slot <= detachedSlot+maxLegacyDetachedSlotCount; slot++ {
		switch record, err := h.ReadRecord(ctx, slot); {
		case errors.Is(err, objstore.ErrNotFound):
			return false, nil
		case err != nil || record.IsLegacy() && record.PredecessorHash.IsZero() && record.WriterID != 0: // A slot that repair rebuilt has neither.
			return err == nil, err
		}
	}
	return false, nil
}
