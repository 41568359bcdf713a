package repolog

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

const (
	// A combiner writes tails from minTailDecisionCount decisions within about tailRatePeriod. At a
	// lower rate the writes would cost more than the reads that they save.
	minTailDecisionCount            = 5
	tailRatePeriod       roundTrips = 4
	// The first slots of a burst are small, and most of their readers are cold. So for its
	// first onsetSlotCount slots after onsetPause, a combiner needs only minOnsetDecisionCount.
	minOnsetDecisionCount = 1.5
	onsetSlotCount        = 4
	onsetPause            = 10 * time.Second
	// A write that takes tailWriteTimeout ends the writes for tailFailurePause: some stores allow one write of a key per second.
	tailWriteTimeout roundTrips = 16
	tailFailurePause            = 10 * time.Second
	maxTailWrites               = 3
)

// tailWriter stores the tail beside the slots that this process proposes. It is safe for concurrent use.
type tailWriter struct {
	reader *Reader

	mutex sync.Mutex
	// proposal is the last proposed record, and proposalFrame its encoding.
	proposal      *repostate.Record
	proposalFrame []byte
	// proposalCount counts the proposals since the last onsetPause.
	proposalCount int
	proposedAt    time.Time
	writeCount    int
	failedAt      time.Time
}

// countDecisions returns the decisionCount after record, which follows the state of current.
func (r *Reader) countDecisions(current position, record *repostate.Record) float64 {
	elapsed := r.client.toRoundTrips(max(record.Time.ToTime().Sub(current.state.Time.ToTime()), 0))
	return current.decisionCount*math.Exp(-float64(elapsed/tailRatePeriod)) + float64(len(record.Decisions))
}

// expectsTail reports whether the writer of the last applied slot has stored a tail beside it.
func (p *position) expectsTail() bool {
	return p.state.Combining && p.decisionCount >= minTailDecisionCount
}

// publishProposal starts to store a tail that ends with record, whose encoding is frame, if the log is busy.
func (w *tailWriter) publishProposal(record *repostate.Record, frame []byte) {
	if len(frame) > maxTailSize {
		return
	}
	current, _ := w.reader.watchPosition()
	decisionCount := w.reader.countDecisions(current, record)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.proposal, w.proposalFrame = record, frame
	if time.Since(w.proposedAt) > onsetPause {
		w.proposalCount = 0
	}
	w.proposalCount, w.proposedAt = w.proposalCount+1, time.Now()
	isBusy := decisionCount >= minTailDecisionCount || decisionCount >= minOnsetDecisionCount && w.proposalCount <= onsetSlotCount
	// Any other proposer probably loses, and would overwrite the winner's tail.
	wrotePreviousSlot := current.state.WriterID == record.WriterID
	if record.Combining && isBusy && wrotePreviousSlot && w.writeCount < maxTailWrites && time.Since(w.failedAt) > tailFailurePause {
		w.writeCount++
		tail := logTail{lastSlot: record.Slot, frames: append([][]byte{frame}, w.reader.frames.listFramesBefore(record.Slot)...)}
		w.reader.client.startTask(func(ctx context.Context) { w.writeTail(ctx, tail) })
	}
}

func (w *tailWriter) writeTail(ctx context.Context, tail logTail) {
	r := w.reader
	ctx, cancel := context.WithTimeout(ctx, r.client.toDuration(tailWriteTimeout))
	defer cancel()
	err := r.confirmSuspectSlots(ctx)
	if err == nil {
		err = r.store.Put(ctx, keys.GetTailKey(r.name), objstore.NewBody(tail.encode(r.name)))
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.writeCount--
	if err != nil {
		w.failedAt = time.Now()
	}
}

// handleRecord caches the frame of an applied record that this process has written and not read.
func (w *tailWriter) handleRecord(record *repostate.Record) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if record == w.proposal {
		w.reader.frames.addFrame(record.Slot, w.proposalFrame)
	}
	if w.proposal != nil && record.Slot >= w.proposal.Slot {
		w.proposal, w.proposalFrame = nil, nil
	}
}
