package logstore

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/trace"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// Blocks that are at most maxBlockGap apart share a request, up to maxBlockReadSize.
const (
	maxBlockGap      = 64 << 10
	maxBlockReadSize = 2 << 20
)

// maxConcurrentBlockReads lets a new combiner load the blocks of a whole batch in one round trip. It does not bound memory, because loaded blocks stay.
const maxConcurrentBlockReads = 256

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

// LoadBlocks loads blocks, which are in offset order, of one table and of the ref files that replace it.
func (c *Checkpoints) LoadBlocks(ctx context.Context, blocks []*repostate.RefBlock) error {
	defer trace.StartWait(ctx, trace.PhaseRead)()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentBlockReads)
	for len(blocks) > 0 {
		adjacent := blocks[:countAdjacentBlocks(blocks)]
		blocks = blocks[len(adjacent):]
		group.Go(func() error { return c.loadAdjacentBlocks(ctx, adjacent) })
	}
	return group.Wait()
}

// blockRead is one request for blocks of a ref table. err is set when done is closed.
type blockRead struct {
	done chan struct{}
	err  error
}

func (c *Checkpoints) loadAdjacentBlocks(ctx context.Context, blocks []*repostate.RefBlock) error {
	for _, read := range c.joinBlockReads(blocks) {
		select {
		case <-read.done:
			if read.err != nil && blocks[0].FileKey != "" {
				return c.describeRefFileError(blocks[0].FileKey, read.err)
			} else if read.err != nil {
				return c.handleTableError(ctx, blocks[0].TableSlot, read.err)
			}
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}

// joinBlockReads returns the reads in flight that hold any of blocks, and starts one for the other unloaded ones.
func (c *Checkpoints) joinBlockReads(blocks []*repostate.RefBlock) (reads []*blockRead) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var unread []*repostate.RefBlock
	started := &blockRead{done: make(chan struct{})}
	for _, block := range blocks {
		if block.IsLoaded() {
			continue
		}
		if c.blockReads[block] == nil {
			c.blockReads[block], unread = started, append(unread, block)
		}
		reads = append(reads, c.blockReads[block])
	}
	if len(unread) > 0 {
		c.store.runtime.StartTask(func(ctx context.Context) { c.readBlocks(ctx, unread, started) })
	}
	return reads
}

func (c *Checkpoints) readBlocks(ctx context.Context, blocks []*repostate.RefBlock, read *blockRead) {
	defer close(read.done)
	byteRange := objstore.Range{Offset: blocks[0].Offset, Length: blocks[len(blocks)-1].GetEnd() - blocks[0].Offset}
	var data []byte
	if key := blocks[0].FileKey; key != "" {
		data, read.err = c.store.Bucket.Get(ctx, key, byteRange)
	} else {
		data, read.err = c.store.TryReadDerivedObject(ctx, keys.GetRefTableKey(c.store.Name, blocks[0].TableSlot), byteRange)
	}
	if read.err == nil {
		read.err = repostate.LoadBlocks(blocks, data, byteRange.Offset)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, block := range blocks {
		delete(c.blockReads, block)
	}
}

// handleTableError deletes the checkpoint of a damaged table. That of an absent one was usually deleted before it.
func (c *Checkpoints) handleTableError(ctx context.Context, slot uint64, err error) error {
	switch {
	case errors.Is(err, objstore.ErrNotFound):
	case errors.Is(err, repostate.ErrDamaged):
		c.DiscardDamagedCheckpoint(ctx, keys.Checkpoint{Slot: slot}.GetKey(c.store.Name), err)
	default:
		return fmt.Errorf("read the refs of checkpoint %d of %s: %w", slot, c.store.Name, err)
	}
	return &LostTableError{Slot: slot, cause: err}
}

// discardCheckpointsWithoutTable deletes the full checkpoints of lostSlots that listing has without their table, which is stored first.
// The reader that then replays the log writes a new one. After a failure, the next reader deletes them.
func (c *Checkpoints) discardCheckpointsWithoutTable(ctx context.Context, listing Listing, lostSlots []uint64) {
	for _, slot := range lostSlots {
		if name := (keys.Checkpoint{Slot: slot}); slices.Contains(listing.Checkpoints, name) && !slices.Contains(listing.TableSlots, slot) {
			_ = c.store.Bucket.Delete(ctx, name.GetKey(c.store.Name))
		}
	}
}

func countAdjacentBlocks(blocks []*repostate.RefBlock) int {
	count := 1
	for count < len(blocks) && blocks[count].FileKey == blocks[0].FileKey &&
		blocks[count].Offset-blocks[count-1].GetEnd() <= maxBlockGap && blocks[count].GetEnd()-blocks[0].Offset <= maxBlockReadSize {
		count++
	}
	return count
}
