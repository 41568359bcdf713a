package repolog

import (
	"context"
	"crypto/sha256"
	"errors"
	"slices"

	"github.com/veltrane/packlog/internal/repository/repostate"
)

// recordDigest identifies the content of a rebuilt record, which has no writer ID.
type recordDigest [sha256.Size]byte

func computeRecordDigest(record *repostate.Record) recordDigest {
	return sha256.Sum256(record.Encode())
}

// hasAppliedRepair reports whether the Reader has applied the rebuilt record with the same content.
func (r *Reader) hasAppliedRepair(record *repostate.Record) bool {
	digest := computeRecordDigest(record)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Contains(r.appliedRepairs, digest)
}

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
		case record.WriterID == 0 && !r.hasAppliedRepair(record):
			return listing, r.reportLostSlot(ctx, record.Slot)
		}
	}
	return listing, nil
}
