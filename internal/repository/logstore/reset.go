package logstore

import (
	"context"
	"fmt"
	"slices"

	"github.com/veltrane/packlog/internal/repository/repostate"
)

// A repair changes no stored slot. It fills each gap with placeholders, and appends a Reset
// with the repaired state and a substitute for each superseded slot. See journal/repair-by-reset.md.

// ErrPlaceholder reports a placeholder that no known Reset supersedes.
var ErrPlaceholder = fmt.Errorf("%w: the slot is lost, and its repair is unfinished (run 'packlog repair')", repostate.ErrDamaged)

// loadedReset is what reads of the history need of a Reset.
type loadedReset struct {
	repostate.ResetSummary
	substitutes []repostate.Substitute
}

// LoadLastReset reads the last Reset up to headSlot, which must exist, for the reads of the history that follow.
// A Reader needs that only if it has not read a state.
func (h *History) LoadLastReset(ctx context.Context, headSlot uint64) (repostate.ResetSummary, error) {
	head, err := h.store.readStoredRecord(ctx, headSlot)
	if err != nil {
		return repostate.ResetSummary{}, err
	}
	reset, err := h.loadReset(ctx, head.LastResetSlot)
	return reset.ResetSummary, err
}

// loadReset returns the Reset of slot or a later one. If slot is 0 and none is cached, it returns the zero value.
func (h *History) loadReset(ctx context.Context, slot uint64) (loadedReset, error) {
	if cached := h.lastReset.Load(); cached != nil && cached.Slot >= slot {
		return *cached, nil
	} else if slot == 0 {
		return loadedReset{}, nil
	}
	record, err := h.store.ReadResetRecord(ctx, slot)
	if err != nil {
		return loadedReset{}, err
	}
	loaded := loadedReset{record.GetReset().GetSummary(), record.GetReset().Substitutes}
	h.lastReset.Store(&loaded)
	return loaded, nil
}

// readHistoryFrame is ReadFrame, but returns the substitute of a superseded slot.
func (h *History) readHistoryFrame(ctx context.Context, slot uint64, usesCache bool) ([]byte, error) {
	var requiredSlot uint64
	h.mutex.Lock()
	if h.appliedReset.SupersedesSlot(slot) {
		requiredSlot = h.appliedReset.Slot
	}
	h.mutex.Unlock()
	reset, err := h.loadReset(ctx, requiredSlot)
	if err != nil {
		return nil, err
	}
	if index, isSuperseded := slices.BinarySearch(reset.SupersededSlots, slot); isSuperseded {
		return reset.substitutes[index].Frame, nil
	}
	if frame := h.store.Frames.GetFrame(slot); usesCache && frame != nil {
		return frame, nil
	}
	return h.store.ReadFrame(ctx, slot)
}
