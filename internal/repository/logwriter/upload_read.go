package logwriter

import (
	"context"
	"errors"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// ReadUploadedOperation returns the operation of the upload without a pack at key,
// or nil if that is deleted or unreadable. It sends no request if key holds the manifest.
func (w *Writer) ReadUploadedOperation(ctx context.Context, key string) (*repostate.Operation, error) {
	listed := listedUpload{key: key}
	operation, err := listed.decodeInlineOperation()
	if err != nil {
		operation, err = w.client.readOperation(ctx, listed)
	}
	if errors.Is(err, objstore.ErrNotFound) || isUnreadable(err) {
		return nil, nil
	}
	return operation, err
}
