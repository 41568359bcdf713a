package repolog

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

const (
	// checkpointInterval is the distance between the slots whose winners write a checkpoint.
	checkpointInterval = 8
	// A checkpoint is a delta if the state has at least minDeltaEntryCount entries
	// and at most one in deltaRatio of them changed since the last full checkpoint.
	minDeltaEntryCount = 256
	deltaRatio         = 4
)

// errUnusableCheckpoint reports a checkpoint that was collected or damaged. A new listing does not hold it.
var errUnusableCheckpoint = errors.New("checkpoint is unusable")

func (l *Log) readCheckpoints(ctx context.Context, names []keys.Checkpoint) ([]*repostate.Checkpoint, error) {
	checkpoints := make([]*repostate.Checkpoint, len(names))
	var group errgroup.Group
	for index, name := range names {
		group.Go(func() error {
			checkpoint, err, _ := l.reads.Do(name.GetKey(l.name), func() (any, error) {
				return l.readCheckpoint(l.client.ctx, name)
			})
			checkpoints[index], _ = checkpoint.(*repostate.Checkpoint)
			return err
		})
	}
	if err := errors.Join(group.Wait(), ctx.Err()); err != nil {
		return nil, err
	}
	return checkpoints, nil
}

// readCheckpoint deletes a damaged checkpoint: the reader that then replays the log writes a new one.
func (l *Log) readCheckpoint(ctx context.Context, name keys.Checkpoint) (*repostate.Checkpoint, error) {
	key := name.GetKey(l.name)
	var checkpoint *repostate.Checkpoint
	data, err := l.client.store.Get(ctx, key, objstore.Range{})
	if err == nil {
		checkpoint, err = repostate.DecodeCheckpoint(data, name.Slot, name.BaseSlot)
	}
	switch {
	case errors.Is(err, repostate.ErrDamaged):
		l.discardDamagedCheckpoint(ctx, key, err)
		return nil, errUnusableCheckpoint
	case errors.Is(err, objstore.ErrNotFound):
		return nil, errUnusableCheckpoint
	case err != nil:
		return nil, fmt.Errorf("read checkpoint %s: %w", key, err)
	}
	return checkpoint, nil
}

func (l *Log) discardDamagedCheckpoint(ctx context.Context, key string, cause error) {
	deleteErr := l.client.store.Delete(ctx, key)
	l.client.options.Logger.WarnContext(ctx, "discarding damaged checkpoint", "key", key, "error", errors.Join(cause, deleteErr))
}

// Settle writes a checkpoint at the head and deletes the older ones, so that
// an idle repository stores no old state and opens in one round trip.
func (l *Log) Settle(ctx context.Context) error {
	state, err := l.Sync(ctx)
	if err != nil || state.Slot == 0 {
		return err
	}
	return l.writeCheckpoint(ctx, state, true)
}

// startCheckpoint writes a checkpoint of state in the background, unless this Log is writing one.
func (l *Log) startCheckpoint(state *repostate.State) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isCheckpointing || l.view.rollbackErr != nil {
		return
	}
	l.isCheckpointing = true
	l.client.startTask(func(ctx context.Context) {
		l.logCheckpointError(ctx, state, l.writeCheckpoint(ctx, state, false))
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.isCheckpointing = false
	})
}

func (l *Log) logCheckpointError(ctx context.Context, state *repostate.State, err error) {
	if err != nil && ctx.Err() == nil {
		l.client.options.Logger.WarnContext(ctx, "checkpoint failed", "repository", l.name, "slot", state.Slot, "error", err)
	}
}

// writeCheckpoint stores state, then deletes the older checkpoints except the bases, those for a
// restore and, unless isSettled, one for the readers that have just listed it. A crash leaves extra
// checkpoints, and a race at worst a delta without its base, which readers skip.
// state also becomes the latest checkpoint if it is stored in full or isSettled.
func (l *Log) writeCheckpoint(ctx context.Context, state *repostate.State, isSettled bool) error {
	listing, err := l.listLog(ctx)
	if err != nil {
		return err
	}
	names, isLatest, keptCount := listing.checkpoints, false, 1
	if isSettled {
		isLatest, keptCount = !listing.isLatestCurrent, 0
	}
	if usable := listing.chooseCheckpoints(0, listing.head); len(usable) == 0 || usable[len(usable)-1].Slot < state.Slot {
		checkpoint := newCheckpoint(state, names)
		name := keys.Checkpoint{Slot: state.Slot, BaseSlot: checkpoint.BaseSlot}
		if err := l.client.store.Put(ctx, name.GetKey(l.name), objstore.NewBody(checkpoint.Encode())); err != nil {
			return fmt.Errorf("write checkpoint %d of %s: %w", state.Slot, l.name, err)
		}
		names, isLatest = append([]keys.Checkpoint{name}, names...), isSettled || name.BaseSlot == 0
	}
	if obsoleteKeys := l.listObsoleteCheckpoints(names, state.Slot, keptCount, listing.chooseRestoreCheckpoints(state)); len(obsoleteKeys) > 0 {
		if err := l.client.store.Delete(ctx, obsoleteKeys...); err != nil {
			return fmt.Errorf("delete old checkpoints of %s: %w", l.name, err)
		}
	}
	if isLatest {
		return l.writeLatest(ctx, state)
	}
	return nil
}

// newCheckpoint returns a delta against the newest full checkpoint among names if that is small.
func newCheckpoint(state *repostate.State, names []keys.Checkpoint) *repostate.Checkpoint {
	entryCount := state.Refs.Len() + state.LargeObjects.Len()
	baseIndex := slices.IndexFunc(names, func(name keys.Checkpoint) bool { return name.BaseSlot == 0 && name.Slot < state.Slot })
	if baseIndex >= 0 && entryCount >= minDeltaEntryCount {
		delta := state.NewCheckpoint(names[baseIndex].Slot)
		if (len(delta.Refs)+len(delta.LargeObjects))*deltaRatio <= entryCount {
			return delta
		}
	}
	return state.NewCheckpoint(0)
}

// chooseRestoreCheckpoints returns the checkpoints that precede the latest
// deletion that state can still undo. Without them, a restore replays the whole
// log. Those of earlier deletions are not kept, so that the log's listing fits one page.
func (g logListing) chooseRestoreCheckpoints(state *repostate.State) []keys.Checkpoint {
	for _, pin := range slices.Backward(state.Pins) {
		if pin.Holder == "" {
			return g.chooseCheckpoints(0, pin.Slot-1)
		}
	}
	return nil
}

// listObsoleteCheckpoints returns the keys to delete, which exclude retained. In names, a delta precedes its base.
func (l *Log) listObsoleteCheckpoints(names []keys.Checkpoint, slot uint64, keptCount int, retained []keys.Checkpoint) (storeKeys []string) {
	isBase := map[keys.Checkpoint]bool{}
	for _, name := range names {
		if name.Slot < slot {
			keptCount--
		}
		if name.Slot >= slot || keptCount >= 0 || isBase[name] || slices.Contains(retained, name) {
			isBase[keys.Checkpoint{Slot: name.BaseSlot}] = true
		} else {
			storeKeys = append(storeKeys, name.GetKey(l.name))
		}
	}
	return storeKeys
}
