package repository

import (
	"context"
	"time"

	"github.com/veltrane/packlog/internal/process/trace"
	"github.com/veltrane/packlog/internal/repository/odb/packlist"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// The constants are derived in journal/backpressure.md.
const (
	// MergeDelaySlots is the age from which an unmerged upload is overdue. A merge takes about 7 slots, so
	// the number of younger uploads follows the push rate, and is no sign that merges are behind.
	MergeDelaySlots = 12
	// MaxOverdueUploadCount is the number of overdue uploads above which pushes wait.
	MaxOverdueUploadCount = 8192
	// Above that, an instance admits one push per interval. The interval doubles with each uploadsPerDoubling further uploads.
	// Those pushes write the slots in which the merge of a crashed instance is taken over.
	minPushInterval, maxIntervalDoublings = 100 * time.Millisecond, 4
	uploadsPerDoubling                    = 1024
	// MaxPushDelay ends the wait of a push well before the timeout of a proxy.
	MaxPushDelay = 30 * time.Second
)

// pushQueue holds the pushes of one instance that wait for pack merges, in the order of their arrival.
type pushQueue struct {
	// semaphore admits the first push, and guards the other fields.
	semaphore  chan struct{}
	admittedAt time.Time
	// uploadCount is the number of overdue uploads after countedSlot.
	countedSlot uint64
	uploadCount int
}

// DelayPush waits while pack merges are behind, for at most MaxPushDelay. It fails only if ctx ends.
func (w *PackMergeWaiter) DelayPush(ctx context.Context) error {
	if len(w.log.Reader.GetState().Packs) <= MaxOverdueUploadCount || !w.expectsMerges() {
		return nil
	}
	defer trace.StartWait(ctx, trace.PhaseQueue)()
	waitContext, cancel := context.WithTimeout(ctx, MaxPushDelay)
	defer cancel()
	select {
	case w.pushes.semaphore <- struct{}{}:
		defer func() { <-w.pushes.semaphore }()
	case <-waitContext.Done():
		return context.Cause(ctx)
	}
	var err error // The push itself reports a failure of the store.
	for state := w.log.Reader.GetState(); err == nil && time.Since(w.pushes.admittedAt) < w.pushes.getInterval(state); {
		state, err = w.log.Reader.PollState(waitContext)
	}
	w.pushes.admittedAt = time.Now()
	return context.Cause(ctx)
}

// getInterval returns the least time between two pushes, which is 0 up to MaxOverdueUploadCount.
func (q *pushQueue) getInterval(state *repostate.State) time.Duration {
	if state.Slot != q.countedSlot {
		q.countedSlot, q.uploadCount = state.Slot, countOverdueUploads(state)
	}
	if q.uploadCount <= MaxOverdueUploadCount {
		return 0
	}
	return minPushInterval << min((q.uploadCount-MaxOverdueUploadCount)/uploadsPerDoubling, maxIntervalDoublings)
}

// countOverdueUploads omits the uploads that no pack merge may take.
func countOverdueUploads(state *repostate.State) (count int) {
	for _, pack := range state.Packs {
		if pack.Slot+MergeDelaySlots > state.Slot {
			break
		}
		if pack.Contents == (repostate.SequenceRange{}) && !pack.Condemned && packlist.IsFiltered(pack) && !state.IsInherited(pack) {
			count++
		}
	}
	return count
}
