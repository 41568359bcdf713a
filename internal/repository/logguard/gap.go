package logguard

import (
	"bytes"
	"context"
	"errors"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/logstore"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// If a store loses slots without failing a request, the next slot is written after a gap. The writer
// still has the lost bytes, so it stores them again. See journal/bugs/lost-slots-under-busy-instance.md.

// confirmListedSlots confirms each cached slot up to lastSlot that listing should show with that content, and does not.
func (v *slotVerifier) confirmListedSlots(ctx context.Context, listing logstore.Listing, lastSlot uint64) error {
	for slot := lastSlot; len(listing.Slots) > 0 && slot >= listing.OldestSlot && slot+logstore.ListingPageSize > lastSlot && slot > 0; slot-- {
		frame := v.log.store.Frames.GetFrame(slot)
		info, isListed := listing.Slots[slot]
		if frame == nil || info.HasContent(frame) || isListed && !v.hasDigestETags(listing) {
			continue
		}
		if !isListed { // MinIO omits a key whose metadata is damaged, and fails its reads.
			if _, err := v.tryReadSlotPrefix(ctx, slot, repostate.RecordPrefixSize); errors.Is(err, repostate.ErrDamaged) {
				continue
			}
		}
		record, err := repostate.DecodeRecord(frame, slot)
		if err == nil {
			err = v.confirmSlot(ctx, appliedSlot{slot: slot, stamp: record.Stamp})
		}
		if err != nil && !errors.Is(err, repostate.ErrDamaged) { // Cold readers need the checkpoint to skip a damaged slot.
			return err
		}
	}
	return nil
}

// hasDigestETags reports whether listing shows that the store's ETags are MD5 digests.
func (v *slotVerifier) hasDigestETags(listing logstore.Listing) bool {
	for slot, info := range listing.Slots {
		if info.HasContent(v.log.store.Frames.GetFrame(slot)) {
			return true
		}
	}
	return false
}

// refillGap stores the cached frames of the absent slots around absentSlot, as far as a stored slot or
// checkpoint relies on them and their packs are stored. It reports whether that included absentSlot.
func (v *slotVerifier) refillGap(ctx context.Context, absentSlot uint64) (isRefilled bool, err error) {
	previousSlot, isApplied, err := v.findStoredSlot(ctx, absentSlot, -1)
	if err != nil || !isApplied && previousSlot > 0 {
		return false, err
	}
	nextSlot, isApplied, err := v.findStoredSlot(ctx, absentSlot, 1)
	lastSlot := nextSlot - 1
	if err == nil && !isApplied {
		lastSlot, err = v.findLastCheckpointSlot(ctx)
	}
	if err != nil || lastSlot >= nextSlot {
		return false, err
	}
	for slot := previousSlot + 1; slot <= lastSlot; slot++ {
		if isStored, err := v.restoreSlot(ctx, slot); err != nil || !isStored {
			return false, err
		}
		v.log.runtime.Logger.ErrorContext(ctx, "the store has lost an acknowledged slot, which was written again", "repository", v.log.store.Name, "slot", slot)
	}
	return lastSlot >= absentSlot, nil
}

// findLastCheckpointSlot returns the slot of the newest checkpoint, which may be only the latest one, or 0.
func (v *slotVerifier) findLastCheckpointSlot(ctx context.Context) (slot uint64, err error) {
	if latest, err := v.log.history.Checkpoints.TryReadLatestCheckpoint(ctx); err == nil {
		slot = latest.Metadata.Slot
	}
	listing, err := v.log.listLog(ctx)
	if len(listing.Checkpoints) > 0 {
		slot = max(slot, listing.Checkpoints[0].Slot)
	}
	return slot, err
}

// findStoredSlot returns the nearest slot from absentSlot in the direction of step that is
// stored or has no cached frame, and whether it is stored with the cached frame.
func (v *slotVerifier) findStoredSlot(ctx context.Context, absentSlot uint64, step int64) (slot uint64, isApplied bool, err error) {
	for slot = absentSlot + uint64(step); v.log.store.Frames.GetFrame(slot) != nil; slot += uint64(step) {
		if stored, err := v.log.store.ReadFrame(ctx, slot); !errors.Is(err, objstore.ErrNotFound) {
			return slot, err == nil && bytes.Equal(stored, v.log.store.Frames.GetFrame(slot)), err
		}
	}
	return slot, false, nil
}

// restoreSlot creates slot with its cached frame, and reports whether it then holds that frame.
func (v *slotVerifier) restoreSlot(ctx context.Context, slot uint64) (isStored bool, err error) {
	frame := v.log.store.Frames.GetFrame(slot)
	if frame == nil {
		return false, nil
	}
	record, err := repostate.DecodeRecord(frame, slot)
	if err != nil {
		return false, err
	}
	for _, decision := range record.Decisions {
		if isLost, err := v.log.isPackLost(ctx, decision.Operation.Pack); err != nil || isLost {
			return false, err
		}
	}
	if err := v.log.store.Bucket.Create(ctx, keys.GetSlotKey(v.log.store.Name, slot), frame); !errors.Is(err, objstore.ErrExists) {
		return err == nil, err
	}
	stored, err := v.log.store.ReadFrame(ctx, slot)
	return bytes.Equal(stored, frame), err
}
