package objstore

import (
	"bytes"
	"context"
	"errors"
)

// CreateOrCompare creates key, and reports whether it holds data afterwards. Unlike
// Store.Create, it recognizes the first copy of its own hedged or retried request.
func CreateOrCompare(ctx context.Context, store Store, key string, data []byte) (isStored bool, _ error) {
	if err := store.Create(ctx, key, data); !errors.Is(err, ErrExists) {
		return err == nil, err
	}
	stored, err := store.Get(ctx, key, Range{})
	return err == nil && bytes.Equal(stored, data), err
}
