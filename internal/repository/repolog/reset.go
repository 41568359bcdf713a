package repolog

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/ctxtime"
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
func (h *historyReader) LoadLastReset(ctx context.Context, headSlot uint64) (repostate.ResetSummary, error) {
	head, err := h.readStoredRecord(ctx, headSlot)
	if err != nil {
		return repostate.ResetSummary{}, err
	}
	reset, err := h.loadReset(ctx, head.LastResetSlot)
	return reset.ResetSummary, err
}

// loadReset returns the Reset of slot or a later one. If slot is 0 and none is cached, it returns the zero value.
func (h *historyReader) loadReset(ctx context.Context, slot uint64) (loadedReset, error) {
	if cached := h.lastReset.Load(); cached != nil && cached.Slot >= slot {
		return *cached, nil
	} else if slot == 0 {
		return loadedReset{}, nil
	}
	record, err := h.readResetRecord(ctx, slot)
	if err != nil {
		return loadedReset{}, err
	}
	loaded := loadedReset{record.GetReset().GetSummary(), record.GetReset().Substitutes}
	h.lastReset.Store(&loaded)
	return loaded, nil
}

// readHistoryFrame is readFrame, but returns the substitute of a superseded slot.
func (h *historyReader) readHistoryFrame(ctx context.Context, slot uint64, usesCache bool) ([]byte, error) {
	var requiredSlot uint64
	if applied := h.applied.getState().LastReset; applied.SupersedesSlot(slot) {
		requiredSlot = applied.Slot
	}
	reset, err := h.loadReset(ctx, requiredSlot)
	if err != nil {
		return nil, err
	}
	if index, isSuperseded := slices.BinarySearch(reset.SupersededSlots, slot); isSuperseded {
		return reset.substitutes[index].Frame, nil
	}
	if frame := h.frames.getFrame(slot); usesCache && frame != nil {
		return frame, nil
	}
	return h.readFrame(ctx, slot)
}

// skipToReset applies the last Reset of the log if that follows blockedSlot, and reports whether it does.
func (r *Reader) skipToReset(ctx context.Context, blockedSlot uint64) (bool, error) {
	isSkipped, err, _ := r.reads.Do(fmt.Sprint("reset after ", blockedSlot), func() (any, error) {
		record, err := r.findResetAfter(r.client.ctx, blockedSlot)
		if errors.Is(err, repostate.ErrDamaged) {
			return false, nil // The caller reports the earlier damage.
		} else if err != nil || record == nil {
			return false, err
		}
		if r.publishCheckpoint(new(repostate.State).Apply(record).NewCheckpoint(0)) != 0 {
			return false, r.failAfterReset()
		}
		return true, nil
	})
	return isSkipped.(bool), errors.Join(err, ctx.Err())
}

// findResetAfter returns the record of the last Reset if that follows slot, and otherwise nil.
func (r *Reader) findResetAfter(ctx context.Context, slot uint64) (*repostate.Record, error) {
	listing, err := r.listLog(ctx)
	if err != nil {
		return nil, err
	}
	head, err := r.readPossiblyDamagedRecord(ctx, listing.head)
	if err != nil || head.LastResetSlot <= slot {
		return nil, reportGap(err)
	}
	return r.readResetRecord(ctx, head.LastResetSlot)
}

// failAfterReset fails a Reader with an announcement whose verdict may be in a slot that it cannot apply.
func (r *Reader) failAfterReset() error {
	err := fmt.Errorf("%w: the log of %s was repaired during the request", objstore.ErrUnavailable, r.name)
	r.guard.setError(err)
	r.expirePosition()
	return err
}

// SettleAfterReset is Settle for the writer of record, which holds a Reset. It reads no earlier slot.
func (l *Log) SettleAfterReset(ctx context.Context, record *repostate.Record) error {
	l.publishCheckpoint(new(repostate.State).Apply(record).NewCheckpoint(0))
	return l.Settle(ctx)
}

// waitForReservedSlot returns once the slot after state exists, or is no longer reserved for a Reset.
func (r *Reader) waitForReservedSlot(ctx context.Context, state *repostate.State) error {
	const pollInterval = 100 * time.Millisecond
	for deadline := time.Now().Add(state.GetNextSlotDelay(r.ReadWallClock())); time.Now().Before(deadline); {
		ctxtime.Sleep(ctx, pollInterval)
		if fresh, err := r.ReadState(ctx, Fresh); err != nil || fresh.Slot > state.Slot {
			return err
		}
	}
	return nil
}
