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

// blockLoader loads the blocks of detached ref tables on demand.
type blockLoader struct{ *derivedReader }

// PrefetchRefs starts to load blocks. A failure is left to the read that needs them.
func (b *blockLoader) PrefetchRefs(blocks []*repostate.RefBlock) {
	if len(blocks) > 0 {
		b.client.startTask(func(ctx context.Context) { _ = b.loadBlocks(ctx, blocks) })
	}
}

func (b *blockLoader) readStoredRefs(ctx context.Context, state *repostate.State, read func(repostate.RefView)) error {
	for missing := state.ReadRefs(read); len(missing) > 0; missing = state.ReadRefs(read) {
		if err := b.loadBlocks(ctx, missing); err != nil {
			return err
		}
	}
	return nil
}

// loadBlocks loads blocks of one table, which are in offset order.
func (b *blockLoader) loadBlocks(ctx context.Context, blocks []*repostate.RefBlock) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentReads)
	for len(blocks) > 0 {
		adjacent := blocks[:countAdjacentBlocks(blocks)]
		blocks = blocks[len(adjacent):]
		group.Go(func() error { return b.loadAdjacentBlocks(ctx, adjacent) })
	}
	return group.Wait()
}

// loadAdjacentBlocks shares its request with concurrent calls for the same range.
func (b *blockLoader) loadAdjacentBlocks(ctx context.Context, blocks []*repostate.RefBlock) error {
	slot, offset := blocks[0].TableSlot, blocks[0].Offset
	key, byteRange := keys.GetRefTableKey(b.name, slot), objstore.Range{Offset: offset, Length: blocks[len(blocks)-1].GetEnd() - offset}
	read := b.reads.DoChan(fmt.Sprint(key, byteRange), func() (any, error) { return b.tryReadDerivedObject(b.client.ctx, key, byteRange) })
	select {
	case result := <-read:
		if result.Err == nil {
			result.Err = repostate.LoadBlocks(blocks, result.Val.([]byte), offset)
		}
		return b.handleTableError(ctx, slot, result.Err)
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// handleTableError deletes the checkpoint of a table that is absent or damaged. A table is stored before its checkpoint.
func (b *blockLoader) handleTableError(ctx context.Context, slot uint64, err error) error {
	checkpointKey := keys.Checkpoint{Slot: slot}.GetKey(b.name)
	switch {
	case err == nil:
		return nil
	case errors.Is(err, objstore.ErrNotFound):
		_ = b.store.Delete(ctx, checkpointKey) // Usually it was collected with the table.
	case errors.Is(err, repostate.ErrDamaged):
		b.discardDamagedCheckpoint(ctx, checkpointKey, err)
	default:
		return fmt.Errorf("read the refs of checkpoint %d of %s: %w", slot, b.name, err)
	}
	return &lostTableError{slot: slot, cause: err}
}

func countAdjacentBlocks(blocks []*repostate.RefBlock) int {
	count := 1
	for count < len(blocks) && blocks[count].Offset-blocks[count-1].GetEnd() <= maxBlockGap && blocks[count].GetEnd()-blocks[0].Offset <= maxBlockReadSize {
		count++
	}
	return count
}
