package repolog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/logguard"
	"github.com/veltrane/packlog/internal/repository/logreader"
	"github.com/veltrane/packlog/internal/repository/logruntime"
	"github.com/veltrane/packlog/internal/repository/logstore"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// MaxLoadedRefCount is the number of refs up to which an instance checks a push's old values before it uploads the push.
const MaxLoadedRefCount = defaultMaxInlineRefCount

const (
	// A checkpoint is a delta if the state has at least minDeltaEntryCount entries
	// and at most one in deltaRatio of them changed since the last full checkpoint.
	minDeltaEntryCount = 256
	deltaRatio         = 4
	// maxDeltaRefCount bounds what a cold reader loads besides the base, whatever the ref count.
	maxDeltaRefCount = 8192
	// defaultMaxInlineRefCount refs are about 650 KB. More are detached from their checkpoint,
	// and cost a reader a round trip but only the blocks that it needs. See journal/many-refs.md.
	defaultMaxInlineRefCount = 16384
	// defaultMinRefFileCount refs are about 50 KB. A ref file costs a cold reader another round trip.
	defaultMinRefFileCount = 1024
	// A sole writer stores no tail. So after minIdleLatestSlotCount slots it renews the latest checkpoint, once it is idle for idleLatestDelay.
	minIdleLatestSlotCount = 2 * logstore.CheckpointInterval
	idleLatestDelay        = 2 * time.Second
	// maxCombinerCheckpointLag is the number of slots for which readers leave a checkpoint with detached refs to the combiner. A table takes it
	// seconds, in which every reader would start its own. See journal/ref-deletions.md.
	maxCombinerCheckpointLag = 4 * logstore.MaxReplayLength
)

// checkpointReason selects what writeCheckpoint stores and keeps. The values are ordered.
type checkpointReason uint8

const (
	// reasonReplay shortens the replay of a cold reader.
	reasonReplay checkpointReason = iota
	// reasonLongReplay is reasonReplay on a reader, which has found few checkpoints.
	reasonLongReplay
	// reasonLatest also renews the latest checkpoint.
	reasonLatest
	// reasonSettled also deletes what only concurrent readers need.
	reasonSettled
)

// checkpointer writes the checkpoints of one repository, and deletes the obsolete ones.
type checkpointer struct {
	runtime           *logruntime.Runtime
	store             *logstore.Store
	reader            *logreader.Reader
	refs              *logreader.Refs
	checks            *logguard.WriteChecks
	maxInlineRefCount int

	// isWriting is true while a background checkpoint is in progress.
	isWriting atomic.Bool
	// wonSlotCount counts the slots that this Log has won since it last stored the latest checkpoint.
	wonSlotCount atomic.Int64
	// tablePermit admits one writer of a large state at a time, so that the next finds its checkpoint.
	tablePermit *semaphore.Weighted
}

// handleSlotWon starts the checkpoints that the writer of the slot of state is responsible for.
func (c *checkpointer) handleSlotWon(previous, state *repostate.State) {
	if c.wonSlotCount.Add(1) >= minIdleLatestSlotCount && !state.Combining && !c.needsDetachedRefs(state) {
		slot := state.Slot // The task does not retain state.
		c.runtime.StartTask(func(ctx context.Context) { c.writeLatestWhenIdle(ctx, slot) })
	}
	isOutdated := outdatesLatest(previous, state)
	if isOutdated && c.needsDetachedRefs(state) {
		c.runtime.StartTask(func(ctx context.Context) {
			c.logCheckpointError(ctx, state, c.writeCheckpoint(ctx, state, reasonLatest))
		})
		return
	} else if isOutdated {
		c.runtime.StartTask(func(ctx context.Context) { c.logCheckpointError(ctx, state, c.writeLatest(ctx, state)) })
	}
	if logstore.IsCheckpointDue(state) || max(state.Refs.Len()-previous.Refs.Len(), previous.Refs.Len()-state.Refs.Len()) > maxDeltaRefCount {
		c.startCheckpoint(state, reasonReplay)
	}
}

// writeLatestWhenIdle stores the latest checkpoint if slot is still the head after idleLatestDelay, and has no tail.
func (c *checkpointer) writeLatestWhenIdle(ctx context.Context, slot uint64) {
	ctxtime.Sleep(ctx, idleLatestDelay)
	if current, _ := c.reader.WatchPosition(); ctx.Err() != nil || current.Head != slot || current.ExpectsTail() {
		return
	}
	if state, err := c.reader.ReadState(ctx, Fresh); err == nil && state.Slot == slot {
		c.logCheckpointError(ctx, state, c.writeLatest(ctx, state))
	}
}

