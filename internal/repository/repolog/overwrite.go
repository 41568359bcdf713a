package repolog

import (
	"context"
	"errors"
	"time"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// Some stores ignore the condition of a write if they fail to read the existing object. On those, a writer needs a recent
// proof that its slot is absent, and a verdict is read again after the writes that raced with its slot. That
// narrows the defect to a write that is delayed for longer. See journal/bug-minio-slot-overwritten.md.

const (
	maxAbsenceProofAge roundTrips = 1.5
	// readBackLatencyCount is the delay of the second read, in mean latencies of a read or write.
	readBackLatencyCount = 2
)

// absenceProof records a read that has found no slot.
type absenceProof struct {
	slot   uint64
	sentAt time.Time
}

// renewAbsenceProof reads slot in the background, so that probeBeforeWrite need not. The write of the slot before it may be in flight.
func (r *Reader) renewAbsenceProof(slot uint64) {
	if !r.store.GetProfile().MayOverwrite {
		return
	}
	r.client.startTask(func(ctx context.Context) {
		if proof := (&absenceProof{slot, time.Now()}); errors.Is(r.requestSlot(ctx, slot), objstore.ErrNotFound) {
			r.absenceProof.Store(proof)
		}
	})
}

// probeBeforeWrite applies slot and returns objstore.ErrExists if a store that may overwrite it has it.
func (r *Reader) probeBeforeWrite(ctx context.Context, slot uint64) error {
	current, _ := r.watchPosition()
	if proof := r.absenceProof.Load(); proof != nil && proof.slot <= slot && proof.sentAt.After(current.freshAt) {
		current.freshAt = proof.sentAt
	}
	if !r.store.GetProfile().MayOverwrite || current.head < slot && r.client.getAge(current.freshAt) <= maxAbsenceProofAge {
		return nil
	}
	switch err := r.requestSlot(ctx, slot); {
	case err == nil:
		return objstore.ErrExists
	case errors.Is(err, objstore.ErrNotFound):
		return nil
	default:
		return err
	}
}

// confirmVerdictSlots returns nil only if the first slot of evidence, which decided an upload of epoch, is not detached, and was not seen overwritten.
func (r *Reader) confirmVerdictSlots(ctx context.Context, epoch requestEpoch, evidence evidenceWindow) error {
	awaitPredecessors := r.startConfirmation(epoch, evidence[1:]...)
	if r.store.GetProfile().MayOverwrite {
		if !ctxtime.Sleep(ctx, r.getReadBackDelay()) {
			return context.Cause(ctx)
		}
		if err := r.startConfirmation(r.startReadBackEpoch(evidence[0]), evidence[0])(ctx); err != nil {
			return err
		}
	}
	return awaitPredecessors(ctx)
}

// confirmReplayedSlot is confirmVerdictSlots for a copy of a request that was decided in record, which the caller has just read.
func (r *Reader) confirmReplayedSlot(ctx context.Context, record *repostate.Record) error {
	if err := r.confirmAttachment(ctx); err != nil || !r.store.GetProfile().MayOverwrite {
		return err
	}
	if !ctxtime.Sleep(ctx, r.getReadBackDelay()) {
		return context.Cause(ctx)
	}
	return r.confirmSlot(ctx, appliedSlot{slot: record.Slot, stamp: record.Stamp})
}

func (r *Reader) getReadBackDelay() time.Duration {
	latency := r.client.latency.getMeans() // Listings may be much slower, and no racing write waits for one.
	return readBackLatencyCount * max(latency.Read, latency.Write)
}

// startReadBackEpoch returns the same epoch for all verdicts of one slot, so that they share a read.
func (r *Reader) startReadBackEpoch(evidence *slotEvidence) requestEpoch {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if evidence.readBackEpoch == 0 {
		evidence.readBackEpoch = r.startEpoch()
	}
	return evidence.readBackEpoch
}
