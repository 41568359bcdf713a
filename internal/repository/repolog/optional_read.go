package repolog

import (
	"context"

	"github.com/veltrane/packlog/internal/objstore"
)

// ReadOptionalObject reads all of key for a caller that can do without it. It returns
// repostate.ErrDamaged after about a second if the store fails the reads of only that key.
func (r *Reader) ReadOptionalObject(ctx context.Context, key string) ([]byte, error) {
	return r.tryReadDerivedObject(ctx, key, objstore.Range{})
}
