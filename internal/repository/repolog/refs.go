package repolog

import (
	"context"
	"errors"

	"golang.org/x/sync/semaphore"

	"github.com/veltrane/packlog/internal/repository/repostate"
)

// refReader reads the refs of a state, and reloads that state if its ref table is lost.
type refReader struct {
	reader *Reader
	// reloadPermit admits one call of replaceLostTable at a time.
	reloadPermit *semaphore.Weighted
}

// ReadRefs calls read until it has run with all the refs that it needs: see State.ReadRefs.
// If the refs of state are no longer stored, the last call is on a newer state of the same repository.
func (f *refReader) ReadRefs(ctx context.Context, state *repostate.State, read func(repostate.RefView)) error {
	err := f.reader.readStoredRefs(ctx, state, read)
	lost, isLost := errors.AsType[*lostTableError](err)
	if !isLost {
		return err
	}
	// The checkpoint that replaced the table may be newer than the cached state.
	if _, err := f.reader.ReadState(ctx, Fresh); err != nil {
		return err
	}
	newer, err := f.replaceLostTable(ctx, lost.slot)
	if err != nil {
		return err
	}
	if newer.Exists() && newer.CreatedSlot == state.CreatedSlot {
		state = newer
	}
	_, err = f.readRefsAtSlot(ctx, state, read)
	return err
}

// GetRef returns the first of names that exists in state, or the zero Ref.
func (f *refReader) GetRef(ctx context.Context, state *repostate.State, names ...string) (ref repostate.Ref, err error) {
	_, err = f.readRefsAtSlot(ctx, state, func(refs repostate.RefView) {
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
func (f *refReader) LoadAllRefs(ctx context.Context, state *repostate.State) (repostate.RefView, error) {
	state, err := f.readRefsAtSlot(ctx, state, repostate.RefView.RequireAll)
	if err != nil {
		return repostate.RefView{}, err
	}
	return state.MustViewRefs(), nil
}

// ApplyRecord is State.Apply for a state of this log, whose refs need not be loaded.
func (f *refReader) ApplyRecord(ctx context.Context, state *repostate.State, record *repostate.Record) (next *repostate.State, err error) {
	if _, err = f.readRefsAtSlot(ctx, state, func(refs repostate.RefView) { next = refs.Apply(record) }); err != nil {
		return nil, err
	}
	return next, nil
}

// readRefsAtSlot is ReadRefs, but stays at state. It returns the state that has the blocks.
func (f *refReader) readRefsAtSlot(ctx context.Context, state *repostate.State, read func(repostate.RefView)) (*repostate.State, error) {
	err := f.reader.readStoredRefs(ctx, state, read)
	if lost, isLost := errors.AsType[*lostTableError](err); isLost {
		f.reader.client.startTask(func(ctx context.Context) { _, _ = f.replaceLostTable(ctx, lost.slot) })
		return f.reader.reloadState(ctx, state, read, lost.slot)
	}
	return state, err
}
