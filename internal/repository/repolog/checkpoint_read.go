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

func (r *Reader) readCheckpoints(ctx context.Context, names []keys.Checkpoint) ([]*repostate.Checkpoint, error) {
	checkpoints := make([]*repostate.Checkpoint, len(names))
	var group errgroup.Group
	for index, name := range names {
		group.Go(func() error {
			checkpoint, err, _ := r.reads.Do(name.GetKey(r.name), func() (any, error) {
				return r.readCheckpoint(r.client.ctx, name)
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
func (r *Reader) readCheckpoint(ctx context.Context, name keys.Checkpoint) (*repostate.Checkpoint, error) {
	key := name.GetKey(r.name)
	var checkpoint *repostate.Checkpoint
	data, err := r.tryReadDerivedObject(ctx, key, objstore.Range{})
	if err == nil {
		checkpoint, err = repostate.DecodeCheckpoint(data, name.Slot, name.BaseSlot)
	}
	switch {
	case errors.Is(err, repostate.ErrDamaged):
		r.discardDamagedCheckpoint(ctx, key, err)
		return nil, errUnusableCheckpoint
	case errors.Is(err, objstore.ErrNotFound):
		return nil, errUnusableCheckpoint
	case err != nil:
		return nil, fmt.Errorf("read checkpoint %s: %w", key, err)
	}
	return checkpoint, nil
}

func (r *Reader) discardDamagedCheckpoint(ctx context.Context, key string, cause error) {
	if unreadable, isUnproven := errors.AsType[*unreadableError](cause); isUnproven {
		r.startDamageConfirmation(key, unreadable.key)
		return
	}
	deleteErr := r.store.Delete(ctx, key)
	r.client.options.Logger.WarnContext(ctx, "discarding damaged checkpoint", "key", key, "error", errors.Join(cause, deleteErr))
}
