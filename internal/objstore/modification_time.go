package objstore

import (
	"context"
	"fmt"
	"time"
)

// ReadModificationTime returns the ObjectInfo.ModifiedAt of key, which must exist. It follows the page tokens, since a page may be empty.
func ReadModificationTime(ctx context.Context, store Store, key string) (time.Time, error) {
	for info, err := range ListAll(ctx, store, ListQuery{Prefix: key, MaxKeys: 1}) {
		return info.ModifiedAt, err
	}
	return time.Time{}, fmt.Errorf("%w: the listing omits %s", ErrUnavailable, key)
}
