package repolog

import (
	"context"
	"errors"
	"slices"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// isCoveredByCheckpoint reports whether a cold reader skips damagedSlot, which is applied, by a checkpoint.
// It fails the Reader if that checkpoint may be of another history. See journal/bug-damaged-old-slot-blocks-pushes.md.
func (r *Reader) isCoveredByCheckpoint(ctx context.Context, damagedSlot uint64) (bool, error) {
	listing, err := r.listLog(ctx)
	names := listing.chooseCheckpoints(0, listing.head)
	if err != nil || len(names) == 0 || names[len(names)-1].Slot < damagedSlot {
		return false, err
	}
	checkpoint, err := r.readCheckpoint(ctx, names[len(names)-1])
	if err != nil {
		return false, err
	}
	isSameHistory, err := r.sharesHistory(ctx, checkpoint)
	if err == nil && !isSameHistory || errors.Is(err, repostate.ErrDamaged) {
		err = r.reportLostSlot(ctx, damagedSlot)
	}
	return err == nil, err
}

// sharesHistory reports whether checkpoint is of an applied slot, or of one that follows the applied slots.
func (r *Reader) sharesHistory(ctx context.Context, checkpoint *repostate.Checkpoint) (bool, error) {
	if state := r.getState(); state.Slot < checkpoint.Metadata.Slot {
		next, err := r.readPossiblyDamagedRecord(ctx, state.Slot+1)
		return err == nil && next.FollowsState(state), reportGap(err)
	}
	if anchor, isCached := r.findAnchor(checkpoint.Metadata.Slot); isCached {
		return anchor == checkpoint.Metadata.GetPosition(), nil
	}
	record, err := r.readPossiblyDamagedRecord(ctx, checkpoint.Metadata.Slot)
	return err == nil && record.Stamp == checkpoint.Metadata.Stamp, reportGap(err)
}

// readPossiblyDamagedRecord is ReadRecord, but returns repostate.ErrDamaged if the retry period ends with isolated server errors.
func (r *Reader) readPossiblyDamagedRecord(ctx context.Context, slot uint64) (*repostate.Record, error) {
	frame, err := r.ReadDerivedObject(ctx, keys.GetSlotKey(r.name, slot), objstore.Range{})
	if err != nil {
		return nil, r.wrapSlotError(slot, err)
	}
	return repostate.DecodeRecord(frame, slot)
}

// skipToNewestCheckpoint applies the newest checkpoint, however few slots it saves, and reports whether it followed the state.
func (r *Reader) skipToNewestCheckpoint(ctx context.Context) bool {
	listing, err := r.listLog(ctx)
	appliedSlot := r.getState().Slot
	names := slices.DeleteFunc(listing.chooseCheckpoints(0, listing.head), func(name keys.Checkpoint) bool { return name.Slot <= appliedSlot })
	return err == nil && len(names) > 0 && r.fetchCheckpoints(ctx, names) == nil
}
