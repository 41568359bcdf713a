package logwriter

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/veltrane/packlog/internal/repository/commitpolicy"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// maxConcurrentManifestReads keeps the reads of new uploads from delaying those of the oldest.
const maxConcurrentManifestReads = 256

const (
	// maxClientManifestBytes bounds the large manifests in all queues of a Client. A single one may exceed it. An
	// upload that stays unread is committed by its own instance, which has reserved the memory for it.
	maxClientManifestBytes = 2 * maxLargeManifestBytes
	// A queue may hold minQueueManifestBytes whatever the others hold.
	minQueueManifestBytes = 256 << 10
)

// uploadQueue holds the uploads of other instances, from their listing to their verdict.
type uploadQueue struct {
	// adoptFromKey returns false for an upload that needs a read.
	adoptFromKey func(listedUpload) (pendingProposal, bool)
	state        *repostate.State
	// found holds the expiry of each upload that was added, until its window closes.
	found map[repostate.UploadID]uint64
	// unread is ordered by expiry. Its reads have not begun.
	unread []listedUpload
	// reading holds the uploads whose manifest read is in flight.
	reading []repostate.UploadWindow
	// deferred holds the uploads whose first read has found a large manifest, until the limit admits it.
	deferred []listedUpload
	// readingByteCount is the size of the large manifests in reading.
	readingByteCount int
	ready            []pendingProposal
	// readDuration is how long the last manifest read took.
	readDuration time.Duration
	// clientByteCount is the sum of chargedByteCount, the size of the large manifests in reading and ready, over the Client's queues.
	clientByteCount  *atomic.Int64
	chargedByteCount int
}

func newUploadQueue(writer *Writer) uploadQueue {
	return uploadQueue{
		adoptFromKey: writer.adoptFromKey, state: &repostate.State{}, found: map[repostate.UploadID]uint64{}, clientByteCount: &writer.client.largeManifestBytes,
	}
}

// advanceTo removes the uploads that state has decided or expired.
func (q *uploadQueue) advanceTo(state *repostate.State) {
	if state.Slot == q.state.Slot {
		return
	}
	q.state = state
	isClosed := func(candidate listedUpload) bool { return !state.NeedsDecision(candidate.window) }
	q.unread, q.deferred = slices.DeleteFunc(q.unread, isClosed), slices.DeleteFunc(q.deferred, isClosed)
	q.ready = slices.DeleteFunc(q.ready, func(proposal pendingProposal) bool { return !state.NeedsDecision(proposal.UploadWindow) })
	maps.DeleteFunc(q.found, func(_ repostate.UploadID, expiry uint64) bool { return expiry <= state.Slot })
	q.updateCharge()
}

// addUploads returns the number of candidates that are new.
func (q *uploadQueue) addUploads(candidates []listedUpload) (count int) {
	for _, candidate := range candidates {
		if _, isFound := q.found[candidate.window.ID]; isFound || !q.state.NeedsDecision(candidate.window) {
			continue
		}
		count++
		q.found[candidate.window.ID] = candidate.window.Expiry
		if proposal, isAdopted := q.adoptFromKey(candidate); isAdopted {
			q.ready = append(q.ready, proposal)
		} else {
			candidate.maxManifestSize = maxSmallManifestSize
			q.unread = append(q.unread, candidate)
		}
	}
	slices.SortStableFunc(q.unread, func(left, right listedUpload) int { return cmp.Compare(left.window.Expiry, right.window.Expiry) })
	return count
}

// beginReads returns the oldest unread uploads that the limit admits. The caller calls endRead for each.
func (q *uploadQueue) beginReads() []listedUpload {
	begun := slices.Clip(q.unread[:min(len(q.unread), max(0, maxConcurrentManifestReads-len(q.reading)))])
	q.unread = q.unread[len(begun):]
	for ; q.canReadDeferred(); q.deferred = q.deferred[1:] {
		begun, q.readingByteCount = append(begun, q.deferred[0]), q.readingByteCount+q.deferred[0].maxManifestSize
		q.updateCharge()
	}
	for _, candidate := range begun {
		q.reading = append(q.reading, candidate.window)
	}
	return begun
}

// canReadDeferred reports whether the limits admit the first of deferred.
func (q *uploadQueue) canReadDeferred() bool {
	if len(q.deferred) == 0 {
		return false
	}
	size, totalByteCount := q.deferred[0].maxManifestSize, int(q.clientByteCount.Load())
	return fitsLargeManifestLimit(q.chargedByteCount, size) &&
		(totalByteCount == 0 || totalByteCount+size <= maxClientManifestBytes || q.chargedByteCount+size <= minQueueManifestBytes)
}

func (q *uploadQueue) updateCharge() {
	heldByteCount := q.readingByteCount
	for _, proposal := range q.ready {
		heldByteCount += proposal.manifestSize
	}
	q.setCharge(heldByteCount)
}

// setCharge must be called with 0 before q is discarded.
func (q *uploadQueue) setCharge(byteCount int) {
	q.clientByteCount.Add(int64(byteCount - q.chargedByteCount))
	q.chargedByteCount = byteCount
}

// endRead lets a later listing add candidate again if err may be temporary.
func (q *uploadQueue) endRead(candidate listedUpload, proposal pendingProposal, duration time.Duration, err error) {
	q.readDuration = duration
	q.reading = slices.DeleteFunc(q.reading, func(window repostate.UploadWindow) bool { return window == candidate.window })
	manifestSize := 0
	if candidate.maxManifestSize > maxSmallManifestSize {
		manifestSize = candidate.maxManifestSize
		defer q.updateCharge()
	}
	q.readingByteCount -= manifestSize
	switch large, isLarge := errors.AsType[*largeManifestError](err); {
	case !q.state.NeedsDecision(candidate.window):
	case err == nil:
		proposal.manifestSize = manifestSize
		q.ready = append(q.ready, proposal)
	case isLarge:
		candidate.maxManifestSize = large.size
		q.deferred = append(q.deferred, candidate)
	case !isUnreadable(err) && !errors.Is(err, errForeignHistory):
		delete(q.found, candidate.window.ID)
	}
}

func (q *uploadQueue) describe() commitpolicy.Queue {
	description := commitpolicy.Queue{FoundCount: len(q.found), ReadDuration: q.readDuration, CanRead: len(q.unread) > 0 && len(q.reading) < maxConcurrentManifestReads || q.canReadDeferred()}
	for _, proposal := range q.ready {
		if proposal.UploadWindow.Base <= q.state.Slot {
			description.ReadyCount++
		}
	}
	unreadCounts := map[uint64]int{}
	for _, window := range q.reading {
		if q.state.NeedsDecision(window) {
			unreadCounts[window.Expiry]++
		}
	}
	for index := range q.unread {
		unreadCounts[q.unread[index].window.Expiry]++
	}
	for _, expiry := range slices.Sorted(maps.Keys(unreadCounts)) {
		description.Unread = append(description.Unread, commitpolicy.ExpiryCount{Expiry: expiry, Count: unreadCounts[expiry]})
	}
	return description
}
