package logguard

import (
	"cmp"
	"context"
	"time"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/logruntime"
	"github.com/veltrane/packlog/internal/repository/logstore"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// ReadChecks holds the points at which a reader of the log calls its Guard.
type ReadChecks struct {
	log      *guardedLog
	evidence *evidenceTracker
	damage   *damageTracker
}

// wrapBucket returns a store that sends no request and passes no reply once the log has failed.
func (c *ReadChecks) wrapBucket(bucket objstore.Store) objstore.Store {
	return objstore.Intercept(bucket, func(ctx context.Context, _ objstore.Request, send objstore.Sender) (objstore.Response, error) {
		if err := c.log.getError(); err != nil {
			return objstore.Response{}, err
		}
		response, err := send(ctx)
		c.evidence.suspectAfterInterruption() // The reply may be a slot of another history.
		return response, cmp.Or(c.log.getError(), err)
	})
}

// FailLog makes every later request of the log return err, and returns err.
func (c *ReadChecks) FailLog(err error) error {
	c.log.failure.Store(&err)
	return err
}

// HasFailed reports whether every request of the log fails.
func (c *ReadChecks) HasFailed() bool { return c.log.getError() != nil }

// IsStoreAvailable reports whether the store has listed some log since its last failure.
func (c *ReadChecks) IsStoreAvailable() bool {
	listedCount := c.log.interruptions.listedCount.Load()
	return listedCount != nil && *listedCount == c.log.interruptions.failureCount.Load()
}

// ReplaceState takes an equal of the last applied state, so that the memory of that one is freed.
func (c *ReadChecks) ReplaceState(state *repostate.State) { c.log.state.Store(state) }

// HandleState takes each applied state, in order. epoch is that of the request that showed its slot, or 0.
func (c *ReadChecks) HandleState(state *repostate.State, epoch Epoch, isFromCheckpoint bool) {
	previous := c.log.state.Swap(state)
	if logstore.IsCheckpointDue(state) {
		c.log.expectedCheckpointSlot.Store(state.Slot)
	}
	if !isFromCheckpoint {
		c.damage.addSlot(state.Slot)
	}
	added := &slotEvidence{appliedSlot: getAppliedSlot(state), isFromCheckpoint: isFromCheckpoint, epoch: epoch, appliedAt: time.Now(), receivedAt: time.Now()}
	isReset := state.LastReset.Slot == state.Slot
	added.keepsRefs = !isFromCheckpoint && !isReset && state.Sequence == previous.Sequence
	// The writer of a checkpoint has waited for the racing writes. A Reset is applied like a checkpoint, although nobody has read it back.
	if isFromCheckpoint && !isReset {
		added.readBackEpoch = c.log.startEpoch()
	}
	c.evidence.addSlot(added, isReset)
}

// HandleHead takes a slot that no later one followed at freshAt.
func (c *ReadChecks) HandleHead(head uint64, freshAt time.Time) {
	c.evidence.mutex.Lock()
	defer c.evidence.mutex.Unlock()
	if restart := &c.evidence.suspects.lastRestart; restart.firstAbsentSlot == 0 && !freshAt.Before(restart.recordedAt) {
		restart.firstAbsentSlot = head + 1
	}
}

// StartRequest precedes a request whose reply is applied, and endRequest follows it: it may have been retried across an outage.
func (c *ReadChecks) StartRequest() (_ Epoch, endRequest func()) {
	last, sentAt := c.evidence.getWindow()[0], time.Now()
	return c.log.getEpoch(), func() { c.evidence.suspectAfterGap(last, sentAt) }
}

// RenewEvidence precedes probes, because an absent next slot does not show that the last one exists. It reads that one after maxAge.
func (c *ReadChecks) RenewEvidence(maxAge logruntime.RoundTrips) { c.evidence.renewEvidence(maxAge) }

// StartLastSlotCheck reads the last applied slot again. The returned function waits for that read.
func (c *ReadChecks) StartLastSlotCheck() (awaitRead func(context.Context) error) {
	return c.evidence.startConfirmation(c.log.startEpoch(), c.evidence.getWindow()[0])
}

// DeferLastSlotCheck is StartLastSlotCheck, but only awaitRead sends the read, and it shares any that was sent after this call.
func (c *ReadChecks) DeferLastSlotCheck() (awaitRead func(context.Context) error) {
	epoch, last := c.log.startEpoch(), c.evidence.getWindow()[0]
	return func(ctx context.Context) error { return c.evidence.startConfirmation(epoch, last)(ctx) }
}

// ConfirmSuspects precedes the use of a synced state. It reads a slot only after a failed request or a long gap between replies.
func (c *ReadChecks) ConfirmSuspects(ctx context.Context) error {
	return c.evidence.confirmSuspects(ctx)
}

// ConfirmState reads the slot of state again, which the next record does not follow.
func (c *ReadChecks) ConfirmState(ctx context.Context, state *repostate.State) error {
	return c.evidence.verifier.confirmSlot(ctx, getAppliedSlot(state))
}

// ConfirmRecord reads the slot of record again, whose verdicts count although it is not applied.
func (c *ReadChecks) ConfirmRecord(ctx context.Context, record *repostate.SlotRecord) error {
	return c.evidence.verifier.confirmSlot(ctx, appliedSlot{slot: record.Slot, stamp: record.Stamp})
}

// CheckHeadNotLost fails the log if it ends at appliedSlot, and so before head. The known head never falls, so only a new reader accepts the shorter log.
func (c *ReadChecks) CheckHeadNotLost(ctx context.Context, appliedSlot, head uint64) error {
	if listing, err := c.log.listLog(ctx); err == nil && listing.Head == appliedSlot && listing.Head < head {
		return c.log.reportLostSlot(ctx, head)
	}
	return nil
}

// ListLog reads the top of the log, whose ETags then count as evidence.
func (c *ReadChecks) ListLog(ctx context.Context) (logstore.Listing, error) {
	return c.log.listLog(ctx)
}

// ListingCheck confirms the last applied slot for one sync by a listing.
type ListingCheck struct {
	evidence *evidenceTracker
	// known is nil for a cold reader.
	known     *slotEvidence
	epoch     Epoch
	startedAt time.Time
}

// StartListingCheck precedes the listing of a reader that last synced at freshAt. It starts to read the suspect slots, unless the caller expectsProof by the tail.
func (c *ReadChecks) StartListingCheck(freshAt time.Time, expectsProof bool) ListingCheck {
	known := c.evidence.getWindow()[0]
	c.evidence.suspectAfterGap(known, freshAt)
	epoch := c.log.startEpoch()
	if !expectsProof {
		c.evidence.startSuspectCheck()
	}
	return ListingCheck{evidence: c.evidence, known: known, epoch: epoch, startedAt: time.Now()}
}

// ConfirmListing returns nil only if listing continues the applied slots. provenSlot is one that the hash chain of a listed slot covers, or 0.
func (c ListingCheck) ConfirmListing(ctx context.Context, listing logstore.Listing, provenSlot uint64) error {
	t, known := c.evidence, c.known
	t.clearSuspect(provenSlot, c.epoch)
	if err := t.confirmSuspects(ctx); err != nil || known == nil {
		return err
	}
	if listing.Head < known.slot {
		return t.verifier.confirmSlot(ctx, known.appliedSlot)
	}
	if !t.observeETag(known, listing.Slots[known.slot].ETag) { // The checkpoint from which known came may have been replaced too.
		return t.verifier.verifySlot(ctx, known.appliedSlot, false)
	}
	if listing.Head > known.slot+MaxDetachedSlotCount { // The writers of the later slots have checked them.
		return nil
	}
	for _, evidence := range t.getWindow() {
		if evidence != nil && evidence.slot < known.slot && !evidence.isFromCheckpoint && !listing.Slots[evidence.slot].HasContent(t.log.store.Frames.GetFrame(evidence.slot)) {
			t.startAttachmentCheck(evidence)
		}
	}
	return nil
}

// maxSharedSyncAge is about the time in which other instances can replace a lost slot and store a checkpoint.
const maxSharedSyncAge logruntime.RoundTrips = 4

// StartSkipCheck precedes a skip by a checkpoint, which names no predecessor and so may be of another history.
// It reads the last applied slot. The returned function waits for the read.
func (c *ReadChecks) StartSkipCheck() (awaitRead func(context.Context) error) {
	return c.evidence.startSkipCheck(c.evidence.getWindow()[0], c.log.startEpoch())
}

// StartSkipCheck is that of ReadChecks, but accepts any request of a sync that has not stalled.
func (c ListingCheck) StartSkipCheck() (awaitRead func(context.Context) error) {
	t := c.evidence
	if t.log.runtime.GetAge(c.startedAt) > maxSharedSyncAge {
		return t.startSkipCheck(t.getWindow()[0], t.log.startEpoch())
	}
	return t.startSkipCheck(c.known, c.epoch)
}

// startSkipCheck confirms known and the last applied slot by a request of minEpoch or later, and then any slot that a delayed reply has added.
func (t *evidenceTracker) startSkipCheck(known *slotEvidence, minEpoch Epoch) (awaitRead func(context.Context) error) {
	getMinEpoch := func(*slotEvidence) Epoch { return minEpoch }
	reads := t.startReads([]*slotEvidence{known, t.findLastSlotShownBefore(minEpoch)}, getMinEpoch)
	return func(ctx context.Context) error {
		if err := reads.awaitAll(ctx); err != nil {
			return err
		}
		return t.startReads([]*slotEvidence{t.findLastSlotShownBefore(minEpoch)}, getMinEpoch).awaitAll(ctx)
	}
}

// observeETag reports whether etag is empty, or equals the first one that was listed for the slot of evidence.
func (t *evidenceTracker) observeETag(evidence *slotEvidence, etag string) (isUnchanged bool) {
	if etag == "" {
		return true
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	evidence.listedETag, evidence.receivedAt = cmp.Or(evidence.listedETag, etag), time.Now()
	return evidence.listedETag == etag
}
