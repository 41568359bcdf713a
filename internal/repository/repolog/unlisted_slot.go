package repolog

import (
	"context"
	"errors"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
)

// maxUnlistedSlotCount ends the search on a busy log, and during an outage.
const maxUnlistedSlotCount = 3

// MayHaveSlot takes a slot that a listing lacks. MinIO omits a key with damaged metadata, and fails its reads.
func (r *Reader) MayHaveSlot(ctx context.Context, slot uint64) (bool, error) {
	switch _, err := r.store.Get(ctx, keys.GetSlotKey(r.name, slot), objstore.Range{}); {
	case errors.Is(err, objstore.ErrNotFound):
		return false, nil
	case errors.Is(err, objstore.ErrUnavailable):
		return true, nil
	default:
		return err == nil, err
	}
}

// SkipUnlistedSlots returns the last of the slots from listedHead on that the log may have.
func (r *Reader) SkipUnlistedSlots(ctx context.Context, listedHead uint64) (uint64, error) {
	head := listedHead
	for ; head < listedHead+maxUnlistedSlotCount; head++ {
		if mayExist, err := r.MayHaveSlot(ctx, head+1); !mayExist {
			return head, err
		}
	}
	return head, nil
}
