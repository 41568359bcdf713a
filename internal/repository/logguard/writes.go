package logguard

import (
	"cmp"
	"context"
	"errors"
	"io"
	"sync/atomic"
	"time"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/repository/logruntime"
	"github.com/veltrane/packlog/internal/repository/logstore"
)

const (
	// maxWriterEvidenceAge is the age of the last slot's evidence from which an instance that may soon write renews it.
	maxWriterEvidenceAge logruntime.RoundTrips = 2
	// attachmentCheckDelay lets the responses to the clients precede the check.
	attachmentCheckDelay = 200 * time.Microsecond
)

// WriteChecks holds the points at which a writer of slots and derived objects calls its Guard.
type WriteChecks struct {
	log      *guardedLog
	evidence *evidenceTracker
	absence  *absenceProver
	periods  *periodTracker
}

// NewWriteChecks returns the checks for the writes that follow the slots of reader.
func (g *Guard) NewWriteChecks(reader SlotReader) *WriteChecks {
	return &WriteChecks{log: g.log, evidence: g.evidence, absence: &absenceProver{log: g.log, reader: reader}, periods: &periodTracker{log: g.log}}
}

// PrepareSlot starts the reads that may otherwise delay a write of slot, or that may show it to be detached.
func (c *WriteChecks) PrepareSlot(slot uint64) {
	c.renewEvidence()
	if !c.periods.expectsUncontestedWrite(slot) {
		c.absence.renewProof(slot)
	}
}

func (c *WriteChecks) renewEvidence() {
	c.evidence.startWindowCheck()
	c.evidence.renewEvidence(maxWriterEvidenceAge)
}

// SyncDuringAttachmentCheck calls readNewerSlots if LimitDetachedSlots would wait, and then starts the check for the new
// position. Otherwise each write would follow its last read by a round trip, and so lose every race against a busy instance.
func (c *WriteChecks) SyncDuringAttachmentCheck(ctx context.Context, readNewerSlots func(context.Context) error) error {
	if len(c.evidence.startAttachmentCheck(c.evidence.getWindow()[MaxDetachedSlotCount])) == 0 {
		return nil
	}
	c.renewEvidence()
	defer c.renewEvidence()
	return readNewerSlots(ctx)
}

// LimitDetachedSlots enforces MaxDetachedSlotCount before the next slot is written, and starts the check for the one after it.
func (c *WriteChecks) LimitDetachedSlots(ctx context.Context) error {
	c.evidence.startWindowCheck()
	return c.evidence.startAttachmentCheck(c.evidence.getWindow()[MaxDetachedSlotCount]).awaitAll(ctx)
}

// DuplicateAttachmentCheck accompanies a duplicated write. A single read would usually outlast that, and delay the next slot.
func (c *WriteChecks) DuplicateAttachmentCheck() {
	const copyCount = 2
	c.evidence.duplicateRead(c.evidence.getWindow()[MaxDetachedSlotCount-1], copyCount)
}

// GuardCreate calls create, which creates the slot of proposal, and after its success apply, with the epoch of the write. It returns objstore.ErrExists
// instead if it finds that slot or a later one, and may return ErrPeriodEnded. lastContactAt is when the store last answered a request on the log.
func (c *WriteChecks) GuardCreate(ctx context.Context, proposal *Proposal, lastContactAt time.Time, create func(context.Context) error, apply func(Epoch)) error {
	predecessor := c.evidence.getWindow()[0]
	c.evidence.suspectAfterGap(predecessor, lastContactAt)
	sentAt, epoch, unlock := time.Now(), c.log.getEpoch(), func() {}
	defer func() { unlock() }()
	var checkedAt atomic.Pointer[time.Time]
	err := checkEachAttempt(ctx, func(attemptContext context.Context) error {
		sentAt = time.Now()
		return create(objstore.WithWriteCheck(attemptContext, func() error {
			if proposal.stamp.IsUncontested {
				return proposal.checkSendDeadline()
			}
			return c.absence.recheckAbsence(ctx, proposal.slot, *checkedAt.Load())
		}))
	}, func(ctx context.Context, failure error) (err error) {
		unlock() // The check may wait for the exclusive lock.
		if err = c.checkSlotWrite(ctx, proposal, failure); err == nil {
			checkedAt.Store(new(time.Now()))
			unlock, err = c.log.slotWrites.lockShared(ctx)
		}
		return cmp.Or(err, c.log.getError(), proposal.checkSendDeadline())
	})
	c.evidence.suspectAfterGap(predecessor, sentAt)
	if err != nil {
		return err
	}
	apply(epoch)
	c.log.runtime.StartTask(func(ctx context.Context) { // The slot may be the last for a long time.
		if ctxtime.Sleep(ctx, attachmentCheckDelay) {
			c.evidence.startAttachmentCheck(predecessor)
		}
	})
	return nil
}

