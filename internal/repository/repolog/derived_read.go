package repolog

import (
	"context"
	"errors"
	"fmt"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// maxIsolatedFailureCount attempts take about a second of backoff.
const maxIsolatedFailureCount = 7

// ReadDerivedObject reads a checkpoint, a ref table or the tail. A store that verifies its own checksums answers
// with a server error in place of damaged bytes. So the result is repostate.ErrDamaged after maxIsolatedFailureCount
// consecutive server errors, if the store has served the first slot after each.
func (r *Reader) ReadDerivedObject(ctx context.Context, key string, byteRange objstore.Range) ([]byte, error) {
	failureCount := 0
	data, err := r.store.Get(objstore.WithRetryCondition(ctx, func(err error) bool {
		if failureCount++; !errors.Is(err, objstore.ErrServerFailure) || !r.canReadFirstSlot(ctx) {
			failureCount = 0
		}
		return failureCount < maxIsolatedFailureCount
	}), key, byteRange)
	if failureCount == maxIsolatedFailureCount {
		return nil, fmt.Errorf("%w: %s", repostate.ErrDamaged, err.Error())
	}
	return data, err
}

// canReadFirstSlot makes one attempt.
func (r *Reader) canReadFirstSlot(ctx context.Context) bool {
	ctx = objstore.WithRetryCondition(ctx, func(error) bool { return false })
	_, err := r.store.Get(ctx, keys.GetSlotKey(r.name, 1), objstore.Range{Length: 1})
	return err == nil
}
