package logguard

import (
	"cmp"
	"context"
	"errors"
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
}

// NewWriteChecks returns the checks for the writes that follow the slots of reader.
func (g *Guard) NewWriteChecks(reader SlotReader) *WriteChecks {
	return &WriteChecks{log: g.log, evidence: g.evidence, absence: &absenceProver{log: g.log, reader: reader}}
}

// PrepareSlot starts the reads that may otherwise delay a write of slot, or that may show it to be detached.
func (c *WriteChecks) PrepareSlot(slot uint64) {
	c.renewEvidence()
	c.absence.renewProof(slot)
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

// GuardCreate calls create, which creates slot, unless it finds that slot or a later one: it then returns objstore.ErrExists.
// lastContactAt is when the store last answered a request on the log. The result is the epoch of the write.
func (c *WriteChecks) GuardCreate(ctx context.Context, slot uint64, lastContactAt time.Time, create func(context.Context) error) (Epoch, error) {
	predecessor := c.evidence.getWindow()[0]
	c.evidence.suspectAfterGap(predecessor, lastContactAt)
	sentAt, epoch := time.Now(), c.log.getEpoch()
	err := c.writeOnConfirmedSlots(ctx, func(ctx context.Context) error {
		if err := c.absence.checkAbsence(ctx, slot); err != nil {
			return err
		}
		sentAt = time.Now()
		return create(ctx)
	}, func(ctx context.Context) error {
		if listing, err := c.log.listLog(ctx); err != nil || listing.Head > slot { // The write could only fill a gap.
			return cmp.Or(err, objstore.ErrExists)
		}
		return c.absence.checkAbsence(ctx, slot)
	})
	c.evidence.suspectAfterGap(predecessor, sentAt)
	return epoch, err
}

// HandleSlotWon follows the application of a created slot, which may be the last for a long time. It checks that the slot is not detached.
func (c *WriteChecks) HandleSlotWon() {
	predecessor := c.evidence.getWindow()[1]
	c.log.runtime.StartTask(func(ctx context.Context) {
		if ctxtime.Sleep(ctx, attachmentCheckDelay) {
			c.evidence.startAttachmentCheck(predecessor)
		}
	})
}

// ListConfirmedLog precedes a checkpoint of lastSlot, which would hide a lost slot before it. It returns the top of the log.
func (c *WriteChecks) ListConfirmedLog(ctx context.Context, lastSlot uint64) (logstore.Listing, error) {
	listing, err := c.log.listLog(ctx)
	if err != nil {
		return listing, err
	}
	return listing, c.evidence.verifier.confirmListedSlots(ctx, listing, lastSlot)
}

// PutDerivedObject stores data, unless it may derive from a slot that the store has lost.
func (c *WriteChecks) PutDerivedObject(ctx context.Context, key string, data []byte) error {
	if err := c.evidence.startWindowCheck().awaitAll(ctx); err != nil {
		return err
	}
	return c.writeOnConfirmedSlots(ctx, func(ctx context.Context) error { return c.log.store.Bucket.Put(ctx, key, objstore.NewBody(data)) }, nil)
}

// HandleCheckpoint follows the write of a checkpoint of slot.
func (c *WriteChecks) HandleCheckpoint(slot uint64) { c.log.observeCheckpoint(slot) }

// writeOnConfirmedSlots calls write, which stores an object that follows from the applied slots, and returns its
// error. Before each attempt it confirms the suspect slots: the object would turn their loss into a gap, or hide it.
// An error of checkRetry, which may be nil, ends the attempts after an interruption.
func (c *WriteChecks) writeOnConfirmedSlots(ctx context.Context, write, checkRetry func(context.Context) error) error {
	if err := c.evidence.confirmSuspects(ctx); err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(ctx) // The parts of a multipart upload are retried concurrently.
	defer cancel(nil)
	err := write(objstore.WithRetryCondition(ctx, func(failure error) bool {
		err := c.evidence.confirmSuspects(ctx)
		if err == nil && checkRetry != nil && !errors.Is(failure, objstore.ErrThrottled) {
			err = checkRetry(ctx)
		}
		if err != nil {
			cancel(err)
		}
		return ctx.Err() == nil
	}))
	if err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	return nil
}
