package repolog

import (
	"context"
	"errors"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// Two objects have fixed keys, so a Reader requests them beside its listing instead of after it: the latest
// checkpoint, and the tail, which continues it. Writers overwrite these copies in any order, so they may be of
// any age, and only the listing names the head. See journal/log-tail.md.

const (
	// tailReadDelay lets the listing take effect before the read of the tail, which then nearly always holds the listed head.
	tailReadDelay roundTrips = 0.2
	// minTailReadSize covers the growth of the slots at the start of a burst.
	minTailReadSize = 32 << 10
	tailReadMargin  = 1.25
)

// copyReads holds the reads of the copies for one sync. Each function waits for
// its read, and returns the zero value if that has failed or was not sent.
type copyReads struct {
	awaitLatest func() *repostate.Checkpoint
	awaitTail   func() *logTail
	// isTailSufficient predicts that the tail starts at or before the slot after the known one.
	isTailSufficient bool
}

// startCopyReads requests the copies that probably lead from known to the head.
func startCopyReads(r *Reader, known position, needsTail bool) copyReads {
	isCold := known.state.Slot == 0
	// A log has at most about one slot per round trip.
	slotCount := float64(min(r.client.getAge(known.freshAt), maxTailSlotCount))
	unseenSize := int64(slotCount * float64(r.frames.getMeanSize(known.state.Slot)))
	mayPrecedeTail := slotCount == maxTailSlotCount || unseenSize > maxTailSize
	tailRange := objstore.Range{}
	if unseenSize > 0 && !mayPrecedeTail && known.expectsTail() {
		tailRange.Length = minTailReadSize + int64(tailReadMargin*float64(unseenSize))
	}
	return copyReads{
		isTailSufficient: known.expectsTail() && !mayPrecedeTail,
		awaitLatest: startOptionalTask(r.client, isCold || needsTail && mayPrecedeTail && !hasLargeCheckpoint(known.state), func(ctx context.Context) *repostate.Checkpoint {
			key := keys.GetLatestKey(r.name)
			latest, err, _ := r.reads.Do(key, func() (any, error) { return r.readLatestCheckpoint(ctx) })
			if errors.Is(err, repostate.ErrDamaged) {
				r.discardDamagedCheckpoint(ctx, key, err)
			}
			if err != nil {
				return nil
			}
			return latest.(*repostate.Checkpoint)
		}),
		awaitTail: startTailRead(r, known, needsTail, tailRange),
	}
}

func startTailRead(r *Reader, known position, isRequired bool, byteRange objstore.Range) (awaitTail func() *logTail) {
	if !isRequired {
		return func() *logTail { return &logTail{} }
	}
	return startOptionalTask(r.client, true, func(ctx context.Context) *logTail {
		if known.state.Slot == 0 || known.expectsTail() {
			ctxtime.Sleep(ctx, r.client.toDuration(tailReadDelay))
		}
		data, _ := r.tryReadDerivedObject(ctx, keys.GetTailKey(r.name), byteRange)
		return new(decodeTail(data, r.name))
	})
}

// getLastSlot waits for both copies, and returns the last slot that either holds, or 0.
func (c copyReads) getLastSlot() uint64 {
	if latest := c.awaitLatest(); latest != nil {
		return max(latest.Metadata.Slot, c.awaitTail().lastSlot)
	}
	return c.awaitTail().lastSlot
}

// startOptionalTask runs task if isRequired. The returned function waits for its result, which is otherwise the zero value.
func startOptionalTask[T any](client *Client, isRequired bool, task func(context.Context) T) (awaitResult func() T) {
	var result T
	if !isRequired {
		return func() T { return result }
	}
	done := make(chan struct{})
	client.startTask(func(ctx context.Context) {
		defer close(done)
		result = task(ctx)
	})
	return func() T {
		<-done
		return result
	}
}
