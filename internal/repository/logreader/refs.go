package logreader

import (
	"context"
	"errors"

	"github.com/veltrane/packlog/internal/repository/logstore"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// Refs reads the refs of a state, and reloads that state if its ref table is lost.
type Refs struct {
	*dependencies
	reader  *Reader
	applier *recordApplier
}

// NewRefs returns the Refs of the states of reader.
func NewRefs(reader *Reader) *Refs { return &Refs{reader.dependencies, reader, reader.applier} }

// ReadRefs calls read until it has run with all the refs that it needs: see State.ReadRefs.
// If the refs of state are no longer stored, the last call is on a newer state of the same repository.
func (r *Refs) ReadRefs(ctx context.Context, state *repostate.State, read func(repostate.RefView)) error {
	err := r.history.Checkpoints.ReadStoredRefs(ctx, state, read)
	lost, isLost := errors.AsType[*logstore.LostTableError](err)
	if !isLost {
		return err
	}
	newer, err := r.loadStateWithoutTable(ctx, lost.Slot)
	if err != nil {
		return err
	}
	if newer.Exists() && newer.CreatedSlot == state.CreatedSlot {
		state = newer
	}
	_, err = r.ReadRefsAtSlot(ctx, state, read)
	return err
}

// loadStateWithoutTable returns a fresh state that does not use the table of lostSlot.
func (r *Refs) loadStateWithoutTable(ctx context.Context, lostSlot uint64) (*repostate.State, error) {
	// The checkpoint that replaced the table may be newer than the cached state, whose reload would replay the whole log.
	if _, err := r.reader.ReadState(ctx, Fresh); err != nil {
		return nil, err
	}
	return r.applier.replaceLostTable(ctx, lostSlot)
}

// GetRef returns the first of names that exists in state, or the zero Ref.
func (r *Refs) GetRef(ctx context.Context, state *repostate.State, names ...string) (ref repostate.Ref, err error) {
	read := func(refs repostate.RefView) {
		for _, name := range names {
			if ref, _ = refs.Get(name); !ref.ID.IsZero() {
				return
			}
		}
	}
	err = r.history.Checkpoints.ReadStoredRefs(ctx, state, read)
	if lost, isLost := errors.AsType[*logstore.LostTableError](err); isLost {
		if unchanged, isUnchanged := r.findUnchangedRef(ctx, state, lost.Slot, names); isUnchanged {
			return unchanged, nil
		}
		_, err = r.history.ReloadState(ctx, state, read, lost.Slot)
	}
	if err != nil {
		return repostate.Ref{}, err
	}
	return ref, nil
}

// findUnchangedRef is GetRef for a state on the lost table of lostSlot. It takes the refs of that table from a fresh state,
// which saves a replay of the log. It returns false if one of them may have changed, or after an error.
func (r *Refs) findUnchangedRef(ctx context.Context, state *repostate.State, lostSlot uint64, names []string) (ref repostate.Ref, isUnchanged bool) {
	newer, err := r.loadStateWithoutTable(ctx, lostSlot)
	if err != nil {
		return repostate.Ref{}, false
	}
	for _, name := range names {
		if missing := state.ReadRefs(func(refs repostate.RefView) { ref, _ = refs.Get(name) }); len(missing) > 0 {
			err := r.history.Checkpoints.ReadStoredRefs(ctx, newer, func(refs repostate.RefView) { ref, isUnchanged = refs.GetUnchangedRef(name, state) })
			if err != nil || !isUnchanged {
				return repostate.Ref{}, false
			}
		}
		if !ref.ID.IsZero() {
			break
		}
	}
	return ref, true
}

// LoadAllRefs returns a RefView of all refs of state, which stays valid.
func (r *Refs) LoadAllRefs(ctx context.Context, state *repostate.State) (repostate.RefView, error) {
	state, err := r.ReadRefsAtSlot(ctx, state, repostate.RefView.RequireAll)
	if err != nil {
		return repostate.RefView{}, err
	}
	return state.MustViewRefs(), nil
}

// ApplyRecord is State.Apply for a state of this log, whose refs need not be loaded.
func (r *Refs) ApplyRecord(ctx context.Context, state *repostate.State, record *repostate.SlotRecord) (next *repostate.State, err error) {
	if _, err = r.ReadRefsAtSlot(ctx, state, func(refs repostate.RefView) { next = refs.Apply(record) }); err != nil {
		return nil, err
	}
	return next, nil
}

// ReadRefsAtSlot is ReadRefs, but stays at state. It returns the state that has the blocks.
func (r *Refs) ReadRefsAtSlot(ctx context.Context, state *repostate.State, read func(repostate.RefView)) (*repostate.State, error) {
	err := r.history.Checkpoints.ReadStoredRefs(ctx, state, read)
	if lost, isLost := errors.AsType[*logstore.LostTableError](err); isLost {
		r.runtime.StartTask(func(ctx context.Context) { _ = r.applier.skipLostTable(ctx, lost.Slot) })
		return r.history.ReloadState(ctx, state, read, lost.Slot)
	}
	return state, err
}
