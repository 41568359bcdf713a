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

// errUnusableCheckpoint reports a checkpoint that was collected or damaged. A new listing does not hold it.
var errUnusableCheckpoint = errors.New("checkpoint is unusable")

// checkpointReader lists and reads the checkpoints of a log.
type checkpointReader struct{ *derivedReader }

func (c *checkpointReader) readCheckpoints(ctx context.Context, names []keys.Checkpoint) ([]*repostate.Checkpoint, error) {
	checkpoints := make([]*repostate.Checkpoint, len(names))
	var group errgroup.Group
	for index, name := range names {
		group.Go(func() error {
			checkpoint, err, _ := c.reads.Do(name.GetKey(c.name), func() (any, error) {
				return c.readCheckpoint(c.client.ctx, name)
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

// readCheckpoint deletes a damaged checkpoint: the reader that then replays the log writes a new one.
func (c *checkpointReader) readCheckpoint(ctx context.Context, name keys.Checkpoint) (*repostate.Checkpoint, error) {
	key := name.GetKey(c.name)
	var checkpoint *repostate.Checkpoint
	data, err := c.tryReadDerivedObject(ctx, key, objstore.Range{})
	if err == nil {
		checkpoint, err = repostate.DecodeCheckpoint(data, name.Slot, name.BaseSlot)
	}
	switch {
	case errors.Is(err, repostate.ErrDamaged):
		c.discardDamagedCheckpoint(ctx, key, err)
		return nil, errUnusableCheckpoint
	case errors.Is(err, objstore.ErrNotFound):
		return nil, errUnusableCheckpoint
	case err != nil:
		return nil, fmt.Errorf("read checkpoint %s: %w", key, err)
	}
	return checkpoint, nil
}

// ReadLatestCheckpoint returns the checkpoint under keys.GetLatestKey with all its refs, or objstore.ErrNotFound.
func (c *checkpointReader) ReadLatestCheckpoint(ctx context.Context) (*repostate.Checkpoint, error) {
	data, err := c.ReadDerivedObject(ctx, keys.GetLatestKey(c.name), objstore.Range{})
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
func (c *checkpointReader) AttachRefs(ctx context.Context, checkpoint *repostate.Checkpoint) error {
	if !checkpoint.Refs.IsDetached() {
		return nil
	}
	table, err := c.ReadDerivedObject(ctx, keys.GetRefTableKey(c.name, checkpoint.Metadata.Slot), objstore.Range{})
	if err != nil {
		return err
	}
	return checkpoint.AttachRefs(table)
}

func (c *checkpointReader) readLatestCheckpoint(ctx context.Context) (*repostate.Checkpoint, error) {
	data, err := c.tryReadDerivedObject(ctx, keys.GetLatestKey(c.name), objstore.Range{})
	if err != nil {
		return nil, err
	}
	return repostate.DecodeFullCheckpoint(data)
}