func (c *checkpointer) putLatest(ctx context.Context, slot uint64, data []byte) error {
	c.wonSlotCount.Store(0)
	return c.putUnlessErased(ctx, slot, keys.GetLatestKey(c.store.Name), data)
}

var errErased = errors.New("the log was erased after the slot of the checkpoint")

// putUnlessErased stores data, which holds ref names and actors of the state after slot. It checks the log before the
// last byte, so an instance that was paused across an erasure stores nothing. A recent state needs no request for that.
func (c *checkpointer) putUnlessErased(ctx context.Context, slot uint64, key string, data []byte) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	return c.checks.PutDerivedObject(ctx, slot, key, objstore.NewCheckedBody(objstore.NewBody(data), func() error {
		current, err := c.reader.ReadState(ctx, Bounded)
		if err == nil && current.LastReset.ErasesSlot(slot) {
			cancel(errErased)
		}
		return cmp.Or(err, context.Cause(ctx))
	}))
}

// startCheckpoint writes a checkpoint of state in the background, unless one is in progress.
func (c *checkpointer) startCheckpoint(state *repostate.State, reason checkpointReason) {
	wasWriting := c.isWriting.Swap(true)
	if wasWriting {
		return
	}
	c.runtime.StartTask(func(ctx context.Context) {
		defer c.isWriting.Store(false)
		c.logCheckpointError(ctx, state, c.writeCheckpoint(ctx, state, reason))
	})
}

func (c *checkpointer) logCheckpointError(ctx context.Context, state *repostate.State, err error) {
	if err != nil && ctx.Err() == nil {
		c.runtime.Logger.WarnContext(ctx, "checkpoint failed", "repository", c.store.Name, "slot", state.Slot, "error", err)
	}
}

// writeCheckpoint stores state, then deletes the older checkpoints except the bases, those for a
// restore and, unless settled, one for the readers that have just listed it. A crash leaves extra
// checkpoints, and a race at worst a delta without its base or a checkpoint without its table, which readers skip.
func (c *checkpointer) writeCheckpoint(ctx context.Context, state *repostate.State, reason checkpointReason) error {
	if c.needsDetachedRefs(state) {
		if err := c.tablePermit.Acquire(ctx, 1); err != nil {
			return err
		}
		defer c.tablePermit.Release(1)
	}
	listing, err := c.checks.ListConfirmedLog(ctx, state.Slot)
	if err != nil {
		return err
	}
	newest := listing.FindNewestCheckpoint()
	if reason == reasonLongReplay && state.Combining && state.Refs.GetTableSlot() != 0 && state.Slot < newest.Slot+maxCombinerCheckpointLag {
		return nil
	}
	needsLatest := (reason >= reasonLatest || c.isLatestDue(state)) && (!listing.IsLatestCurrent || newest.Slot < state.Slot)
	// The latest checkpoint shares the table of a numbered one.
	needsTable := c.needsDetachedRefs(state) && (needsLatest || len(listing.TableSlots) == 0)
	if newest.Slot < state.Slot || needsTable {
		baseSlot := uint64(0)
		if !needsTable {
			baseSlot = listing.FindFullCheckpointBefore(state.Slot)
		}
		name, err := c.storeCheckpoint(ctx, state, baseSlot)
		if err != nil {
			return fmt.Errorf("write checkpoint %d of %s: %w", state.Slot, c.store.Name, err)
		}
		c.checks.HandleCheckpoint(state.Slot)
		listing.Checkpoints, needsLatest = append([]keys.Checkpoint{name}, listing.Checkpoints...), needsLatest && name.BaseSlot != 0
	}
	if obsoleteKeys := listing.ListObsoleteKeys(c.store.Name, state, reason == reasonSettled); len(obsoleteKeys) > 0 {
		if err := c.store.Bucket.Delete(ctx, obsoleteKeys...); err != nil {
			return fmt.Errorf("delete old checkpoints of %s: %w", c.store.Name, err)
		}
	}
	if needsLatest {
		return c.writeLatest(ctx, state)
	}
	return nil
}

