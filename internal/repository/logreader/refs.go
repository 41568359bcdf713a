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
	// The checkpoint that replaced the table may be newer than the cached state.
	if _, err := r.reader.ReadState(ctx, Fresh); err != nil {
		return err
	}
	newer, err := r.applier.replaceLostTable(ctx, lost.Slot)
	if err != nil {
		return err
	}
	if newer.Exists() && newer.CreatedSlot == state.CreatedSlot {
		state = newer
	}
	_, err = r.ReadRefsAtSlot(ctx, state, read)
	return err
}

// GetRef returns the first of names that exists in state, or the zero Ref.
func (r *Refs) GetRef(ctx context.Context, state *repostate.State, names ...string) (ref repostate.Ref, err error) {
	_, err = r.ReadRefsAtSlot(ctx, state, func(refs repostate.RefView) {
		for _, name := range names {
			if ref, _ = refs.Get(name); !ref.ID.IsZero() {
				return
			}
		}
	})
	if err != nil {
		return repostate.Ref{}, err
	}
	return ref, nil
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
func (r *Refs) ApplyRecord(ctx context.Context, state *repostate.State, record *repostate.Record) (next *repostate.State, err error) {
	if _, err = r.ReadRefsAtSlot(ctx, state, func(refs repostate.RefView) { next = refs.Apply(record) }); err != nil {
		return nil, err
	}
	return next, nil
}

// ReadRefsAtSlot is ReadRefs, but stays at state. It returns the state that has the blocks.
func (r *Refs) ReadRefsAtSlot(ctx context.Context, state *repostate.State, read func(repostate.RefView)) (*repostate.State, error) {
	err := r.history.Checkpoints.ReadStoredRefs(ctx, state, read)
	if lost, isLost := errors.AsType[*logstore.LostTableError](err); isLost {
		r.runtime.StartTask(func(ctx context.Context) { _, _ = r.applier.replaceLostTable(ctx, lost.Slot) })
		return r.history.ReloadState(ctx, state, read, lost.Slot)
	}
	return state, err
}
