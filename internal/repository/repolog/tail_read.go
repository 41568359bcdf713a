package repolog

import (
	"bytes"
	"context"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

const (
	// tailReadDelay lets the listing take effect before the read of the tail, which then nearly always holds the listed head.
	tailReadDelay roundTrips = 0.2
	// maxUnprovenSlotCount is the number of slots that are read directly, rather than risk a round trip on a failed comparison.
	maxUnprovenSlotCount = 4
	// maxGapRatio limits the slots that are read before a tail, for each slot in it.
	maxGapRatio = 3
	// minTailReadSize covers the growth of the slots at the start of a burst.
	minTailReadSize = 32 << 10
	tailReadMargin  = 1.25
)

// startTailRead returns a channel that receives the tail, which is empty after any failure, and is then closed.
// Most logs have none, so it is requested only for a push or on a busy log. Otherwise the channel is nil.
func (r *Reader) startTailRead(known position, onRead func(lastSlot uint64)) <-chan logTail {
	if !r.isBusy(known) && !r.isUrgent(known) {
		return nil
	}
	result := make(chan logTail, 1)
	r.client.startTask(func(ctx context.Context) {
		if !r.isBusy(known) || known.expectsTail() {
			ctxtime.Sleep(ctx, r.client.toDuration(tailReadDelay))
		}
		tail := r.readTail(ctx, known)
		onRead(tail.lastSlot)
		result <- tail
		close(result)
	})
	return result
}

func (r *Reader) readTail(ctx context.Context, known position) logTail {
	data, _ := r.tryReadDerivedObject(ctx, keys.GetTailKey(r.name), objstore.Range{Length: r.estimateUnseenBytes(known)})
	return decodeTail(data, r.name)
}

// estimateUnseenBytes predicts the size of the slots after known by the last ones before it, or returns 0 if those tell nothing.
func (r *Reader) estimateUnseenBytes(known position) int64 {
	frames := r.frames.listFramesBefore(known.state.Slot + 1)
	if !r.isBusy(known) || len(frames) < checkpointInterval {
		return 0
	}
	sampledSize := 0
	for _, frame := range frames[:checkpointInterval] {
		sampledSize += len(frame)
	}
	slotCount := min(r.client.getAge(known.freshAt), maxTailSlotCount)
	return minTailReadSize + int64(tailReadMargin*float64(slotCount)*float64(sampledSize)/checkpointInterval)
}

// awaitTail publishes the tail if listing shows new slots. A few slots are requested meanwhile, since the first ones of a burst have no tail.
func (r *Reader) awaitTail(ctx context.Context, tailRead <-chan logTail, listing logListing) error {
	knownSlot := r.getState().Slot
	if tailRead == nil || listing.head <= knownSlot {
		return nil
	}
	return r.publishTail(ctx, <-tailRead, listing)
}

// publishTail publishes the records of tail that are new and proven to be in the log.
func (r *Reader) publishTail(ctx context.Context, tail logTail, listing logListing) error {
	lastSlot, knownSlot := min(tail.lastSlot, listing.head), r.getState().Slot
	lastFrame := tail.getFrame(lastSlot)
	isUsable := lastFrame != nil && lastSlot > knownSlot && listing.head-lastSlot < checkpointInterval
	if !isUsable {
		return nil
	}
	if !listing.newestSlot.HasContent(lastFrame) {
		// The tail is older than the head, the store's ETags are not digests, or the slot is another writer's.
		if listing.head-knownSlot <= maxUnprovenSlotCount {
			return nil
		}
		if err := r.fetchExistingSlots(ctx, lastSlot, listing.head); err != nil || !bytes.Equal(r.frames.getFrame(lastSlot), lastFrame) {
			return err
		}
	}
	for slot := max(tail.getFirstSlot(), knownSlot+1); slot <= lastSlot; slot++ {
		if !r.hasRecord(slot) {
			_ = r.publishFrame(slot, bytes.Clone(tail.getFrame(slot)), 0) // The slot itself replaces a damaged copy.
		}
	}
	return r.fetchSlotsBeforeTail(ctx, tail, knownSlot)
}

// fetchSlotsBeforeTail closes a short gap after knownSlot. A checkpoint would skip those pushes, and each
// later push to their branches would then search the merged packs instead of reading one upload.
func (r *Reader) fetchSlotsBeforeTail(ctx context.Context, tail logTail, knownSlot uint64) error {
	if r.CountRecentPushes() == 0 || tail.getFirstSlot() > knownSlot+uint64(min(maxGapRatio*len(tail.frames), maxTailSlotCount)) {
		return nil
	}
	return r.fetchExistingSlots(ctx, knownSlot+1, tail.getFirstSlot()-1)
}

// publishFrame is publishRecord for the stored bytes of slot.
func (r *Reader) publishFrame(slot uint64, frame []byte, epoch requestEpoch) error {
	if r.hasRecord(slot) {
		return nil
	}
	record, err := repostate.DecodeRecord(frame, slot)
	if err == nil {
		r.frames.addFrame(slot, frame)
		r.publishRecord(record, epoch)
	}
	return err
}
