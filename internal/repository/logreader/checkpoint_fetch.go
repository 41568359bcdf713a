package logreader

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/logstore"
)

// fetchCheckpoints applies names once awaitConfirmation has shown that the log still has the applied state.
func (f *slotFetcher) fetchCheckpoints(ctx context.Context, names []keys.Checkpoint, awaitConfirmation func(context.Context) error) error {
	checkpoints, err := f.history.Checkpoints.ReadCheckpoints(ctx, names)
	if err := cmp.Or(awaitConfirmation(ctx), err); err != nil {
		return err
	}
	for {
		lastRequiredSlot := f.applied.publishCheckpoint(checkpoints...)
		if lastRequiredSlot == 0 {
			return nil
		}
		if err := f.fetchExistingSlots(ctx, f.applied.getState().Slot+1, lastRequiredSlot); err != nil {
			return err
		}
	}
}

// fetchLaterDeltas is fetchCheckpoints for a reader whose round trip exceeds the lifetime of a delta. If names end with one, it also requests those
// that may follow it, whose keys are predictable. It reports no error: the caller reads what is still missing. See journal/bugs/slow-cold-reader-replays-log.md.
func (f *slotFetcher) fetchLaterDeltas(ctx context.Context, names []keys.Checkpoint, startSkipCheck func() func(context.Context) error) {
	if len(names) == 0 || names[len(names)-1].BaseSlot == 0 {
		return
	}
	bases, delta, awaitConfirmation := names[:len(names)-1], names[len(names)-1], startSkipCheck()
	var reads sync.WaitGroup
	for range logstore.MaxConcurrentReads {
		candidates := append(slices.Clone(bases), delta)
		reads.Go(func() { _ = f.fetchCheckpoints(ctx, candidates, awaitConfirmation) })
		delta.Slot += logstore.CheckpointInterval - delta.Slot%logstore.CheckpointInterval
	}
	reads.Wait()
}

// skipToNewestCheckpoint applies the newest checkpoint, however few slots it saves, and reports whether it followed the state.
func (f *slotFetcher) skipToNewestCheckpoint(ctx context.Context) bool {
	listing, err := f.checks.ListLog(ctx)
	appliedSlot := f.applied.getState().Slot
	names := slices.DeleteFunc(listing.ChooseCheckpoints(0, listing.Head), func(name keys.Checkpoint) bool { return name.Slot <= appliedSlot })
	return err == nil && len(names) > 0 && f.fetchCheckpoints(ctx, names, f.checks.StartSkipCheck()) == nil
}

// startCheckpointSkip runs skipToNewestCheckpoint in the background, unless it is in progress. The
// caller's read of a slot must not wait for it, because it may join that read.
func (f *slotFetcher) startCheckpointSkip() {
	if f.isSkippingToCheckpoint.Swap(true) {
		return
	}
	f.runtime.StartTask(func(ctx context.Context) {
		defer f.isSkippingToCheckpoint.Store(false)
		f.skipToNewestCheckpoint(ctx)
	})
}
