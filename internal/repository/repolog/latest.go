package repolog

import (
	"context"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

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
