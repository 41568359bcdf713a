package repolog

import (
	"context"
	"errors"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
)

// MarkLFSClient records, outside the log, that git-lfs of subject uses this repository as its server.
func (r *Reader) MarkLFSClient(ctx context.Context, subject string, isRejected bool) error {
	return r.store.Put(ctx, keys.GetLFSClientKey(r.name, subject, isRejected), objstore.NewBody(nil))
}

// UnmarkLFSClient deletes both markers of subject.
func (r *Reader) UnmarkLFSClient(ctx context.Context, subject string) error {
	return r.store.Delete(ctx, keys.GetLFSClientKey(r.name, subject, false), keys.GetLFSClientKey(r.name, subject, true))
}

// IsLFSClient reports whether a marker of MarkLFSClient exists for subject.
func (r *Reader) IsLFSClient(ctx context.Context, subject string) (bool, error) {
	for _, isRejected := range []bool{false, true} {
		if _, err := r.store.Get(ctx, keys.GetLFSClientKey(r.name, subject, isRejected), objstore.Range{}); !errors.Is(err, objstore.ErrNotFound) {
			return err == nil, err
		}
	}
	return false, nil
}
