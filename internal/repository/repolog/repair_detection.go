package repolog

import (
	"context"
	"errors"

	"github.com/veltrane/packlog/internal/repository/repostate"
)

// listUnrepairedLog is listLog, but fails the Reader if repair has deleted the checkpoints and rebuilt
// a slot up to lastSlot. See journal/bug-running-instance-checkpoints-after-repair.md.
func (r *Reader) listUnrepairedLog(ctx context.Context, lastSlot uint64) (logListing, error) {
	expectsCheckpoint := r.hasSeenCheckpoint.Load()
	listing, err := r.listLog(ctx)
	if err != nil || !expectsCheckpoint || len(listing.checkpoints) > 0 {
		return listing, err
	}
	for record, err := range r.ReadRecordsBackward(ctx, 1, lastSlot) {
		switch {
		case errors.Is(err, repostate.ErrDamaged): // No repair has completed, and cold readers need a checkpoint.
			return listing, nil
		case err != nil:
			return listing, err
		case record.WriterID == 0:
			return listing, r.reportLostSlot(ctx, record.Slot)
		}
	}
	return listing, nil
}
