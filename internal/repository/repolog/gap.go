package repolog

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// If a store loses slots without failing a request, the next slot is written after a gap. The writer
// still has the lost bytes, so it stores them again. See journal/bug-lost-slots-under-busy-instance.md.

// confirmListedSlots confirms each cached slot up to lastSlot that listing should show with that content, and does not.
func (r *Reader) confirmListedSlots(ctx context.Context, listing logListing, lastSlot uint64) error {
	for slot := lastSlot; len(listing.slots) > 0 && slot >= listing.oldestSlot && slot+logPageSize > lastSlot && slot > 0; slot-- {
		frame := r.frames.getFrame(slot)
		info, isListed := listing.slots[slot]
		if frame == nil || info.HasContent(frame) || isListed && !r.hasDigestETags(listing) {
			continue
		}
		if !isListed { // MinIO omits a key whose metadata is damaged, and fails its reads.
			if _, err := r.tryReadSlotPrefix(ctx, slot, repostate.RecordPrefixSize); errors.Is(err, repostate.ErrDamaged) {
				continue
			}
		}
		record, err := repostate.DecodeRecord(frame, slot)
		if err == nil {
			err = r.confirmSlot(ctx, appliedSlot{slot: slot, stamp: record.Stamp})
		}
		if err != nil && !errors.Is(err, repostate.ErrDamaged) { // Cold readers need the checkpoint to skip a damaged slot.
			return err
		}
	}
	return nil
}

// hasDigestETags reports whether listing shows that the store's ETags are MD5 digests.
func (r *Reader) hasDigestETags(listing logListing) bool {
	for slot, info := range listing.slots {
		if info.HasContent(r.frames.getFrame(slot)) {
			return true
		}
	}
	return false
}

// refillGap stores the cached frames of the absent slots around absentSlot, as far as a stored slot or
// checkpoint relies on them and their packs are stored. It reports whether that included absentSlot.
func (r *Reader) refillGap(ctx context.Context, absentSlot uint64) (isRefilled bool, err error) {
	previousSlot, isApplied, err := r.findStoredSlot(ctx, absentSlot, -1)
	if err != nil || !isApplied && previousSlot > 0 {
		return false, err
	}
	nextSlot, isApplied, err := r.findStoredSlot(ctx, absentSlot, 1)
	lastSlot := nextSlot - 1
	if err == nil && !isApplied {
		lastSlot, err = r.findLastCheckpointSlot(ctx)
	}
	if err != nil || lastSlot >= nextSlot {
		return false, err
	}
	for slot := previousSlot + 1; slot <= lastSlot; slot++ {
		if isStored, err := r.restoreSlot(ctx, slot); err != nil || !isStored {
			return false, err
		}
		r.client.options.Logger.ErrorContext(ctx, "the store has lost an acknowledged slot, which was written again", "repository", r.name, "slot", slot)
	}
	return lastSlot >= absentSlot, nil
}

// findLastCheckpointSlot returns the slot of the newest checkpoint, which may be only the latest one, or 0.
func (r *Reader) findLastCheckpointSlot(ctx context.Context) (slot uint64, err error) {
	if latest, err := r.readLatestCheckpoint(ctx); err == nil {
		slot = latest.Metadata.Slot
	}
	listing, err := r.listLog(ctx)
	if len(listing.checkpoints) > 0 {
		slot = max(slot, listing.checkpoints[0].Slot)
	}
	return slot, err
}

// findStoredSlot returns the nearest slot from absentSlot in the direction of step that is
// stored or has no cached frame, and whether it is stored with the cached frame.
func (r *Reader) findStoredSlot(ctx context.Context, absentSlot uint64, step int64) (slot uint64, isApplied bool, err error) {
	for slot = absentSlot + uint64(step); r.frames.getFrame(slot) != nil; slot += uint64(step) {
		if stored, err := r.readFrame(ctx, slot); !errors.Is(err, objstore.ErrNotFound) {
			return slot, err == nil && bytes.Equal(stored, r.frames.getFrame(slot)), err
		}
	}
	return slot, false, nil
}

// restoreSlot creates slot with its cached frame, and reports whether it then holds that frame.
func (r *Reader) restoreSlot(ctx context.Context, slot uint64) (isStored bool, err error) {
	frame := r.frames.getFrame(slot)
	if frame == nil {
		return false, nil
	}
	record, err := repostate.DecodeRecord(frame, slot)
	if err != nil {
		return false, err
	}
	for _, decision := range record.Decisions {
		if isLost, err := r.isPackLost(ctx, decision.Operation.Pack); err != nil || isLost {
			return false, err
		}
	}
	if err := r.store.Create(ctx, keys.GetSlotKey(r.name, slot), frame); !errors.Is(err, objstore.ErrExists) {
		return err == nil, err
	}
	stored, err := r.readFrame(ctx, slot)
	return bytes.Equal(stored, frame), err
}

// isPackLost reports whether pack, which may be nil, is absent from the store and live in the applied state.
func (r *Reader) isPackLost(ctx context.Context, pack *repostate.Pack) (bool, error) {
	if pack == nil || !isPackLive(r.getState(), pack) {
		return false, nil
	}
	_, err := r.store.Get(ctx, pack.Key, objstore.Range{Length: 1})
	if errors.Is(err, objstore.ErrNotFound) {
		return true, nil
	}
	return false, err
}

func isPackLive(state *repostate.State, pack *repostate.Pack) bool {
	return slices.ContainsFunc(state.Packs, func(live *repostate.Pack) bool { return live.Key == pack.Key })
}
