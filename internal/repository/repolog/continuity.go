package repolog

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// A store may lose slots without failing a request. A slot that is then written on a lost one is detached. The
// writer of slot n first proves that n-MaxDetachedSlotCount is not, so at most that many are. A verdict
// therefore counts only if as many slots before it were in the store after its announcement began.
// See journal/bug-lost-slots-under-busy-instance.md.

const (
	// MaxDetachedSlotCount bounds the slots that are written on a lost one.
	MaxDetachedSlotCount = 2
	// maxWriterEvidenceAge is the age of the last slot's evidence from which an instance that may soon write renews it.
	maxWriterEvidenceAge roundTrips = 2
	// minBackToBackDecisionCount is the position.decisionCount from which a combiner writes a slot every round trip.
	minBackToBackDecisionCount = 5
	// attachmentCheckDelay lets the responses to the clients precede the check.
	attachmentCheckDelay = 200 * time.Microsecond
)

// requestEpoch orders the store requests of a Reader: a request has the epoch that was current before it was sent.
type requestEpoch uint64

// slotEvidence records the last request that showed an applied slot in the store. The Reader's mutex guards it.
type slotEvidence struct {
	appliedSlot
	isFromCheckpoint bool
	// epoch is 0 if the slot came from a copy.
	epoch      requestEpoch
	receivedAt time.Time
	// successorEpoch starts when the next slot is applied, and is 0 until then.
	successorEpoch requestEpoch
	// listedETag is empty until a listing shows the slot, and readBackEpoch 0 until startReadBackEpoch.
	listedETag    string
	readBackEpoch requestEpoch
	// pendingRead is the newest read in flight, or nil.
	pendingRead *evidenceRead
}

type evidenceRead struct {
	epoch requestEpoch
	done  chan struct{}
	err   error
}

