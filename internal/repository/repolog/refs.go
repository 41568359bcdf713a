package repolog

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// Blocks that are at most maxBlockGap apart share a request, up to maxBlockReadSize.
const (
	maxBlockGap      = 64 << 10
	maxBlockReadSize = 2 << 20
)

// lostTableError reports a ref table that was collected or damaged. Its states must be loaded again.
type lostTableError struct {
	slot  uint64
	cause error
}

func (e *lostTableError) Error() string {
	return fmt.Sprintf("the refs of checkpoint %d are unusable: %v", e.slot, e.cause)
}

// Is makes the error temporary, and hides that of the cause, which must not read as "absent".
func (e *lostTableError) Is(target error) bool { return target == objstore.ErrUnavailable }

// ReadRefs calls read until it has run with all the refs that it needs: see State.ReadRefs.
// If the refs of state are no longer stored, the last call is on a newer state of the same repository.
func (r *Reader) ReadRefs(ctx context.Context, state *repostate.State, read func(repostate.RefView)) error {
	err := r.readStoredRefs(ctx, state, read)
	lost, isLost := errors.AsType[*lostTableError](err)
	if !isLost {
		return err
	}
	// The checkpoint that replaced the table may be newer than the cached state.
	if _, err := r.ReadState(ctx, Fresh); err != nil {
		return err
	}
	newer, err := r.replaceLostTable(ctx, lost.slot)
	if err != nil {
		return err
	}
	if newer.Exists() && newer.CreatedSlot == state.CreatedSlot {
		state = newer
	}
	_, err = r.readRefsAtSlot(ctx, state, read)
	return err
}

// GetRef returns the first of names that exists in state, or the zero Ref.
func (r *Reader) GetRef(ctx context.Context, state *repostate.State, names ...string) (ref repostate.Ref, err error) {
	_, err = r.readRefsAtSlot(ctx, state, func(refs repostate.RefView) {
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
func (r *Reader) LoadAllRefs(ctx context.Context, state *repostate.State) (repostate.RefView, error) {
	state, err := r.readRefsAtSlot(ctx, state, repostate.RefView.RequireAll)
	if err != nil {
		return repostate.RefView{}, err
	}
	return state.MustViewRefs(), nil
}

// ApplyRecord is State.Apply for a state of this log, whose refs need not be loaded.
func (r *Reader) ApplyRecord(ctx context.Context, state *repostate.State, record *repostate.Record) (next *repostate.State, err error) {
	if _, err = r.readRefsAtSlot(ctx, state, func(refs repostate.RefView) { next = refs.Apply(record) }); err != nil {
		return nil, err
	}
	return next, nil
}

// PrefetchRefs starts to load blocks. A failure is left to the read that needs them.
func (r *Reader) PrefetchRefs(blocks []*repostate.RefBlock) {
	if len(blocks) > 0 {
		r.client.startTask(func(ctx context.Context) { _ = r.loadBlocks(ctx, blocks) })
	}
}

// readRefsAtSlot is ReadRefs, but stays at state. It returns the state that has the blocks.
func (r *Reader) readRefsAtSlot(ctx context.Context, state *repostate.State, read func(repostate.RefView)) (*repostate.State, error) {
	err := r.readStoredRefs(ctx, state, read)
	if lost, isLost := errors.AsType[*lostTableError](err); isLost {
		r.client.startTask(func(ctx context.Context) { _, _ = r.replaceLostTable(ctx, lost.slot) })
		return r.reloadState(ctx, state, read, lost.slot)
	}
	return state, err
}

func (r *Reader) readStoredRefs(ctx context.Context, state *repostate.State, read func(repostate.RefView)) error {
	for missing := state.ReadRefs(read); len(missing) > 0; missing = state.ReadRefs(read) {
		if err := r.loadBlocks(ctx, missing); err != nil {
			return err
		}
	}
	return nil
}

// loadBlocks loads blocks of one table, which are in offset order.
func (r *Reader) loadBlocks(ctx context.Context, blocks []*repostate.RefBlock) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentReads)
	for len(blocks) > 0 {
		adjacent := blocks[:countAdjacentBlocks(blocks)]
		blocks = blocks[len(adjacent):]
		group.Go(func() error { return r.loadAdjacentBlocks(ctx, adjacent) })
	}
	return group.Wait()
}

func countAdjacentBlocks(blocks []*repostate.RefBlock) int {
	count := 1
	for count < len(blocks) && blocks[count].Offset-blocks[count-1].GetEnd() <= maxBlockGap && blocks[count].GetEnd()-blocks[0].Offset <= maxBlockReadSize {
		count++
	}
	return count
}

// loadAdjacentBlocks shares its request with concurrent calls for the same range.
func (r *Reader) loadAdjacentBlocks(ctx context.Context, blocks []*repostate.RefBlock) error {
	slot, offset := blocks[0].TableSlot, blocks[0].Offset
	key, byteRange := keys.GetRefTableKey(r.name, slot), objstore.Range{Offset: offset, Length: blocks[len(blocks)-1].GetEnd() - offset}
	read := r.reads.DoChan(fmt.Sprint(key, byteRange), func() (any, error) { return r.tryReadDerivedObject(r.client.ctx, key, byteRange) })
	select {
	case result := <-read:
		if result.Err == nil {
			result.Err = repostate.LoadBlocks(blocks, result.Val.([]byte), offset)
		}
		return r.handleTableError(ctx, slot, result.Err)
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// handleTableError deletes the checkpoint of a table that is absent or damaged. A table is stored before its checkpoint.
func (r *Reader) handleTableError(ctx context.Context, slot uint64, err error) error {
	checkpointKey := keys.Checkpoint{Slot: slot}.GetKey(r.name)
	switch {
	case err == nil:
		return nil
	case errors.Is(err, objstore.ErrNotFound):
		_ = r.store.Delete(ctx, checkpointKey) // Usually it was collected with the table.
	case errors.Is(err, repostate.ErrDamaged):
		r.discardDamagedCheckpoint(ctx, checkpointKey, err)
	default:
		return fmt.Errorf("read the refs of checkpoint %d of %s: %w", slot, r.name, err)
	}
	return &lostTableError{slot: slot, cause: err}
}
