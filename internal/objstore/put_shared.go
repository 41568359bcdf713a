package objstore

import (
	"context"
	"errors"
	"io"
	"sync/atomic"
)

// PutShared is Put for a key that many processes may write at once, all with the same content. While the store throttles it, it
// also succeeds once another writer has stored key again. With one write a second per key, N writers would otherwise need N seconds.
func PutShared(ctx context.Context, store Store, key string, body *io.SectionReader) error {
	var firstListed atomic.Pointer[ObjectInfo] // The parts of a multipart upload are retried concurrently.
	var isStored atomic.Bool
	err := store.Put(WithRetryCondition(ctx, func(err error) bool {
		if !errors.Is(err, ErrThrottled) {
			return true
		}
		page, err := store.List(ctx, ListQuery{Prefix: key, MaxKeys: 1})
		if err != nil || len(page.Objects) == 0 || page.Objects[0].Key != key {
			return true
		}
		listed := &page.Objects[0]
		firstListed.CompareAndSwap(nil, listed)
		if listed.Size == body.Size() && listed.ModifiedAt.After(firstListed.Load().ModifiedAt) {
			isStored.Store(true)
		}
		return !isStored.Load()
	}), key, body)
	if isStored.Load() {
		return RunWriteCheck(ctx)
	}
	return err
}
