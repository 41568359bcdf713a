package logreader

import (
	"context"
	"errors"
	"sync/atomic"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/logruntime"
	"github.com/veltrane/packlog/internal/repository/logstore"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// Two objects have fixed keys, so a Reader requests them beside its listing instead of after it: the latest
// checkpoint, and the tail, which continues it. Writers overwrite these copies in any order, so they may be of
// any age, and only the listing names the head. See journal/log-tail.md.

const (
	// minTailReadSize covers the growth of the slots at the start of a burst.
	minTailReadSize = 32 << 10
	tailReadMargin  = 1.25
)

// copyReads holds the reads of the copies for one sync. Each function waits for
// its read, and returns the zero value if that has failed or was not sent.
type copyReads struct {
	awaitLatest func() *repostate.Checkpoint
	awaitTail   func() *logstore.Tail
	// tailSlot is 0 until the tail has arrived, and then its last slot.
	tailSlot *atomic.Uint64
	// isTailSufficient predicts that the tail starts at or before the slot after the known one.
	isTailSufficient bool
}

// startCopyReads requests the copies that probably lead from known to the head.
func (s *syncer) startCopyReads(known Position, needsTail bool) copyReads {
	isCold := known.State.Slot == 0
	// A log has at most about one slot per round trip.
	slotCount := float64(min(s.runtime.GetAge(known.FreshAt), logstore.MaxTailSlotCount))
	unseenSize := int64(slotCount * float64(s.store.Frames.GetMeanSize(known.State.Slot)))
	mayPrecedeTail := slotCount == logstore.MaxTailSlotCount || unseenSize > logstore.MaxTailSize
	tailRange := objstore.Range{}
	if unseenSize > 0 && !mayPrecedeTail && known.ExpectsTail() {
		tailRange.Length = minTailReadSize + int64(tailReadMargin*float64(unseenSize))
	}
	tailSlot := new(atomic.Uint64)
	return copyReads{
		isTailSufficient: known.ExpectsTail() && !mayPrecedeTail,
		awaitLatest: logruntime.StartOptionalTask(s.runtime, isCold || needsTail && mayPrecedeTail && !logstore.HasLargeCheckpoint(known.State), func(ctx context.Context) *repostate.Checkpoint {
			key := keys.GetLatestKey(s.store.Name)
			latest, err, _ := s.reads.Do(key, func() (any, error) { return s.history.Checkpoints.TryReadLatestCheckpoint(ctx) })
			if errors.Is(err, repostate.ErrDamaged) {
				s.history.Checkpoints.DiscardDamagedCheckpoint(ctx, key, err)
			}
			if err != nil {
				return nil
			}
			return latest.(*repostate.Checkpoint)
		}),
		awaitTail: s.startTailRead(needsTail, tailRange, tailSlot), tailSlot: tailSlot,
	}
}

func (s *syncer) startTailRead(isRequired bool, byteRange objstore.Range, lastSlot *atomic.Uint64) (awaitTail func() *logstore.Tail) {
	if !isRequired {
		return func() *logstore.Tail { return &logstore.Tail{} }
	}
	return logruntime.StartOptionalTask(s.runtime, true, func(ctx context.Context) *logstore.Tail {
		data, _ := s.store.TryReadDerivedObject(ctx, keys.GetTailKey(s.store.Name), byteRange)
		tail := logstore.DecodeTail(data, s.store.Name)
		lastSlot.Store(tail.LastSlot)
		return &tail
	})
}
