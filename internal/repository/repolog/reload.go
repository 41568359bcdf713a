package repolog

import (
	"context"
	"errors"

	"github.com/veltrane/packlog/internal/repository/repostate"
)

// replaceLostTable returns a state that is not older than the cached one and does not use the table of lostSlot.
// It becomes the cached state.
func (r *Reader) replaceLostTable(ctx context.Context, lostSlot uint64) (*repostate.State, error) {
	if err := r.reloadPermit.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer r.reloadPermit.Release(1)
	r.mutex.Lock()
	cached := r.position.state
	r.isReloading = cached.Refs.GetTableSlot() == lostSlot
	r.mutex.Unlock()
	if cached.Refs.GetTableSlot() != lostSlot {
		return cached, nil
	}
	reloaded, err := r.loadStateAt(ctx, cached.Slot, func(repostate.RefView) {}, lostSlot)
	if err == nil && reloaded.Refs.GetTableSlot() == 0 {
		r.listener.handleLongTail(reloaded) // No table has replaced the lost one.
	}

	r.mutex.Lock()
	defer r.applyRecordsAndUnlock()
	if err == nil {
		r.adoptReloadedStateLocked(reloaded)
	}
	r.isReloading, r.recordsDuringReload = false, nil
	return reloaded, err
}

// reloadState returns an equal of state that does not use the table of lostSlot. The state
// after an operation, from which a fork is made, may precede the end of its slot.
func (r *Reader) reloadState(ctx context.Context, state *repostate.State, read func(repostate.RefView), lostSlot uint64) (*repostate.State, error) {
	reloaded, err := r.loadStateAt(ctx, state.Slot, read, lostSlot)
	if err != nil || reloaded.Sequence == state.Sequence {
		return reloaded, err
	}
	record, err := r.ReadRecord(ctx, state.Slot)
	if err != nil {
		return nil, err
	}
	previous, err := r.loadStateAt(ctx, state.Slot-1, repostate.RefView.RequireAll, lostSlot)
	if err != nil {
		return nil, err
	}
	reloaded = previous.ApplyThrough(record, state.Sequence)
	read(reloaded.MustViewRefs())
	return reloaded, nil
}

// adoptReloadedStateLocked replaces the cached state, unless that has skipped slots during the reload.
func (r *Reader) adoptReloadedStateLocked(state *repostate.State) {
	for _, record := range r.recordsDuringReload {
		if state == nil || record.Slot != state.Slot+1 {
			return
		}
		state, _ = state.TryApply(record)
	}
	if state != nil && state.Slot == r.position.state.Slot && state.Stamp == r.position.state.Stamp {
		r.position.state = state
	}
}

// applyBlockedRecords loads the refs that the next records need. Most records need none.
func (r *Reader) applyBlockedRecords(ctx context.Context) error {
	for {
		r.mutex.Lock()
		missing := r.applyRecordsAndUnlock()
		if len(missing) == 0 {
			return r.checkNextRecord(ctx)
		}
		err := r.loadBlocks(ctx, missing)
		if lost, isLost := errors.AsType[*lostTableError](err); isLost {
			err = r.skipLostTable(ctx, lost.slot)
		}
		if err != nil {
			return err
		}
	}
}

// skipLostTable prefers a full checkpoint after the cached state to a replay of the whole log up to that state.
func (r *Reader) skipLostTable(ctx context.Context, lostSlot uint64) error {
	latest, err := r.readLatestCheckpoint(ctx)
	if err == nil {
		r.publishCheckpoint(latest)
	}
	_, err = r.replaceLostTable(ctx, lostSlot)
	return err
}
