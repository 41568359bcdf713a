package repolog

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

const (
	// A slot has a tail if several instances wrote the log within sharingPeriod. Otherwise few readers
	// are behind, and the write would cost more than the reads that it saves.
	sharingPeriod = time.Minute
	// After a pause of minOnsetPause, a burst may begin, in which many instances propose the same slot.
	minOnsetPause roundTrips = 48
	// From minContestedDecisionCount uploads on, several of their authors probably propose them too.
	minContestedDecisionCount = 4
	// deferredTailDelay lets the responses to the clients precede a tail that is stored after its slot.
	deferredTailDelay = 200 * time.Microsecond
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
	// isDeferred means that the tail of proposal is stored once that has won its slot.
	isDeferred bool
	writeCount int
	failedAt   time.Time
}

// isSharedLog reports whether record and the stamp of the slot before it show that pushes reach several instances.
func isSharedLog(previous repostate.Stamp, record *repostate.Record) bool {
	hasPush := slices.ContainsFunc(record.Decisions, func(decision repostate.Decision) bool { return decision.Operation.Push != nil })
	return record.Combining || hasPush && record.WriterID != previous.WriterID && record.Time.ToTime().Sub(previous.Time.ToTime()) < sharingPeriod
}

// expectsTail reports whether a slot that followed the last sync at once would have a tail.
func (p *position) expectsTail() bool {
	quietTime := p.freshAt.Sub(p.writtenAt)
	return p.state.Combining && quietTime < sharingPeriod || p.state.Time.ToTime().Add(max(quietTime, 0)).Sub(p.sharedAt) < sharingPeriod
}

// publishProposal takes a record that is about to be written, and its encoding. If the log is shared, it starts to store the
// tail, which then takes effect together with the slot. A proposal that may be one of many waits until it has won.
func (w *tailWriter) publishProposal(record *repostate.Record, frame []byte) {
	if len(frame) > maxTailSize {
		return
	}
	r := w.reader
	current, _ := r.watchPosition()
	previous, pause := current.state.Stamp, record.Time.ToTime().Sub(current.state.Time.ToTime())
	isShared := isSharedLog(previous, record) || record.Time.ToTime().Sub(current.sharedAt) < sharingPeriod
	needsTail := isShared && max(pause, 0) >= r.store.GetProfile().MinKeyWriteInterval
	isContested := previous.WriterID != record.WriterID && (record.IsTakeover || len(record.Decisions) >= minContestedDecisionCount ||
		r.store.GetProfile().LocksKeys || r.client.toRoundTrips(pause) >= minOnsetPause)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.proposal, w.proposalFrame, w.isDeferred = record, frame, needsTail && isContested
	if needsTail && !isContested {
		w.startWriteLocked(0)
	}
}

// startWriteLocked starts to store a tail that ends with the proposal.
func (w *tailWriter) startWriteLocked(delay time.Duration) {
	if w.writeCount < maxTailWrites && time.Since(w.failedAt) > tailFailurePause {
		w.writeCount++
		tail := logTail{lastSlot: w.proposal.Slot, frames: append([][]byte{w.proposalFrame}, w.reader.frames.listFramesBefore(w.proposal.Slot)...)}
		w.reader.client.startTask(func(ctx context.Context) {
			ctxtime.Sleep(ctx, delay)
			w.writeTail(ctx, tail)
		})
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

// handleRecord caches the frame of an applied record that this process has written and not read, and stores its deferred tail.
func (w *tailWriter) handleRecord(record *repostate.Record) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if record == w.proposal {
		w.reader.frames.addFrame(record.Slot, w.proposalFrame)
		if w.isDeferred {
			w.startWriteLocked(deferredTailDelay)
		}
	}
	if w.proposal != nil && record.Slot >= w.proposal.Slot {
		w.proposal, w.proposalFrame = nil, nil
	}
}
