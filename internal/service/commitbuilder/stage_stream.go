package commitbuilder

import (
	"bytes"
	"context"
	"io"

	"github.com/veltrane/packlog/internal/git/object"
)

// OpenBlob is ReadBlob in constant memory. The caller closes the reader.
func (s *Stage) OpenBlob(ctx context.Context, id object.ID) (io.ReadCloser, error) {
	if blob, isAdded := s.added[id]; isAdded {
		return io.NopCloser(bytes.NewReader(blob.content)), nil
	}
	_, content, err := s.stored.OpenObject(ctx, id)
	return content, err
}

// PrefetchBlobs loads the stored blobs of ids in parallel.
func (s *Stage) PrefetchBlobs(ctx context.Context, ids []object.ID) error {
	return s.stored.Prefetch(ctx, ids)
}
