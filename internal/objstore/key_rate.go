package objstore

import (
	"context"
	"errors"
)

// Some stores admit one write a second per key. N writers of one key would then need N seconds.

// EnsureMarker stores an empty object whose modification time does not matter. If the
// store throttles that write, another writer's is as good.
func EnsureMarker(ctx context.Context, store Store, key string) error {
	isStored := false
	err := store.Put(WithRetryCondition(ctx, func(err error) bool {
		if errors.Is(err, ErrThrottled) {
			_, err = store.Get(ctx, key, Range{})
			isStored = err == nil
		}
		return !isStored
	}), key, NewBody(nil))
	if isStored {
		return nil
	}
	return err
}
