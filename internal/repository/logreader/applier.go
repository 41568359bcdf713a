package logreader

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/logstore"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// recordApplier removes what keeps published records from being applied: unloaded refs, a lost ref table or a Reset.
type recordApplier struct {
	*dependencies
	applied *appliedLog
	// reloadPermit admits one call of replaceLostTable at a time.
	reloadPermit *semaphore.Weighted
	reads        singleflight.Group
}

// applyBlockedRecords loads the refs that the published records need, all in one round trip. Only slots before format version 4 need any.
func (a *recordApplier) applyBlockedRecords(ctx context.Context) error {
	for {
		state, blocked := a.applied.applyRecords()
		if len(blocked) == 0 {
			return a.checkNextRecord(ctx)
		}
		missing := state.ReadRefs(func(refs repostate.RefView) { refs.ApplyRecords(blocked) })
		err := a.history.Checkpoints.LoadBlocks(ctx, missing)
		if lost, isLost := errors.AsType[*logstore.LostTableError](err); isLost {
			err = a.skipLostTable(ctx, lost.Slot)
		}
		if err != nil {
			return err
		}
	}
}

// skipLostTable prefers a full checkpoint after the cached state to a replay of the whole log up to that state.
func (a *recordApplier) skipLostTable(ctx context.Context, lostSlot uint64) error {
	awaitConfirmation := a.checks.StartSkipCheck()
	latest, err := a.history.Checkpoints.TryReadLatestCheckpoint(ctx)
	if err == nil && awaitConfirmation(ctx) == nil {
		if lastRequiredSlot := a.applied.publishCheckpoint(latest); lastRequiredSlot != 0 {
			a.skipRequiredSlots(ctx, latest, lastRequiredSlot)
		}
	}
	_, err = a.replaceLostTable(ctx, lostSlot)
	return err
}

// replaceLostTable returns a state that is not older than the cached one and does not use the table of lostSlot.
// It becomes the cached state.
func (a *recordApplier) replaceLostTable(ctx context.Context, lostSlot uint64) (*repostate.State, error) {
	if err := a.reloadPermit.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer a.reloadPermit.Release(1)
	cached, isReloading := a.applied.beginReload(lostSlot)
	if !isReloading {
		return cached, nil
	}
	reloaded, err := a.history.LoadPartialStateAt(ctx, cached.Slot, func(repostate.RefView) {}, lostSlot)
	if err == nil && reloaded.Stamp != cached.Stamp {
		err = a.reportReplacedSlot(cached.Slot)
	}
	if err != nil {
		a.applied.endReload(nil)
		return nil, err
	}
	if reloaded.Refs.GetTableSlot() == 0 {
		a.listener.HandleLongReplay(reloaded) // No table has replaced the lost one.
	}
	a.applied.endReload(reloaded)
	return reloaded, nil
}

// reportReplacedSlot fails the log, and returns its error.
func (a *recordApplier) reportReplacedSlot(slot uint64) error {
	return a.checks.FailLog(fmt.Errorf("%w: it has replaced slot %d of %s", objstore.ErrUnavailable, slot, a.store.Name))
}

// checkNextRecord fails the Reader if the record after its state was written on another history.
func (a *recordApplier) checkNextRecord(ctx context.Context) error {
	state, next := a.applied.getNextRecord()
	if next == nil || next.FollowsState(state) {
		return nil
	}
	switch isSkipped, err := a.skipToReset(ctx, state.Slot); {
	case err != nil:
		return err
	case isSkipped:
		return a.applyBlockedRecords(ctx)
	case next.IsPlaceholder:
		return a.store.WrapSlotError(next.Slot, logstore.ErrPlaceholder)
	}
	if err := a.checks.ConfirmState(ctx, state); err != nil {
		return err
	}
	if isContinued, err := a.history.IsContinuedByEarlierRelease(ctx, next.Slot); err != nil {
		return err
	} else if isContinued {
		unchecked := *next
		unchecked.PredecessorHash = repostate.SlotHash{}
		a.applied.publishRecord(&unchecked, 0)
		return a.applyBlockedRecords(ctx)
	}
	err := fmt.Errorf("log of %s is %w, slot %d follows a lost slot %d and not the stored one (run 'packlog repair'; see docs/recovery.md)", a.store.Name, repostate.ErrDamaged, next.Slot, state.Slot)
	return a.checks.FailLog(err)
}

// skipToReset applies the last Reset of the log if that follows blockedSlot, and reports whether it does.
func (a *recordApplier) skipToReset(ctx context.Context, blockedSlot uint64) (bool, error) {
	isSkipped, err, _ := a.reads.Do(fmt.Sprint("reset after ", blockedSlot), func() (any, error) {
		record, err := a.findResetAfter(a.runtime.GetContext(), blockedSlot)
		if errors.Is(err, repostate.ErrDamaged) {
			return false, nil // The caller reports the earlier damage.
		} else if err != nil || record == nil {
			return false, err
		}
		if a.applied.publishCheckpoint(new(repostate.State).Apply(record).NewCheckpoint(0)) != 0 {
			return false, a.checks.FailLog(fmt.Errorf("%w: the log of %s was repaired during the request", objstore.ErrUnavailable, a.store.Name))
		}
		return true, nil
	})
	return isSkipped.(bool), errors.Join(err, ctx.Err())
}

// findResetAfter returns the record of the last Reset if that follows slot, and otherwise nil.
func (a *recordApplier) findResetAfter(ctx context.Context, slot uint64) (*repostate.SlotRecord, error) {
	listing, err := a.checks.ListLog(ctx)
	if err != nil {
		return nil, err
	}
	head, err := a.store.ReadPossiblyDamagedRecord(ctx, listing.Head)
	if err != nil || head.LastResetSlot <= slot {
		return nil, logstore.ReportGap(err)
	}
	return a.store.ReadResetRecord(ctx, head.LastResetSlot)
}
