package logguard

import (
	"context"
	"sync"
	"time"

	"github.com/veltrane/packlog/internal/repository/logruntime"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// A store may lose slots without failing a request. A slot that is then written on a lost one is detached. The
// writer of slot n first proves that n-MaxDetachedSlotCount is not, so at most that many are. A verdict
// therefore counts only if as many slots before it were in the store after its upload began.
// See journal/bugs/lost-slots-under-busy-instance.md.

// MaxDetachedSlotCount bounds the slots that are written on a lost one.
const MaxDetachedSlotCount = 2

// slotEvidence records the last request that showed an applied slot in the store. The evidenceTracker's mutex guards it.
type slotEvidence struct {
	appliedSlot
	isFromCheckpoint bool
	// keepsRefs means that the slot has accepted no operation.
	keepsRefs bool
	// superseded is closed once a later slot is applied. It is nil for a slot that is not applied.
	superseded chan struct{}
	// epoch is 0 if the slot came from a copy.
	epoch                 Epoch
	appliedAt, receivedAt time.Time
	// successorEpoch starts when the next slot is applied, suspectEpoch when the slot becomes suspect, and readBackEpoch once the racing writes have ended.
	successorEpoch, suspectEpoch, readBackEpoch Epoch
	// listedETag is empty until a listing shows the slot.
	listedETag string
	// pendingRead is the newest read in flight, or nil.
	pendingRead *evidenceRead
}

type evidenceRead struct {
	epoch Epoch
	// done is closed at the first result, under the evidenceTracker's mutex.
	done   chan struct{}
	isDone bool
	err    error
}

// evidenceWindow holds the evidence of the last applied slots, newest first. A slot before a checkpoint or a Reset has nil.
type evidenceWindow [1 + MaxDetachedSlotCount]*slotEvidence

// evidenceTracker knows which request has last shown each of the newest applied slots, and reads a slot again if that is too old.
type evidenceTracker struct {
	log      *guardedLog
	verifier *slotVerifier

	mutex    sync.Mutex
	window   evidenceWindow
	suspects suspectSet
}

// addSlot forgets the earlier slots if added is a Reset, which does not rely on them.
func (t *evidenceTracker) addSlot(added *slotEvidence, isReset bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if added.superseded = make(chan struct{}); t.window[0] != nil {
		close(t.window[0].superseded)
	}
	if newEpoch, last := t.log.startEpoch(), t.window[0]; last != nil && last.slot+1 == added.slot && !isReset {
		last.successorEpoch = newEpoch
	} else {
		clear(t.window[:])
	}
	copy(t.window[1:], t.window[:])
	t.window[0] = added
}

func (t *evidenceTracker) getWindow() evidenceWindow {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.window
}

// findLastSlotShownBefore returns the last applied slot if only requests before epoch have shown it, and otherwise nil.
// That includes the slot of a checkpoint or of the tail, which may be of a lost history.
func (t *evidenceTracker) findLastSlotShownBefore(epoch Epoch) *slotEvidence {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if last := t.window[0]; last != nil && last.epoch < epoch && (last.epoch > 0 || t.log.mayLoseSlots()) {
		return last
	}
	return nil
}

// startConfirmation reads each of slots that no request of minEpoch or later shows. The returned function waits for those reads.
func (t *evidenceTracker) startConfirmation(minEpoch Epoch, slots ...*slotEvidence) (awaitReads func(context.Context) error) {
	if !t.log.mayLoseSlots() {
		slots = nil
	}
	return t.startReads(slots, func(*slotEvidence) Epoch { return minEpoch }).awaitAll
}

// startAttachmentCheck confirms each of predecessors by a request that follows its successor. That refills a gap, or fails the log.
func (t *evidenceTracker) startAttachmentCheck(predecessors ...*slotEvidence) evidenceReads {
	if !t.log.mayLoseSlots() {
		return nil
	}
	return t.startReads(predecessors, func(evidence *slotEvidence) Epoch { return evidence.successorEpoch })
}

// startWindowCheck is startAttachmentCheck for all predecessors of the last slot. Its reads succeed only if no applied slot is detached.
func (t *evidenceTracker) startWindowCheck() evidenceReads {
	window := t.getWindow()
	return t.startAttachmentCheck(window[1:]...)
}

// renewEvidence confirms the last applied slot, and that it is not detached, in the background if its evidence is older than maxAge.
func (t *evidenceTracker) renewEvidence(maxAge logruntime.RoundTrips) {
	t.mutex.Lock()
	last := t.window[0]
	isOutdated := t.log.mayLoseSlots() && last != nil && last.pendingRead == nil && t.log.runtime.GetAge(last.receivedAt) > maxAge
	if isOutdated {
		t.startReadLocked(last)
	}
	t.mutex.Unlock()
	if isOutdated {
		t.startWindowCheck()
	}
}

// startReads returns a read in flight for each of slots, unless that is nil or a request of its minimum epoch has shown it.
func (t *evidenceTracker) startReads(slots []*slotEvidence, getMinEpoch func(*slotEvidence) Epoch) (reads evidenceReads) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, evidence := range slots {
		if evidence == nil || t.isConfirmedLocked(evidence, getMinEpoch(evidence)) {
			continue
		}
		if evidence.pendingRead == nil || evidence.pendingRead.epoch < getMinEpoch(evidence) {
			t.startReadLocked(evidence)
		}
		reads = append(reads, evidence.pendingRead)
	}
	return reads
}

// isConfirmedLocked reports whether a read or the last listing has shown the slot of evidence in minEpoch or later.
func (t *evidenceTracker) isConfirmedLocked(evidence *slotEvidence, minEpoch Epoch) bool {
	if listed := t.log.listedSlots.Load(); listed != nil && evidence.epoch < minEpoch && listed.epoch >= minEpoch {
		if frame := t.log.store.Frames.GetFrame(evidence.slot); repostate.HasStamp(frame, evidence.slot, evidence.stamp) && listed.slots[evidence.slot].HasContent(frame) {
			evidence.epoch = listed.epoch
		}
	}
	return evidence.epoch >= minEpoch
}

func (t *evidenceTracker) startReadLocked(evidence *slotEvidence) {
	read := &evidenceRead{epoch: t.log.getEpoch(), done: make(chan struct{})}
	evidence.pendingRead = read
	t.sendRead(evidence, read)
}

// sendRead starts one request for read. The first of them to end sets its result.
func (t *evidenceTracker) sendRead(evidence *slotEvidence, read *evidenceRead) {
	t.log.runtime.StartTask(func(ctx context.Context) {
		err := t.verifier.verifySlot(ctx, evidence.appliedSlot, evidence.isFromCheckpoint)
		t.mutex.Lock()
		defer t.mutex.Unlock()
		if read.isDone {
			return
		}
		if evidence.pendingRead == read {
			evidence.pendingRead = nil
		}
		if err == nil {
			evidence.epoch, evidence.receivedAt = max(evidence.epoch, read.epoch), time.Now()
		}
		read.isDone, read.err = true, err
		close(read.done)
	})
}

// duplicateRead sends copyCount more requests for the read of evidence that is in flight, if there is one.
func (t *evidenceTracker) duplicateRead(evidence *slotEvidence, copyCount int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if evidence == nil || evidence.pendingRead == nil {
		return
	}
	for range copyCount {
		t.sendRead(evidence, evidence.pendingRead)
	}
}

type evidenceReads []*evidenceRead

// awaitAll returns the first error of reads.
func (reads evidenceReads) awaitAll(ctx context.Context) error {
	for _, read := range reads {
		select {
		case <-read.done:
			if read.err != nil {
				return read.err
			}
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}
