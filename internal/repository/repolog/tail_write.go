package repolog

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/logguard"
	"github.com/veltrane/packlog/internal/repository/logreader"
	"github.com/veltrane/packlog/internal/repository/logruntime"
	"github.com/veltrane/packlog/internal/repository/logstore"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

const (
	// From minContestedDecisionCount uploads on, several of their authors probably propose them too.
	minContestedDecisionCount = 4
	// A proposal on a view older than maxProposerViewAge may be several slots late. Its tail would replace a newer one.
	maxProposerViewAge logruntime.RoundTrips = 2
	// deferredTailDelay lets the responses to the clients precede a tail that is stored after its slot.
	deferredTailDelay = 200 * time.Microsecond
	// A write that takes tailWriteTimeout ends the writes for tailFailurePause: some stores allow one write of a key per second.
	tailWriteTimeout logruntime.RoundTrips = 16
	tailFailurePause                       = 10 * time.Second
	maxTailWrites                          = 3
)

// tailWriter stores the tail beside the slots that this process proposes. It is safe for concurrent use.
type tailWriter struct {
	runtime *logruntime.Runtime
	store   *logstore.Store
	reader  *logreader.Reader
	checks  *logguard.ReadChecks

	mutex sync.Mutex
	// proposal is the last proposed record, and proposalFrame its encoding.
	proposal      *repostate.SlotRecord
	proposalFrame []byte
	// lastErasureSlot is that of the state before proposal. The cached frames before it may hold erased content.
	lastErasureSlot uint64
	// isDeferred means that the tail of proposal is stored once that has won its slot.
	isDeferred bool
	writeCount int
	failedAt   time.Time
}

// changesTreeCache reports whether record moves a default branch that has a tree cache, or replaces its layers.
// Cold instances need that slot to validate the next burst, however few instances have written the log so far.
func changesTreeCache(previous *repostate.State, record *repostate.SlotRecord) bool {
	isHead := func(update repostate.RefUpdate) bool { return update.Name == previous.Head }
	return len(previous.HeadHistory.Layers) > 0 && slices.ContainsFunc(record.Decisions, func(decision repostate.Decision) bool {
		push := decision.Operation.Push
		return decision.Operation.ReplaceLayers != nil || push != nil && slices.ContainsFunc(push.Updates, isHead)
	})
}

// publishProposal takes a record that is about to be written, and its encoding. If the log is shared, it starts to store the
// tail, which then takes effect together with the slot. A proposal that may be one of many waits until it has won.
func (w *tailWriter) publishProposal(record *repostate.SlotRecord, frame []byte) {
	if len(frame) > logstore.MaxTailSize {
		return
	}
	current, _ := w.reader.WatchPosition()
	previous, pause := current.State.Stamp, record.Time.ToTime().Sub(current.State.Time.ToTime())
	isShared := logreader.IsSharedLog(previous, record) || record.Time.ToTime().Sub(current.SharedAt) < logreader.SharingPeriod
	needsTail := (isShared || changesTreeCache(current.State, record)) && max(pause, 0) >= w.store.Bucket.GetProfile().MinKeyWriteInterval
	mayBeOutdated := w.runtime.GetAge(current.FreshAt) > maxProposerViewAge
	isContested := previous.WriterID != record.WriterID && (mayBeOutdated || record.IsTakeover || len(record.Decisions) >= minContestedDecisionCount ||
		w.store.Bucket.GetProfile().LocksKeys || w.runtime.ToRoundTrips(pause) >= logreader.MinOnsetPause)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.proposal, w.proposalFrame, w.isDeferred = record, frame, needsTail && isContested
	w.lastErasureSlot = current.State.LastReset.LastErasureSlot
	if needsTail && !isContested {
		w.startWriteLocked(0)
	}
}

// startWriteLocked starts to store a tail that ends with the proposal.
func (w *tailWriter) startWriteLocked(delay time.Duration) {
	if w.writeCount < maxTailWrites && time.Since(w.failedAt) > tailFailurePause {
		w.writeCount++
		tail := logstore.Tail{LastSlot: w.proposal.Slot, Frames: append([][]byte{w.proposalFrame}, w.store.Frames.ListFramesBefore(w.proposal.Slot, w.lastErasureSlot)...)}
		w.runtime.StartTask(func(ctx context.Context) {
			ctxtime.Sleep(ctx, delay)
			w.writeTail(ctx, tail)
		})
	}
}

func (w *tailWriter) writeTail(ctx context.Context, tail logstore.Tail) {
	ctx, cancel := context.WithTimeout(ctx, w.runtime.ToDuration(tailWriteTimeout))
	defer cancel()
	err := w.checks.ConfirmSuspects(ctx)
	if err == nil {
		err = w.store.Bucket.Put(ctx, keys.GetTailKey(w.store.Name), objstore.NewBody(tail.Encode(w.store.Name)))
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.writeCount--
	if err != nil {
		w.failedAt = time.Now()
	}
}

// handleRecord caches the frame of an applied record that this process has written and not read, and stores its deferred tail.
func (w *tailWriter) handleRecord(record *repostate.SlotRecord) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if record == w.proposal {
		w.store.Frames.AddFrame(record.Slot, w.proposalFrame)
		if w.isDeferred {
			w.startWriteLocked(deferredTailDelay)
		}
	}
	if w.proposal != nil && record.Slot >= w.proposal.Slot {
		w.proposal, w.proposalFrame = nil, nil
	}
}
