package logstore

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

// LostTableError reports a ref table that was collected or damaged. Its states must be loaded again.
type LostTableError struct {
	Slot  uint64
	cause error
}

func (e *LostTableError) Error() string {
	return fmt.Sprintf("the refs of checkpoint %d are unusable: %v", e.Slot, e.cause)
}

// Is makes the error temporary, and hides that of the cause, which must not read as "absent".
func (e *LostTableError) Is(target error) bool { return target == objstore.ErrUnavailable }

// PrefetchRefs starts to load blocks. A failure is left to the read that needs them.
func (c *Checkpoints) PrefetchRefs(blocks []*repostate.RefBlock) {
	if len(blocks) > 0 {
		c.store.runtime.StartTask(func(ctx context.Context) { _ = c.LoadBlocks(ctx, blocks) })
	}
}

// ReadStoredRefs calls read until it has run with all the blocks that it needs. It may return a *LostTableError.
func (c *Checkpoints) ReadStoredRefs(ctx context.Context, state *repostate.State, read func(repostate.RefView)) error {
	for missing := state.ReadRefs(read); len(missing) > 0; missing = state.ReadRefs(read) {
		if err := c.LoadBlocks(ctx, missing); err != nil {
			return err
		}
	}
	return nil
}

// LoadBlocks loads blocks of one table, which are in offset order.
func (c *Checkpoints) LoadBlocks(ctx context.Context, blocks []*repostate.RefBlock) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(MaxConcurrentReads)
	for len(blocks) > 0 {
		adjacent := blocks[:countAdjacentBlocks(blocks)]
		blocks = blocks[len(adjacent):]
		group.Go(func() error { return c.loadAdjacentBlocks(ctx, adjacent) })
	}
	return group.Wait()
}

// loadAdjacentBlocks shares its request with concurrent calls for the same range.
func (c *Checkpoints) loadAdjacentBlocks(ctx context.Context, blocks []*repostate.RefBlock) error {
	slot, offset := blocks[0].TableSlot, blocks[0].Offset
	key, byteRange := keys.GetRefTableKey(c.store.Name, slot), objstore.Range{Offset: offset, Length: blocks[len(blocks)-1].GetEnd() - offset}
	read := c.store.reads.DoChan(fmt.Sprint(key, byteRange), func() (any, error) { return c.store.TryReadDerivedObject(c.store.runtime.GetContext(), key, byteRange) })
	select {
	case result := <-read:
		if result.Err == nil {
			result.Err = repostate.LoadBlocks(blocks, result.Val.([]byte), offset)
		}
		return c.handleTableError(ctx, slot, result.Err)
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// handleTableError deletes the checkpoint of a table that is absent or damaged. A table is stored before its checkpoint.
func (c *Checkpoints) handleTableError(ctx context.Context, slot uint64, err error) error {
	checkpointKey := keys.Checkpoint{Slot: slot}.GetKey(c.store.Name)
	switch {
	case err == nil:
		return nil
	case errors.Is(err, objstore.ErrNotFound):
		_ = c.store.Bucket.Delete(ctx, checkpointKey) // Usually it was collected with the table.
	case errors.Is(err, repostate.ErrDamaged):
		c.DiscardDamagedCheckpoint(ctx, checkpointKey, err)
	default:
		return fmt.Errorf("read the refs of checkpoint %d of %s: %w", slot, c.store.Name, err)
	}
	return &LostTableError{Slot: slot, cause: err}
}

func countAdjacentBlocks(blocks []*repostate.RefBlock) int {
	count := 1
	for count < len(blocks) && blocks[count].Offset-blocks[count-1].GetEnd() <= maxBlockGap && blocks[count].GetEnd()-blocks[0].Offset <= maxBlockReadSize {
		count++
	}
	return count
}
