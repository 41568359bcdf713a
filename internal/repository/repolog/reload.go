package repolog

import (
	"context"
	"errors"

	"github.com/veltrane/packlog/internal/repository/repostate"
)

// replaceLostTable returns a state that is not older than the cached one and does not use the table of lostSlot.
// It becomes the cached state.
func (f *refReader) replaceLostTable(ctx context.Context, lostSlot uint64) (*repostate.State, error) {
	if err := f.reloadPermit.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer f.reloadPermit.Release(1)
	f.reader.mutex.Lock()
	cached := f.reader.position.state
	f.reader.isReloading = cached.Refs.GetTableSlot() == lostSlot
	f.reader.mutex.Unlock()
	if cached.Refs.GetTableSlot() != lostSlot {
		return cached, nil
	}
	reloaded, err := f.reader.loadStateAt(ctx, cached.Slot, func(repostate.RefView) {}, lostSlot)
	if err == nil && reloaded.Refs.GetTableSlot() == 0 {
		f.reader.listener.handleLongReplay(reloaded) // No table has replaced the lost one.
	}

	f.reader.mutex.Lock()
	defer f.reader.applyRecordsAndUnlock()
	if err == nil {
		f.reader.adoptReloadedStateLocked(reloaded)
	}
	f.reader.isReloading, f.reader.recordsDuringReload = false, nil
	return reloaded, err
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
func (f *refReader) skipLostTable(ctx context.Context, lostSlot uint64) error {
	latest, err := f.reader.readLatestCheckpoint(ctx)
	if err == nil {
		f.reader.publishCheckpoint(latest)
	}
	_, err = f.replaceLostTable(ctx, lostSlot)
	return err
}
