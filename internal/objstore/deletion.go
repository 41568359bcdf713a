package objstore

import (
	"context"
	"errors"
	"fmt"
	"slices"
)

// PartialDeletionError reports that one attempt of Delete has removed some of its keys, and that a further
// attempt may remove the others. It is the store's answer, not a failure. Retrier.Wrap never returns it.
type PartialDeletionError struct {
	RemainingKeys []string
	// ThrottledCount counts the RemainingKeys that the store has refused because of its request rate.
	ThrottledCount int
}

func (e *PartialDeletionError) Error() string {
	return fmt.Sprintf("%d keys remain to be deleted, of which %d were throttled", len(e.RemainingKeys), e.ThrottledCount)
}

// DeleteFirstBatch passes at most batchSize keys to deleteBatch. The other keys remain in a PartialDeletionError.
func DeleteFirstBatch(keys []string, batchSize int, deleteBatch func(batch []string) error) error {
	if len(keys) <= batchSize {
		return deleteBatch(keys)
	}
	err := deleteBatch(keys[:batchSize])
	if err == nil {
		return &PartialDeletionError{RemainingKeys: keys[batchSize:]}
	}
	if partial, isPartial := errors.AsType[*PartialDeletionError](err); isPartial {
		partial.RemainingKeys = slices.Concat(partial.RemainingKeys, keys[batchSize:])
	}
	return err
}

// resumingStore continues each partial deletion with its remaining keys. Every continuation has a new retry period.
type resumingStore struct{ Store }

func (s resumingStore) Delete(ctx context.Context, keys ...string) error {
	for {
		err := s.Store.Delete(ctx, keys...)
		partial, isPartial := errors.AsType[*PartialDeletionError](err)
		if !isPartial {
			return err
		}
		keys = partial.RemainingKeys
	}
}
