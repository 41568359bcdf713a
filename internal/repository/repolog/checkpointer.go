package repolog

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

const (
	// checkpointInterval is the distance between the slots whose winners write a checkpoint.
	checkpointInterval = 8
	// A checkpoint is a delta if the state has at least minDeltaEntryCount entries
	// and at most one in deltaRatio of them changed since the last full checkpoint.
	minDeltaEntryCount = 256
	deltaRatio         = 4
)

// checkpointer writes the checkpoints of one repository, and deletes the obsolete ones.
type checkpointer struct {
	reader *Reader
	// isWriting is true while a background checkpoint is in progress.
	isWriting atomic.Bool
}

// handleSlotWon starts the checkpoints that the writer of the slot of state is responsible for.
func (c *checkpointer) handleSlotWon(previous, state *repostate.State) {
	if outdatesLatest(previous, state) {
		c.reader.client.startTask(func(ctx context.Context) { c.logCheckpointError(ctx, state, c.writeLatest(ctx, state)) })
	}
	if state.Slot%checkpointInterval == 0 {
		c.startCheckpoint(state)
	}
}

// startCheckpoint writes a checkpoint of state in the background, unless one is in progress.
func (c *checkpointer) startCheckpoint(state *repostate.State) {
	wasWriting := c.isWriting.Swap(true)
	if wasWriting {
		return
	}
	c.reader.client.startTask(func(ctx context.Context) {
		defer c.isWriting.Store(false)
		c.logCheckpointError(ctx, state, c.writeCheckpoint(ctx, state, false))
	})
}

// putCheckpoint stores checkpoint, unless it may derive from a slot that the store has lost.
func (c *checkpointer) putCheckpoint(ctx context.Context, key string, checkpoint *repostate.Checkpoint) error {
	if err := c.reader.confirmSuspectSlots(ctx); err != nil {
		return err
	}
	return c.reader.store.Put(ctx, key, objstore.NewBody(checkpoint.Encode()))
}

func (c *checkpointer) logCheckpointError(ctx context.Context, state *repostate.State, err error) {
	if err != nil && ctx.Err() == nil {
		c.reader.client.options.Logger.WarnContext(ctx, "checkpoint failed", "repository", c.reader.name, "slot", state.Slot, "error", err)
	}
}

// writeCheckpoint stores state, then deletes the older checkpoints except the bases, those for a
// restore and, unless isSettled, one for the readers that have just listed it. A crash leaves extra
// checkpoints, and a race at worst a delta without its base, which readers skip.
// state also becomes the latest checkpoint if it is stored in full or isSettled.
func (c *checkpointer) writeCheckpoint(ctx context.Context, state *repostate.State, isSettled bool) error {
	listing, err := c.reader.listLog(ctx)
	if err != nil {
		return err
	}
	names, isLatest, keptCount := listing.checkpoints, false, 1
	if isSettled {
		isLatest, keptCount = !listing.isLatestCurrent, 0
	}
	if usable := listing.chooseCheckpoints(0, listing.head); len(usable) == 0 || usable[len(usable)-1].Slot < state.Slot {
		checkpoint := newCheckpoint(state, names)
		name := keys.Checkpoint{Slot: state.Slot, BaseSlot: checkpoint.BaseSlot}
		if err := c.putCheckpoint(ctx, name.GetKey(c.reader.name), checkpoint); err != nil {
			return fmt.Errorf("write checkpoint %d of %s: %w", state.Slot, c.reader.name, err)
		}
		names, isLatest = append([]keys.Checkpoint{name}, names...), isSettled || name.BaseSlot == 0
	}
	if obsoleteKeys := c.listObsoleteCheckpoints(names, state.Slot, keptCount, listing.chooseRestoreCheckpoints(state)); len(obsoleteKeys) > 0 {
		if err := c.reader.store.Delete(ctx, obsoleteKeys...); err != nil {
			return fmt.Errorf("delete old checkpoints of %s: %w", c.reader.name, err)
		}
	}
	if isLatest {
		return c.writeLatest(ctx, state)
	}
	return nil
}

// newCheckpoint returns a delta against the newest full checkpoint among names if that is small.
func newCheckpoint(state *repostate.State, names []keys.Checkpoint) *repostate.Checkpoint {
	entryCount := state.Refs.Len() + state.LargeObjects.Len()
	baseIndex := slices.IndexFunc(names, func(name keys.Checkpoint) bool { return name.BaseSlot == 0 && name.Slot < state.Slot })
	if baseIndex >= 0 && entryCount >= minDeltaEntryCount {
		delta := state.NewCheckpoint(names[baseIndex].Slot)
		if (len(delta.Refs)+len(delta.LargeObjects))*deltaRatio <= entryCount {
			return delta
		}
	}
	return state.NewCheckpoint(0)
}

// chooseRestoreCheckpoints returns the checkpoints that precede the latest
// deletion that state can still undo. Without them, a restore replays the whole
// log. Those of earlier deletions are not kept, so that the log's listing fits one page.
func (g logListing) chooseRestoreCheckpoints(state *repostate.State) []keys.Checkpoint {
	for _, pin := range slices.Backward(state.Pins) {
		if pin.Holder == "" {
			return g.chooseCheckpoints(0, pin.Slot-1)
		}
	}
	return nil
}

// listObsoleteCheckpoints returns the keys to delete, which exclude retained. In names, a delta precedes its base.
func (c *checkpointer) listObsoleteCheckpoints(names []keys.Checkpoint, slot uint64, keptCount int, retained []keys.Checkpoint) (storeKeys []string) {
	isBase := map[keys.Checkpoint]bool{}
	for _, name := range names {
		if name.Slot < slot {
			keptCount--
		}
		if name.Slot >= slot || keptCount >= 0 || isBase[name] || slices.Contains(retained, name) {
			isBase[keys.Checkpoint{Slot: name.BaseSlot}] = true
		} else {
			storeKeys = append(storeKeys, name.GetKey(c.reader.name))
		}
	}
	return storeKeys
}

func (c *checkpointer) writeLatest(ctx context.Context, state *repostate.State) error {
	if err := c.putCheckpoint(ctx, keys.GetLatestKey(c.reader.name), state.NewCheckpoint(0)); err != nil {
		return fmt.Errorf("write latest checkpoint of %s: %w", c.reader.name, err)
	}
	return nil
}

// outdatesLatest reports whether state has its first pack or has lost its largest, as after
// a creation, a fork or a repack. A cold instance reads the largest pack first.
func outdatesLatest(previous, state *repostate.State) bool {
	if len(previous.Packs) == 0 {
		return len(state.Packs) > 0
	}
	largest := slices.MaxFunc(previous.Packs, func(left, right *repostate.Pack) int { return cmp.Compare(left.Size, right.Size) })
	return !slices.Contains(state.Packs, largest)
}
