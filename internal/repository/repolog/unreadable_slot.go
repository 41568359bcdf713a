package repolog

import (
	"context"
	"errors"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
)

// A store that verifies its own checksums answers each read of a damaged slot with a server error.

// serverErrorsPerCheckpointSkip is the number of failed attempts of a slot's read after which a checkpoint is tried instead.
const serverErrorsPerCheckpointSkip = 4

// expectedDamageKey marks the context of a read whose server errors are no interruptions.
type expectedDamageKey struct{}

// tryReadSlotPrefix is tryReadDerivedObject for the first length bytes of an applied slot, which a checkpoint may replace.
// It makes one attempt if the slot was unreadable at the last call. See journal/bug-minio-api-reads-wait-for-covered-slot.md.
func (r *Reader) tryReadSlotPrefix(ctx context.Context, slot uint64, length int) ([]byte, error) {
	key, byteRange := keys.GetSlotKey(r.name, slot), objstore.Range{Length: int64(length)}
	if _, wasUnreadable := r.unreadableSlots.Load(slot); !wasUnreadable {
		prefix, err := r.tryReadDerivedObject(ctx, key, byteRange)
		if _, isUnreadable := errors.AsType[*unreadableError](err); isUnreadable {
			r.unreadableSlots.Store(slot, true)
		}
		return prefix, err
	}
	ctx = objstore.WithRetryCondition(context.WithValue(ctx, expectedDamageKey{}, true), func(err error) bool { return !MayReportDamage(err) })
	prefix, err := r.store.Get(ctx, key, byteRange)
	if MayReportDamage(err) {
		return nil, &unreadableError{key}
	}
	r.unreadableSlots.Delete(slot)
	return prefix, err
}

// startCheckpointSkip runs skipToNewestCheckpoint in the background, unless it is in progress. The
// caller's read of a slot must not wait for it, because it may join that read.
func (r *Reader) startCheckpointSkip() {
	if r.isSkippingToCheckpoint.Swap(true) {
		return
	}
	r.client.startTask(func(ctx context.Context) {
		defer r.isSkippingToCheckpoint.Store(false)
		r.skipToNewestCheckpoint(ctx)
	})
}