func (r *evidenceRead) awaitResult(ctx context.Context) error {
	select {
	case <-r.done:
		return r.err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// evidenceWindow holds the evidence of the last applied slots, newest first. A slot that a checkpoint skipped has nil.
type evidenceWindow [1 + MaxDetachedSlotCount]*slotEvidence

func (w *evidenceWindow) addSlot(state *repostate.State, epoch, newEpoch requestEpoch) {
	if w[0] != nil && w[0].slot+1 == state.Slot {
		w[0].successorEpoch = newEpoch
	} else {
		clear(w[:])
	}
	copy(w[1:], w[:])
	w[0] = &slotEvidence{appliedSlot: getAppliedSlot(state), epoch: epoch, receivedAt: time.Now()}
}

func (r *Reader) getEpoch() requestEpoch { return requestEpoch(r.epoch.Load()) }

// startEpoch returns an epoch that no earlier request has.
func (r *Reader) startEpoch() requestEpoch { return requestEpoch(r.epoch.Add(1)) }

// startConfirmation reads each of slots that no request of minEpoch or later shows. The returned function waits for those reads.
func (r *Reader) startConfirmation(minEpoch requestEpoch, slots ...*slotEvidence) (awaitConfirmation func(context.Context) error) {
	return r.startEvidenceReads(slots, func(*slotEvidence) requestEpoch { return minEpoch })
}

func (r *Reader) startEvidenceReads(slots []*slotEvidence, getMinEpoch func(*slotEvidence) requestEpoch) (awaitReads func(context.Context) error) {
	var reads []*evidenceRead
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, evidence := range slots {
		if evidence == nil || r.isConfirmedLocked(evidence, getMinEpoch(evidence)) {
			continue
		}
		if evidence.pendingRead == nil || evidence.pendingRead.epoch < getMinEpoch(evidence) {
			r.startEvidenceReadLocked(evidence)
		}
		reads = append(reads, evidence.pendingRead)
	}
	return func(ctx context.Context) error {
		for _, read := range reads {
			if err := read.awaitResult(ctx); err != nil {
				return err
			}
		}
		return nil
	}
}

// isConfirmedLocked reports whether a read or the last listing has shown the slot of evidence in minEpoch or later.
func (r *Reader) isConfirmedLocked(evidence *slotEvidence, minEpoch requestEpoch) bool {
	if listed := r.listedSlots.Load(); listed != nil && evidence.epoch < minEpoch && listed.epoch >= minEpoch {
		if frame := r.frames.getFrame(evidence.slot); repostate.HasStamp(frame, evidence.slot, evidence.stamp) && listed.slots[evidence.slot].HasContent(frame) {
			evidence.epoch = listed.epoch
		}
	}
	return evidence.epoch >= minEpoch || !r.mayLoseSlots()
}

// mayLoseSlots reports whether the store's profile allows that an applied slot disappears or changes.
func (r *Reader) mayLoseSlots() bool {
	profile := r.store.GetProfile()
	return profile.MayLoseWrites || profile.MayOverwrite
}

// listedSlots holds the slots that a listing of epoch has shown.
type listedSlots struct {
	epoch requestEpoch
	slots map[uint64]objstore.ObjectInfo
}

func (r *Reader) startEvidenceReadLocked(evidence *slotEvidence) {
	read := &evidenceRead{epoch: r.getEpoch(), done: make(chan struct{})}
	evidence.pendingRead = read
	r.client.startTask(func(ctx context.Context) {
		defer close(read.done)
		read.err = r.confirmEvidence(ctx, evidence)
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if evidence.pendingRead == read {
			evidence.pendingRead = nil
		}
		if read.err == nil {
			evidence.epoch, evidence.receivedAt = max(evidence.epoch, read.epoch), time.Now()
		}
	})
}

// confirmEvidence is confirmSlot, but accepts a damaged slot that a stored checkpoint covers, and
// an absent one that it knows only from such a checkpoint: the log continues after that.
func (r *Reader) confirmEvidence(ctx context.Context, evidence *slotEvidence) error {
	var frame []byte
	if r.isAfterCheckpoint(evidence.slot) {
		frame = r.getUnverifiedFrame(evidence.slot)
	}
	prefix, err := r.tryReadSlotPrefix(ctx, evidence.slot, max(repostate.RecordPrefixSize, len(frame)+1)) // The extra byte detects appended data.
	isStored := repostate.HasStamp(prefix, evidence.slot, evidence.stamp)
	if isStored && frame != nil {
		r.recordComparison(ctx, evidence.slot, bytes.Equal(prefix, frame), nil)
	}
	if err == nil && !isStored {
		isStored, err = r.hasStoredStamp(ctx, evidence.appliedSlot)
	}
	switch isAbsent, isDamaged := errors.Is(err, objstore.ErrNotFound), errors.Is(err, repostate.ErrDamaged); {
	case evidence.isFromCheckpoint && (isAbsent || isDamaged):
		var checkpointSlot uint64
		checkpointSlot, err = r.findLastCheckpointSlot(ctx)
		isStored = checkpointSlot >= evidence.slot
	case isDamaged:
		isStored, err = r.isCoveredByCheckpoint(ctx, evidence.slot)
	case isAbsent:
		err = nil
	}
	if err != nil || isStored {
		return err
	}
	return r.confirmSlot(ctx, evidence.appliedSlot)
}

// startEarlyConfirmation is startConfirmation for the slots before the next one, which probably decides an upload that begins now.
// While a combiner is active it reads nothing, because the verdict is then in a later slot.
func (r *Reader) startEarlyConfirmation(minEpoch requestEpoch) (awaitConfirmation func(context.Context) error) {
	current, _ := r.watchPosition()
	if r.hasActiveCombiner(current) {
		return r.startConfirmation(minEpoch)
	}
	r.startAttachmentCheck(current.evidence[MaxDetachedSlotCount])
	return r.startConfirmation(minEpoch, current.evidence[:MaxDetachedSlotCount-min(MaxDetachedSlotCount, current.head-current.state.Slot)]...)
}

// confirmPredecessors starts the confirmation of the applied slots that may precede the verdict on an upload of storedAt.
func (r *Reader) confirmPredecessors(current position, minEpoch requestEpoch, storedAt time.Time) {
	// So many slots probably lie between the applied one and the verdict.
	interveningCount := max(1, current.head-current.state.Slot) - 1
	if r.hasActiveCombiner(current) && current.decisionCount >= minBackToBackDecisionCount {
		slotPeriod := max(current.slotInterval, r.client.toDuration(1))
		interveningCount = max(interveningCount, uint64(max(0, storedAt.Sub(current.writtenAt))/slotPeriod))
	}
	r.startConfirmation(minEpoch, current.evidence[:MaxDetachedSlotCount-min(MaxDetachedSlotCount, interveningCount)]...)
}

func (r *Reader) hasActiveCombiner(current position) bool {
	return current.state.Combining && time.Since(current.writtenAt) < current.slotInterval+r.client.toDuration(recentAge)
}

// getMaxReaderEvidenceAge bounds how long probes alone sync a Reader: an absent next slot does not show that the last one exists.
func (r *Reader) getMaxReaderEvidenceAge(current position) roundTrips {
	if current.isPaced() { // The log's rate has little room for more reads.
		return r.client.toRoundTrips(MaxBoundedAge)
	}
	return maxProbeAge
}

// renewEvidence confirms the last applied slot, and that it is not detached, in the background if its evidence is older than maxAge.
func (r *Reader) renewEvidence(maxAge roundTrips) {
	r.mutex.Lock()
	evidence := r.position.evidence
	isOutdated := r.mayLoseSlots() && evidence[0] != nil && evidence[0].pendingRead == nil && r.client.getAge(evidence[0].receivedAt) > maxAge
	if isOutdated {
		r.startEvidenceReadLocked(evidence[0])
	}
	r.mutex.Unlock()
	if isOutdated {
		r.startAttachmentCheck(evidence[1:]...)
	}
}

// startAttachmentCheck confirms each of predecessors by a request that follows its successor. That refills a gap, or fails the Reader.
func (r *Reader) startAttachmentCheck(predecessors ...*slotEvidence) (awaitConfirmation func(context.Context) error) {
	return r.startEvidenceReads(predecessors, func(evidence *slotEvidence) requestEpoch { return evidence.successorEpoch })
}

// scheduleAttachmentCheck is startAttachmentCheck for a slot that was just written, and that may be the last for a long time.
func (r *Reader) scheduleAttachmentCheck(predecessor *slotEvidence) {
	r.client.startTask(func(ctx context.Context) {
		if ctxtime.Sleep(ctx, attachmentCheckDelay) {
			r.startAttachmentCheck(predecessor)
		}
	})
}

// limitDetachedSlots enforces MaxDetachedSlotCount before the next slot is written, and starts the check for the one after it.
func (r *Reader) limitDetachedSlots(ctx context.Context) error {
	current, _ := r.watchPosition()
	if current.state.Slot == 0 && r.completedRoundNumber.Load() == 0 { // Otherwise the write could replace a lost first slot.
		return r.readNewerSlots(ctx)
	}
	r.startAttachmentCheck(current.evidence[1:]...)
	return r.startAttachmentCheck(current.evidence[MaxDetachedSlotCount])(ctx)
}

// syncDuringAttachmentCheck reads newer slots if limitDetachedSlots would wait, and starts the check for the position after
// them. Otherwise each write would follow its last read by a round trip, and so lose every race against a busy instance.
func (r *Reader) syncDuringAttachmentCheck(ctx context.Context) error {
	var isConfirmed bool
	r.withPosition(func(current position) {
		evidence := current.evidence[MaxDetachedSlotCount]
		isConfirmed = evidence == nil || r.isConfirmedLocked(evidence, evidence.successorEpoch)
	})
	if isConfirmed {
		return nil
	}
	r.prepareWrite()
	defer r.prepareWrite()
	return r.readNewerSlots(ctx)
}

// prepareWrite starts the reads that may otherwise delay a write, or that may show it to be detached.
func (r *Reader) prepareWrite() {
	current, _ := r.watchPosition()
	r.startAttachmentCheck(current.evidence[1:]...)
	r.renewEvidence(maxWriterEvidenceAge)
}

// findEvidence returns the evidence of the slot of state, or nil unless that is the last applied one.
func (p *position) findEvidence(state *repostate.State) *slotEvidence {
	if p.state.Slot != state.Slot {
		return nil
	}
	return p.evidence[0]
}

// checkNextRecord fails the Reader if the record after its state was written on another history.
func (r *Reader) checkNextRecord(ctx context.Context) error {
	r.mutex.Lock()
	state := r.position.state
	next := r.unapplied[state.Slot+1].record
	r.mutex.Unlock()
	if next == nil || next.FollowsState(state) {
		return nil
	}
	switch isSkipped, err := r.skipToReset(ctx, state.Slot); {
	case err != nil:
		return err
	case isSkipped:
		return r.applyBlockedRecords(ctx)
	case next.IsPlaceholder:
		return r.wrapSlotError(next.Slot, ErrPlaceholder)
	}
	if err := r.confirmSlot(ctx, getAppliedSlot(state)); err != nil {
		return err
	}
	if isContinued, err := r.IsContinuedByEarlierRelease(ctx, next.Slot); err != nil {
		return err
	} else if isContinued {
		unchecked := *next
		unchecked.PredecessorHash = repostate.SlotHash{}
		r.publishRecord(&unchecked, 0)
		return r.applyBlockedRecords(ctx)
	}
	err := fmt.Errorf("log of %s is %w, slot %d follows a lost slot %d and not the stored one (run 'packlog repair'; see docs/maintenance.md)", r.name, repostate.ErrDamaged, next.Slot, state.Slot)
	r.guard.setError(err)
	r.expirePosition()
	return err
}

// IsContinuedByEarlierRelease reports whether a release that compares no digests has written, and so acknowledged, a slot after detachedSlot.
func (r *Reader) IsContinuedByEarlierRelease(ctx context.Context, detachedSlot uint64) (bool, error) {
	for slot := detachedSlot + 1; slot <= detachedSlot+MaxDetachedSlotCount; slot++ {
		switch record, err := r.ReadRecord(ctx, slot); {
		case errors.Is(err, objstore.ErrNotFound):
			return false, nil
		case err != nil || record.LegacyVersion != 0 && record.PredecessorHash.IsZero() && record.WriterID != 0: // A slot that repair rebuilt has neither.
			return err == nil, err
		}
	}
	return false, nil
}

// confirmAttachment returns nil only if no applied slot is detached.
func (r *Reader) confirmAttachment(ctx context.Context) error {
	current, _ := r.watchPosition()
	return r.startAttachmentCheck(current.evidence[1:]...)(ctx)
}

// confirmKnownSlot confirms the slot of state if listing ends before it, or shows another ETag for it than the first listing that showed it.
// It checks in the background each predecessor whose content listing does not show.
func (r *Reader) confirmKnownSlot(ctx context.Context, state *repostate.State, listing logListing) error {
	etag, hasOtherETag := listing.slots[state.Slot].ETag, false
	r.withPosition(func(current position) {
		if evidence := current.findEvidence(state); evidence != nil && etag != "" {
			evidence.listedETag, evidence.receivedAt = cmp.Or(evidence.listedETag, etag), time.Now()
			hasOtherETag = evidence.listedETag != etag
		}
	})
	if listing.head < state.Slot || hasOtherETag {
		return r.confirmSlot(ctx, getAppliedSlot(state))
	}
	if listing.head > state.Slot+MaxDetachedSlotCount { // The writers of the later slots have checked them.
		return nil
	}
	current, _ := r.watchPosition()
	for _, predecessor := range current.evidence[1:] {
		if predecessor != nil && predecessor.slot < state.Slot && !predecessor.isFromCheckpoint && !listing.slots[predecessor.slot].HasContent(r.frames.getFrame(predecessor.slot)) {
			r.startAttachmentCheck(predecessor)
		}
	}
	return nil
}
