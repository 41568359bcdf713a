package logguard

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/logruntime"
)

// Some stores ignore the condition of a write if they fail to read the existing object. On those, a writer needs a recent
// proof that its slot is absent, and a slot is read back after the writes that raced with it. No verdict, next slot or
// checkpoint relies on it before. That narrows the defect to a write that is delayed for longer. See journal/bugs/minio-slot-overwritten.md.
// An uncontested slot needs neither the proof nor the read-back: see exclusive.go.

const (
	maxAbsenceProofAge logruntime.RoundTrips = 1.5
	// An instance's round trip includes its retries, so it may far exceed those by which the others time their read-back. Whatever its
	// value, a proof was therefore requested within readBackMargin, or received within maxIdleProofAge.
	maxIdleProofAge = readBackMargin / 2
	// readBackLatencyCount is the delay of the second read, in mean latencies of a read or write.
	readBackLatencyCount = 2
	// readBackMargin adds to that delay what a race adds to a write: MinIO polls for the key's lock at intervals of up to 50 ms.
	readBackMargin = 100 * time.Millisecond
	// A slot with a listed age of minOldSlotAge has no racing write and no exclusive period. It exceeds the skew that objstore.Clock leaves uncorrected.
	minOldSlotAge = time.Minute
)

// absenceProof records a read that has found no slot.
type absenceProof struct {
	slot               uint64
	sentAt, receivedAt time.Time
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
	p.log.runtime.StartTask(func(ctx context.Context) { p.requestProof(ctx, slot) })
}

func (p *absenceProver) requestProof(ctx context.Context, slot uint64) {
	if sentAt := time.Now(); errors.Is(p.reader.RequestSlot(ctx, slot), objstore.ErrNotFound) {
		p.proof.Store(&absenceProof{slot, sentAt, time.Now()})
	}
}

// checkAbsence applies slot and returns objstore.ErrExists if a store that may overwrite it has it. No read before minProofTime counts.
func (p *absenceProver) checkAbsence(ctx context.Context, slot uint64, minProofTime time.Time) error {
	head, freshAt := p.reader.GetHead()
	isRecent := func(sentAt, receivedAt time.Time) bool {
		return !sentAt.Before(minProofTime) && p.log.runtime.GetAge(sentAt) <= maxAbsenceProofAge &&
			(time.Since(sentAt) <= readBackMargin || time.Since(receivedAt) <= maxIdleProofAge)
	}
	proof := p.proof.Load()
	isProven := isRecent(freshAt, freshAt) || proof != nil && proof.slot <= slot && isRecent(proof.sentAt, proof.receivedAt)
	if !p.log.getProfile().MayOverwrite || head < slot && isProven {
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

// recheckAbsence is the last step before a write of slot is sent. If that has waited in the instance since checkedAt, it reads
// slot again, and returns objstore.ErrExists if it exists. It applies nothing, because the caller holds guardedLog.slotWrites.
func (p *absenceProver) recheckAbsence(ctx context.Context, slot uint64, checkedAt time.Time) error {
	if !p.log.getProfile().MayOverwrite || time.Since(checkedAt) <= maxIdleProofAge {
		return nil
	}
	switch _, err := p.log.store.Bucket.Get(ctx, keys.GetSlotKey(p.log.store.Name, slot), objstore.Range{Length: 1}); {
	case err == nil:
		return objstore.ErrExists
	case errors.Is(err, objstore.ErrNotFound):
		return nil
	default:
		return err
	}
}

// getReadBackDelay returns the time after which the writes that raced with a slot have ended.
func (l *guardedLog) getReadBackDelay() time.Duration {
	latency := l.runtime.GetLatency() // Listings may be much slower, and no racing write waits for one.
	return readBackLatencyCount*max(latency.Read, latency.Write) + readBackMargin
}

// beginReadBack returns the epoch from which a request reads the slot of evidence back, or 0 and the rest of the delay.
func (t *evidenceTracker) beginReadBack(evidence *slotEvidence) (_ Epoch, remainingDelay time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if evidence.readBackEpoch == 0 {
		remainingDelay = t.log.getReadBackDelay() - time.Since(evidence.appliedAt)
		if remainingDelay > 0 && !t.log.isListedAsOld(evidence.slot) {
			return 0, remainingDelay
		}
		evidence.readBackEpoch = t.log.startEpoch()
	}
	return evidence.readBackEpoch, 0
}

func (l *guardedLog) isListedAsOld(slot uint64) bool {
	listed := l.listedSlots.Load()
	if listed == nil {
		return false
	}
	info, isListed := listed.slots[slot]
	return isListed && l.runtime.ReadWallClock().Sub(info.ModifiedAt) >= minOldSlotAge
}

// awaitReadBackEpoch is beginReadBack, but waits for the delay.
func (t *evidenceTracker) awaitReadBackEpoch(ctx context.Context, evidence *slotEvidence) (Epoch, error) {
	for {
		epoch, remainingDelay := t.beginReadBack(evidence)
		if epoch > 0 {
			return epoch, nil
		}
		if !ctxtime.Sleep(ctx, remainingDelay) {
			return 0, context.Cause(ctx)
		}
	}
}

// needsReadBack reports whether a racing write may have replaced the slot of evidence, which may be nil.
func (l *guardedLog) needsReadBack(evidence *slotEvidence) bool {
	return evidence != nil && l.getProfile().MayOverwrite && !evidence.stamp.IsUncontested
}

// readBack reads the slot of evidence again after the writes that raced with it, if it needsReadBack.
func (t *evidenceTracker) readBack(ctx context.Context, evidence *slotEvidence) error {
	if !t.log.needsReadBack(evidence) {
		return nil
	}
	epoch, err := t.awaitReadBackEpoch(ctx, evidence)
	if err != nil {
		return err
	}
	return t.startConfirmation(epoch, evidence)(ctx)
}

// findSlotToReadBack returns the evidence of slot if that is the last applied one, and needsReadBack. The writer of a later slot has read it back.
func (t *evidenceTracker) findSlotToReadBack(slot uint64) *slotEvidence {
	if last := t.getWindow()[0]; t.log.needsReadBack(last) && last.slot == slot {
		return last
	}
	return nil
}

// GetReadBackDuration returns the usual time from applying a slot to the end of its read-back, or 0 if the store needs none.
func (c *WriteChecks) GetReadBackDuration() time.Duration {
	if !c.log.getProfile().MayOverwrite {
		return 0
	}
	return c.log.getReadBackDelay() + c.log.runtime.GetLatency().Read
}

// AwaitFinalPredecessor returns once slot is final and another writer's exclusive period after it has ended,
// or once it has an applied successor. It proves the absence of that successor beside the read-back.
func (c *WriteChecks) AwaitFinalPredecessor(ctx context.Context, slot uint64) error {
	if last := c.evidence.getWindow()[0]; last != nil && last.slot == slot && !c.periods.isLastProposal(last.appliedSlot) {
		if _, err := c.periods.awaitPeriodEnd(ctx, last); err != nil {
			return err
		}
	}
	last := c.evidence.findSlotToReadBack(slot)
	if last == nil {
		return nil
	}
	epoch, err := c.evidence.awaitReadBackEpoch(ctx, last)
	if err != nil || c.evidence.findSlotToReadBack(slot) == nil {
		return err
	}
	reads := c.evidence.startReads([]*slotEvidence{last}, func(*slotEvidence) Epoch { return epoch })
	if len(reads) > 0 && !c.periods.expectsUncontestedWrite(slot+1) {
		c.absence.requestProof(ctx, slot+1)
	}
	return reads.awaitAll(ctx)
}
