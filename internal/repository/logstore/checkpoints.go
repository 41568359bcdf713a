package logstore

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

const (
	// CheckpointInterval is the distance between the slots whose winners write a checkpoint.
	CheckpointInterval = 8
	// MinBusyPackCount is the number of live packs from which a checkpoint is larger than CheckpointInterval slots.
	MinBusyPackCount = 1024
	// BusyCheckpointInterval then applies. It is below MaxReplayLength. See journal/high-rates.md.
	BusyCheckpointInterval = 3 * CheckpointInterval
	// MaxReplayLength is the number of slots after the last checkpoint at which a reader writes one.
	MaxReplayLength = 4 * CheckpointInterval
)

// HasLargeCheckpoint reports whether BusyCheckpointInterval applies to state.
func HasLargeCheckpoint(state *repostate.State) bool { return len(state.Packs) >= MinBusyPackCount }

// IsCheckpointDue reports whether the winner of the slot of state writes a checkpoint.
func IsCheckpointDue(state *repostate.State) bool {
	if HasLargeCheckpoint(state) {
		return state.Slot%BusyCheckpointInterval == 0
	}
	return state.Slot%CheckpointInterval == 0
}

// ErrUnusableCheckpoint reports a checkpoint that was collected or damaged. A new listing does not hold it.
var ErrUnusableCheckpoint = errors.New("checkpoint is unusable")

// Checkpoints reads the checkpoints of a log and their ref tables, and deletes damaged ones.
type Checkpoints struct {
	store *Store
	mutex sync.Mutex
	// blockReads holds the read in flight of each block.
	blockReads map[*repostate.RefBlock]*blockRead
}

// ReadCheckpoints reads names in parallel, and shares each read with concurrent calls.
func (c *Checkpoints) ReadCheckpoints(ctx context.Context, names []keys.Checkpoint) ([]*repostate.Checkpoint, error) {
	checkpoints := make([]*repostate.Checkpoint, len(names))
	var group errgroup.Group
	for index, name := range names {
		group.Go(func() error {
			checkpoint, err, _ := c.store.reads.Do(name.GetKey(c.store.Name), func() (any, error) {
				return c.ReadCheckpoint(c.store.runtime.GetContext(), name)
			})
			checkpoints[index], _ = checkpoint.(*repostate.Checkpoint)
			return err
		})
	}
	if err := errors.Join(group.Wait(), ctx.Err()); err != nil {
		return nil, err
	}
	return checkpoints, nil
}

// ReadCheckpoint deletes a damaged checkpoint: the reader that then replays the log writes a new one.
func (c *Checkpoints) ReadCheckpoint(ctx context.Context, name keys.Checkpoint) (*repostate.Checkpoint, error) {
	key := name.GetKey(c.store.Name)
	var checkpoint *repostate.Checkpoint
	data, err := c.store.TryReadDerivedObject(ctx, key, objstore.Range{})
	if err == nil {
		checkpoint, err = repostate.DecodeCheckpoint(data, name.Slot, name.BaseSlot)
	}
	switch {
	case errors.Is(err, repostate.ErrDamaged):
		c.DiscardDamagedCheckpoint(ctx, key, err)
		return nil, ErrUnusableCheckpoint
	case errors.Is(err, objstore.ErrNotFound):
		return nil, ErrUnusableCheckpoint
	case err != nil:
		return nil, fmt.Errorf("read checkpoint %s: %w", key, err)
	}
	return checkpoint, nil
}

// ReadLatestCheckpoint returns the checkpoint under keys.GetLatestKey with all its refs, or objstore.ErrNotFound.
func (c *Checkpoints) ReadLatestCheckpoint(ctx context.Context) (*repostate.Checkpoint, error) {
	data, err := c.store.ReadDerivedObject(ctx, keys.GetLatestKey(c.store.Name), objstore.Range{})
	if err != nil {
		return nil, err
	}
	checkpoint, err := repostate.DecodeFullCheckpoint(data)
	if err != nil {
		return nil, err
	}
	return checkpoint, c.AttachRefs(ctx, checkpoint)
}

// AttachRefs reads the table of checkpoint into it, if that is detached.
func (c *Checkpoints) AttachRefs(ctx context.Context, checkpoint *repostate.Checkpoint) error {
	if !checkpoint.Refs.IsDetached() {
		return c.attachRefFile(ctx, checkpoint.RefFile)
	}
	table, err := c.store.ReadDerivedObject(ctx, keys.GetRefTableKey(c.store.Name, checkpoint.Metadata.Slot), objstore.Range{})
	if err != nil {
		return err
	}
	return checkpoint.AttachRefs(table)
}

// TryReadLatestCheckpoint is ReadLatestCheckpoint without detached refs, for a caller that can do without it.
func (c *Checkpoints) TryReadLatestCheckpoint(ctx context.Context) (*repostate.Checkpoint, error) {
	data, err := c.store.TryReadDerivedObject(ctx, keys.GetLatestKey(c.store.Name), objstore.Range{})
	if err != nil {
		return nil, err
	}
	return repostate.DecodeFullCheckpoint(data)
}

// DiscardDamagedCheckpoint deletes key, which cause reports as damaged, once that is proven.
func (c *Checkpoints) DiscardDamagedCheckpoint(ctx context.Context, key string, cause error) {
	if unreadable, isUnproven := errors.AsType[*UnreadableError](cause); isUnproven {
		c.startDamageConfirmation(key, unreadable.key)
		return
	}
	deleteErr := c.store.Bucket.Delete(ctx, key)
	c.store.runtime.Logger.WarnContext(ctx, "discarding damaged checkpoint", "key", key, "error", errors.Join(cause, deleteErr))
}

// startDamageConfirmation skips checkpointKey for one retry period, and deletes it if unreadableKey stays unreadable that long.
func (c *Checkpoints) startDamageConfirmation(checkpointKey, unreadableKey string) {
	if _, isStarted := c.store.unreadableKeys.LoadOrStore(checkpointKey, true); isStarted {
		return
	}
	c.store.runtime.StartTask(func(ctx context.Context) {
		defer c.store.unreadableKeys.Delete(checkpointKey)
		if _, err := c.store.ReadDerivedObject(ctx, unreadableKey, objstore.Range{}); errors.Is(err, repostate.ErrDamaged) {
			c.DiscardDamagedCheckpoint(ctx, checkpointKey, err)
		}
	})
}
