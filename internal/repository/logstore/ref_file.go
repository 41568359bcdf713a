package logstore

import (
	"context"
	"errors"
	"fmt"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// NewRefFileReader returns the reader of the ref files in bucket.
func NewRefFileReader(ctx context.Context, bucket objstore.Store) repostate.RefFileReader {
	return func(key string) ([]byte, error) {
		content, err := bucket.Get(ctx, key, objstore.Range{})
		if errors.Is(err, objstore.ErrNotFound) {
			return nil, nil
		} else if err != nil {
			return nil, fmt.Errorf("read ref file %s: %w", key, err)
		}
		return content, nil
	}
}

// LoadRefFiles is SlotRecord.LoadRefFiles for a record of this log. It sends no request unless record creates a fork with many refs.
func (h *History) LoadRefFiles(ctx context.Context, record *repostate.SlotRecord) error {
	return record.LoadRefFiles(NewRefFileReader(ctx, h.store.Bucket))
}

// attachRefFile loads file, that of a checkpoint. If that is lost, the checkpoint counts as absent.
func (c *Checkpoints) attachRefFile(ctx context.Context, file *repostate.RefFile) error {
	if err := file.Load(NewRefFileReader(ctx, c.store.Bucket)); err != nil || !file.IsLost() {
		return err
	}
	return fmt.Errorf("ref file %s: %w", file.Key, objstore.ErrNotFound)
}

// describeRefFileError reports the failed read of a block of the ref file with key. No replay of this log can replace that file.
func (c *Checkpoints) describeRefFileError(key string, err error) error {
	if !errors.Is(err, objstore.ErrNotFound) && !errors.Is(err, repostate.ErrDamaged) {
		return fmt.Errorf("read ref file %s: %w", key, err)
	}
	return fmt.Errorf("the initial refs of %s are %w: %s is absent or fails its checksum (run 'packlog repair')", c.store.Name, repostate.ErrDamaged, key)
}
