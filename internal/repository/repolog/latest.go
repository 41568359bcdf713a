package repolog

import (
	"context"
	"errors"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// The latest checkpoint is a full one under a fixed key, so a cold Reader reads it
// beside the listing instead of after it. Writers overwrite it in any order, so
// it may be of any age: the listing alone names the head. See journal/checkpoints.md.

// startLatestRead returns a channel that receives the latest checkpoint, or is closed if that is unusable.
func (r *Reader) startLatestRead(onRead func(slot uint64)) <-chan *repostate.Checkpoint {
	result := make(chan *repostate.Checkpoint, 1)
	r.client.startTask(func(ctx context.Context) {
		defer close(result)
		key := keys.GetLatestKey(r.name)
		checkpoint, err, _ := r.reads.Do(key, func() (any, error) { return r.readLatestCheckpoint(ctx) })
		if err == nil {
			latest := checkpoint.(*repostate.Checkpoint)
			onRead(latest.Metadata.Slot)
			result <- latest
		} else if errors.Is(err, repostate.ErrDamaged) {
			r.discardDamagedCheckpoint(ctx, key, err)
		}
	})
	return result
}

// ReadLatestCheckpoint returns the checkpoint under keys.GetLatestKey with all its refs, or objstore.ErrNotFound.
func (r *Reader) ReadLatestCheckpoint(ctx context.Context) (*repostate.Checkpoint, error) {
	data, err := r.ReadDerivedObject(ctx, keys.GetLatestKey(r.name), objstore.Range{})
	if err != nil {
		return nil, err
	}
	checkpoint, err := repostate.DecodeFullCheckpoint(data)
	if err != nil {
		return nil, err
	}
	return checkpoint, r.AttachRefs(ctx, checkpoint)
}

// AttachRefs reads the table of checkpoint into it, if that is detached.
func (r *Reader) AttachRefs(ctx context.Context, checkpoint *repostate.Checkpoint) error {
	if !checkpoint.Refs.IsDetached() {
		return nil
	}
	table, err := r.ReadDerivedObject(ctx, keys.GetRefTableKey(r.name, checkpoint.Metadata.Slot), objstore.Range{})
	if err != nil {
		return err
	}
	return checkpoint.AttachRefs(table)
}

func (r *Reader) readLatestCheckpoint(ctx context.Context) (*repostate.Checkpoint, error) {
	data, err := r.tryReadDerivedObject(ctx, keys.GetLatestKey(r.name), objstore.Range{})
	if err != nil {
		return nil, err
	}
	return repostate.DecodeFullCheckpoint(data)
}
