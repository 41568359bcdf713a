package logstore

import (
	"context"
	"errors"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
)

// maxUnlistedSlotCount ends the search on a busy log.
const maxUnlistedSlotCount = 3

// controlSlotDistance selects a slot whose read shows that the store serves other keys. Damage may span adjacent ones.
const controlSlotDistance = 1000

// MayHaveSlot takes a slot that a listing lacks. MinIO omits a key with damaged metadata, and fails its reads while it serves other keys.
func (s *Store) MayHaveSlot(ctx context.Context, slot uint64) (bool, error) {
	key := keys.GetSlotKey(s.Name, slot)
	_, err := s.Bucket.Get(ctx, key, objstore.Range{})
	if errors.Is(err, objstore.ErrUnavailable) {
		if _, err := s.Bucket.Get(ctx, keys.GetSlotKey(s.Name, slot+controlSlotDistance), objstore.Range{}); err != nil && !errors.Is(err, objstore.ErrNotFound) {
			return false, err
		}
		singleAttempt := objstore.WithRetryCondition(ctx, func(error) bool { return false })
		if _, err := s.Bucket.Get(singleAttempt, key, objstore.Range{}); s.Bucket.GetProfile().MayReportCorruption(err) {
			return true, nil
		}
	}
	if errors.Is(err, objstore.ErrNotFound) {
		return false, nil
	}
	return err == nil, err
}

// SkipUnlistedSlots returns the last of the slots from listedHead on that the log may have.
func (s *Store) SkipUnlistedSlots(ctx context.Context, listedHead uint64) (uint64, error) {
	head := listedHead
	for ; head < listedHead+maxUnlistedSlotCount; head++ {
		if mayExist, err := s.MayHaveSlot(ctx, head+1); !mayExist {
			return head, err
		}
	}
	return head, nil
}