// isLatestDue keeps the latest checkpoint within the tail, unless that needs a new ref table.
func (c *checkpointer) isLatestDue(state *repostate.State) bool {
	current, _ := c.reader.WatchPosition()
	return state.Slot%logstore.BusyCheckpointInterval == 0 && current.ExpectsTail() && !c.needsDetachedRefs(state)
}

func (c *checkpointer) needsDetachedRefs(state *repostate.State) bool {
	return state.Refs.Len() > c.maxInlineRefCount && !isCloseToRefFile(state)
}

// isCloseToRefFile reports whether the checkpoints of state hold only the differences from its ref file, and so no further copy of the refs.
func isCloseToRefFile(state *repostate.State) bool {
	return state.Refs.HasRefFile() && state.Refs.CountChanges() <= maxDeltaRefCount
}

// storeCheckpoint stores state as a delta against baseSlot if that is small. A full checkpoint also becomes the latest.
func (c *checkpointer) storeCheckpoint(ctx context.Context, state *repostate.State, baseSlot uint64) (name keys.Checkpoint, err error) {
	checkpoint, err := c.buildCheckpoint(ctx, state, baseSlot)
	if err != nil {
		return name, err
	}
	name = keys.Checkpoint{Slot: state.Slot, BaseSlot: checkpoint.BaseSlot}
	if name.BaseSlot == 0 && c.needsDetachedRefs(state) {
		if err := c.putUnlessErased(ctx, state.Slot, keys.GetRefTableKey(c.store.Name, state.Slot), checkpoint.DetachRefs()); err != nil {
			return name, err
		}
	}
	data := checkpoint.Encode()
	if err := c.putUnlessErased(ctx, state.Slot, name.GetKey(c.store.Name), data); err != nil || name.BaseSlot != 0 {
		return name, err
	}
	return name, c.putLatest(ctx, state.Slot, data)
}

// buildCheckpoint returns a delta against baseSlot if that is not 0 and the delta is small.
func (c *checkpointer) buildCheckpoint(ctx context.Context, state *repostate.State, baseSlot uint64) (checkpoint *repostate.Checkpoint, err error) {
	if state.CountEntries() < minDeltaEntryCount || state.Refs.HasRefFile() && baseSlot < state.CreatedSlot {
		baseSlot = 0
	}
	_, err = c.refs.ReadRefsAtSlot(ctx, state, func(refs repostate.RefView) {
		if isCloseToRefFile(state) && !refs.CanProduceDelta(baseSlot) {
			checkpoint = refs.NewFileCheckpoint()
		} else {
			checkpoint = refs.NewCheckpoint(baseSlot)
		}
		checkpoint.Metadata = refs.CollapseCohorts().Metadata
	})
	if err != nil || checkpoint.BaseSlot == 0 || isSmallDelta(state, checkpoint.GetDeltaSize()) {
		return checkpoint, err
	}
	return c.buildCheckpoint(ctx, state, 0)
}

// isSmallDelta reports whether a checkpoint of state stays a delta at size.
func isSmallDelta(state *repostate.State, size repostate.DeltaSize) bool {
	return size.RefCount <= maxDeltaRefCount && size.DeletionCount <= repostate.MaxDeltaDeletionCount &&
		(size.RefCount+size.DeletionCount+size.LFSObjectCount+size.ExpiringRecordCount)*deltaRatio <= state.CountEntries()
}

// writeLatest stores the latest checkpoint of a state whose refs are not detached.
func (c *checkpointer) writeLatest(ctx context.Context, state *repostate.State) error {
	checkpoint, err := c.buildCheckpoint(ctx, state, 0)
	if err == nil {
		err = c.putLatest(ctx, state.Slot, checkpoint.Encode())
	}
	if err != nil {
		return fmt.Errorf("write latest checkpoint of %s: %w", c.store.Name, err)
	}
	return nil
}

// outdatesLatest reports whether state has its first pack or has lost its largest, as after
// a creation, a fork or a repack. A cold instance reads the largest pack first.
func outdatesLatest(previous, state *repostate.State) bool {
	if len(previous.Packs) == 0 {
		return len(state.Packs) > 0
	}
	largest := slices.MaxFunc(previous.Packs, func(left, right *repostate.Pack) int { return cmp.Compare(left.Size, right.Size) })
	return !slices.Contains(state.Packs, largest)
}