// checkSlotWrite precedes each attempt to create the slot of proposal. failure is that of the last attempt, or nil.
func (c *WriteChecks) checkSlotWrite(ctx context.Context, proposal *Proposal, failure error) (err error) {
	slot, minProofTime := proposal.slot, time.Time{}
	if last := c.evidence.getWindow()[0]; last != nil && last.slot+1 == slot && !proposal.followsOwnSlot {
		if minProofTime, err = c.periods.awaitPeriodEnd(ctx, last); err != nil {
			return err
		}
	}
	if err := c.evidence.confirmSuspects(ctx); err != nil {
		return err
	}
	if failure != nil && !errors.Is(failure, objstore.ErrThrottled) {
		if listing, err := c.log.listLog(ctx); err != nil || listing.Head > slot { // The write could only fill a gap.
			return cmp.Or(err, objstore.ErrExists)
		}
	}
	if head, _ := c.absence.reader.GetHead(); proposal.stamp.IsUncontested && head < slot && failure == nil {
		return nil
	}
	return c.absence.checkAbsence(ctx, slot, minProofTime)
}

// ListConfirmedLog precedes a checkpoint of lastSlot, which would hide a lost slot before it. It returns the top of the log.
func (c *WriteChecks) ListConfirmedLog(ctx context.Context, lastSlot uint64) (logstore.Listing, error) {
	listing, err := c.log.listLog(ctx)
	if err != nil {
		return listing, err
	}
	return listing, c.evidence.verifier.confirmListedSlots(ctx, listing, lastSlot)
}

// PutDerivedObject stores body, which derives from the slots up to lastSlot, unless the store may have lost or overwritten one of them.
func (c *WriteChecks) PutDerivedObject(ctx context.Context, lastSlot uint64, key string, body *io.SectionReader) error {
	if err := c.evidence.readBack(ctx, c.evidence.findSlotToReadBack(lastSlot)); err != nil {
		return err
	}
	if err := c.evidence.startWindowCheck().awaitAll(ctx); err != nil {
		return err
	}
	return checkEachAttempt(ctx, func(ctx context.Context) error { return c.log.store.Bucket.Put(ctx, key, body) },
		func(ctx context.Context, _ error) error { return c.evidence.confirmSuspects(ctx) })
}

// HandleCheckpoint follows the write of a checkpoint of slot.
func (c *WriteChecks) HandleCheckpoint(slot uint64) { c.log.observeCheckpoint(slot) }

// checkEachAttempt calls write, and check before each attempt of its store requests. An error of check ends those attempts.
func checkEachAttempt(ctx context.Context, write func(context.Context) error, check func(_ context.Context, lastFailure error) error) error {
	if err := check(ctx, nil); err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(ctx) // The parts of a multipart upload are retried concurrently.
	defer cancel(nil)
	err := write(objstore.WithRetryCondition(ctx, func(failure error) bool {
		if err := check(ctx, failure); err != nil {
			cancel(err)
		}
		return ctx.Err() == nil
	}))
	if err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	return nil
}
