package repair

import (
	"context"
	"errors"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// inventory is what remains of a log.
type inventory struct {
	// head is the newest slot that exists or has a checkpoint.
	head uint64
	// missingSlots holds the absent slots up to head, oldest first.
	missingSlots   []uint64
	checkpointKeys []string
	// checkpoints holds the readable checkpoints, by slot.
	checkpoints map[uint64]*checkpointSummary
}

// checkpointSummary is what every replay needs of a checkpoint.
type checkpointSummary struct {
	time repostate.Timestamp
	// content is the result of describeContent.
	content map[string]bool
}

// readInventory reads the checkpoints before it lists the slots, so that a concurrent writer cannot cause a gap.
func readInventory(ctx context.Context, store objstore.Store, log *repolog.Log, name reponame.Name) (*inventory, error) {
	stored := &inventory{checkpoints: map[uint64]*checkpointSummary{}}
	if err := stored.readCheckpoints(ctx, store, log, name); err != nil {
		return nil, err
	}
	isPresent := map[uint64]bool{}
	for info, err := range objstore.ListAll(ctx, store, objstore.ListQuery{Prefix: keys.GetSlotsPrefix(name)}) {
		if err != nil {
			return nil, err
		}
		if slot, ok := keys.ParseSlotKey(info.Key); ok {
			isPresent[slot], stored.head = true, max(stored.head, slot)
		}
	}
	if stored.head == 0 {
		return nil, repolog.ErrNoLog
	}
	for slot := uint64(1); slot <= stored.head; slot++ {
		if !isPresent[slot] {
			stored.missingSlots = append(stored.missingSlots, slot)
		}
	}
	return stored, nil
}

func (i *inventory) readCheckpoints(ctx context.Context, store objstore.Store, log *repolog.Log, name reponame.Name) error {
	for info, err := range objstore.ListAll(ctx, store, objstore.ListQuery{Prefix: keys.GetCheckpointsPrefix(name)}) {
		if err != nil {
			return err
		}
		if _, isTable := keys.ParseRefTableKey(info.Key); isTable {
			i.checkpointKeys = append(i.checkpointKeys, info.Key)
		} else if checkpoint, ok := keys.ParseCheckpointKey(info.Key); ok {
			i.checkpointKeys = append(i.checkpointKeys, info.Key)
			if err := i.addCheckpoint(log.LoadStateAt(ctx, checkpoint.Slot)); err != nil {
				return err
			}
		}
	}
	latest, err := log.ReadLatestCheckpoint(ctx)
	if err != nil {
		return i.addCheckpoint(nil, err)
	}
	return i.addCheckpoint(new(repostate.State).ApplyCheckpoint(latest), nil)
}

// addCheckpoint takes the result of reading a checkpoint, and ignores an absent or damaged one.
func (i *inventory) addCheckpoint(state *repostate.State, readErr error) error {
	if readErr == nil {
		i.checkpoints[state.Slot] = &checkpointSummary{time: state.Time, content: describeContent(state)}
		i.head = max(i.head, state.Slot)
	} else if !errors.Is(readErr, repostate.ErrDamaged) && !errors.Is(readErr, objstore.ErrNotFound) {
		return readErr
	}
	return nil
}
