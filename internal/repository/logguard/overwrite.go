package logguard

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/repository/logruntime"
)

// Some stores ignore the condition of a write if they fail to read the existing object. On those, a writer needs a recent
// proof that its slot is absent, and a verdict is read again after the writes that raced with its slot. That
// narrows the defect to a write that is delayed for longer. See journal/bugs/minio-slot-overwritten.md.

const (
	maxAbsenceProofAge logruntime.RoundTrips = 1.5
	// readBackLatencyCount is the delay of the second read, in mean latencies of a read or write.
	readBackLatencyCount = 2
)

// absenceProof records a read that has found no slot.
type absenceProof struct {
	slot   uint64
	sentAt time.Time
}

// SlotReader is the reading side of a log, as WriteChecks uses it.
type SlotReader interface {
	// GetHead returns the newest known slot, and an instant at which no later one existed.
	GetHead() (head uint64, freshAt time.Time)
	// RequestSlot reads and applies slot, or returns objstore.ErrNotFound.
	RequestSlot(ctx context.Context, slot uint64) error
}

// absenceProver keeps a writer from overwriting a slot.
type absenceProver struct {
	log    *guardedLog
	reader SlotReader
	// proof is nil until renewProof has found a slot absent.
	proof atomic.Pointer[absenceProof]
}

// renewProof reads slot in the background, so that checkAbsence need not. The write of the slot before it may be in flight.
func (p *absenceProver) renewProof(slot uint64) {
	if !p.log.getProfile().MayOverwrite {
		return
	}
	p.log.runtime.StartTask(func(ctx context.Context) {
		if proof := (&absenceProof{slot, time.Now()}); errors.Is(p.reader.RequestSlot(ctx, slot), objstore.ErrNotFound) {
			p.proof.Store(proof)
		}
	})
}

// checkAbsence applies slot and returns objstore.ErrExists if a store that may overwrite it has it.
func (p *absenceProver) checkAbsence(ctx context.Context, slot uint64) error {
	head, freshAt := p.reader.GetHead()
	if proof := p.proof.Load(); proof != nil && proof.slot <= slot && proof.sentAt.After(freshAt) {
		freshAt = proof.sentAt
	}
	if !p.log.getProfile().MayOverwrite || head < slot && p.log.runtime.GetAge(freshAt) <= maxAbsenceProofAge {
		return nil
	}
	switch err := p.reader.RequestSlot(ctx, slot); {
	case err == nil:
		return objstore.ErrExists
	case errors.Is(err, objstore.ErrNotFound):
		return nil
	default:
		return err
	}
}

// readBack reads the slot of evidence again after the writes that raced with it, on a store that may overwrite it.
func (t *evidenceTracker) readBack(ctx context.Context, evidence *slotEvidence) error {
	if !t.log.getProfile().MayOverwrite {
		return nil
	}
	latency := t.log.runtime.GetLatency() // Listings may be much slower, and no racing write waits for one.
	if !ctxtime.Sleep(ctx, readBackLatencyCount*max(latency.Read, latency.Write)) {
		return context.Cause(ctx)
	}
	t.mutex.Lock()
	if evidence.readBackEpoch == 0 { // All verdicts of one slot share a read.
		evidence.readBackEpoch = t.log.startEpoch()
	}
	epoch := evidence.readBackEpoch
	t.mutex.Unlock()
	return t.startConfirmation(epoch, evidence)(ctx)
}
