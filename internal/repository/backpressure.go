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
	// MaxLiveUploadCount is the number of unmerged uploads above which pushes wait. First merges leave about 5,000 at 7,500 pushes a second.
	MaxLiveUploadCount = 8192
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
	// uploadCount is the number of unmerged uploads after countedSlot.
	countedSlot uint64
	uploadCount int
}

// DelayPush waits while pack merges are behind, for at most MaxPushDelay. It fails only if ctx ends.
func (w *PackMergeWaiter) DelayPush(ctx context.Context) error {
	if len(w.log.Reader.GetState().Packs) <= MaxLiveUploadCount || !w.expectsMerges() {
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

// getInterval returns the least time between two pushes, which is 0 up to MaxLiveUploadCount.
func (q *pushQueue) getInterval(state *repostate.State) time.Duration {
	if state.Slot != q.countedSlot {
		q.countedSlot, q.uploadCount = state.Slot, countUnmergedUploads(state)
	}
	if q.uploadCount <= MaxLiveUploadCount {
		return 0
	}
	return minPushInterval << min((q.uploadCount-MaxLiveUploadCount)/uploadsPerDoubling, maxIntervalDoublings)
}

// countUnmergedUploads omits the uploads that no pack merge may take.
func countUnmergedUploads(state *repostate.State) (count int) {
	for _, pack := range state.Packs {
		if pack.Contents == (repostate.SequenceRange{}) && !pack.Condemned && packlist.IsFiltered(pack) && !state.IsInherited(pack) {
			count++
		}
	}
	return count
}
