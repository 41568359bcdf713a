package repair

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// maxConfirmedMissingCount bounds the reads of slots that the listing lacks.
const maxConfirmedMissingCount = 64

// inventory is what remains of a log.
type inventory struct {
	// head is the newest slot that exists or has a checkpoint.
	head uint64
	// missingSlots holds the absent slots up to head and damagedSlots, oldest first.
	missingSlots, damagedSlots []uint64
	// absentSlots holds those of missingSlots that have no key.
	absentSlots    []uint64
	checkpointKeys []string
	// hasLatest reports that the latest checkpoint is readable.
	hasLatest bool
	// log reads the history as lastReset has repaired it.
	log       *repolog.Log
	lastReset repostate.ResetSummary
	// checkpoints holds the readable checkpoints, by slot.
	checkpoints map[uint64]*checkpointSummary
	// replacements holds the stored records of those missingSlots that have one.
	replacements map[uint64]*repostate.SlotRecord
}

// checkpointSummary is what every replay needs of a checkpoint.
type checkpointSummary struct {
	state *repostate.State
	// content is the result of describeContent.
	content map[string]bool
}

// readInventory reads the checkpoints before it lists the slots, so that a concurrent writer cannot cause a gap.
func readInventory(ctx context.Context, store objstore.Store, log *repolog.Log, name reponame.Name) (*inventory, error) {
	stored := &inventory{log: log, checkpoints: map[uint64]*checkpointSummary{}}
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
	var err error
	listedHead := stored.head
	if stored.head, err = log.Store.SkipUnlistedSlots(ctx, stored.head); err != nil || stored.head == 0 {
		return nil, cmp.Or(err, repolog.ErrNoLog)
	}
	for slot := uint64(1); slot <= stored.head; slot++ {
		if !isPresent[slot] && slot <= listedHead && len(stored.missingSlots) < maxConfirmedMissingCount {
			if isPresent[slot], err = log.Store.MayHaveSlot(ctx, slot); err != nil {
				return nil, err
			}
		}
		if !isPresent[slot] && slot <= listedHead {
			stored.missingSlots = append(stored.missingSlots, slot)
		}
	}
	stored.absentSlots = stored.missingSlots
	stored.loadLastReset(ctx)
	return stored, nil
}

// loadLastReset asks the newest readable slot. It leaves errors to scanSlots, which reads every slot.
func (i *inventory) loadLastReset(ctx context.Context) {
	const maxAttemptCount = 4
	for slot, attemptCount := i.head, 0; slot > 0 && attemptCount < maxAttemptCount; slot-- {
		if i.isMissing(slot) {
			continue
		}
		var err error
		if i.lastReset, err = i.log.History.LoadLastReset(ctx, slot); err == nil {
			return
		}
		attemptCount++
	}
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
			state, err := log.History.LoadStateAt(ctx, checkpoint.Slot)
			if err := i.addCheckpoint(ctx, state, err); err != nil {
				return err
			}
		}
	}
	latest, err := log.History.Checkpoints.ReadLatestCheckpoint(ctx)
	if err != nil {
		return i.addCheckpoint(ctx, nil, err)
	}
	i.hasLatest = true
	return i.addCheckpoint(ctx, new(repostate.State).ApplyCheckpoint(latest), nil)
}

// addCheckpoint takes the result of reading a checkpoint, and ignores an absent or damaged one.
func (i *inventory) addCheckpoint(ctx context.Context, state *repostate.State, readErr error) error {
	if readErr == nil {
		state, err := expandCohorts(ctx, i.log, state)
		if err != nil {
			return err
		}
		i.checkpoints[state.Slot] = &checkpointSummary{state: state, content: describeContent(state)}
		i.head = max(i.head, state.Slot)
	} else if !errors.Is(readErr, repostate.ErrDamaged) && !errors.Is(readErr, objstore.ErrNotFound) {
		return readErr
	}
	return nil
}

// readSlotCopies returns the missing slots that the tail holds together with the stored slot after their gap.
// Without that slot, the tail may be that of a history which the store lost earlier.
func (i *inventory) readSlotCopies(ctx context.Context, store objstore.Store, log *repolog.Log, name reponame.Name) (map[uint64][]byte, error) {
	copies, err := log.Store.ReadSlotCopies(ctx)
	if err != nil {
		return nil, err
	}
	proven := map[uint64][]byte{}
	for _, slot := range slices.Backward(i.missingSlots) {
		next := proven[slot+1]
		if copies[slot] != nil && slot < i.head && !i.isMissing(slot+1) {
			if next, err = store.Get(ctx, keys.GetSlotKey(name, slot+1), objstore.Range{}); err != nil {
				return nil, err
			}
		}
		if copies[slot] != nil && len(next) > 0 && bytes.Equal(next, copies[slot+1]) {
			proven[slot] = copies[slot]
		}
	}
	return proven, nil
}

// scanSlots sets damagedSlots, which include those that isUnreadable selects.
// It returns the replacements by slot, except those despite which instances serve the log.
func (i *inventory) scanSlots(ctx context.Context, isUnreadable func(context.Context, uint64, error) bool) (map[uint64]*repostate.SlotRecord, error) {
	replacements, previous := map[uint64]*repostate.SlotRecord{}, &repostate.SlotRecord{}
	err := i.visitRecords(ctx, func(slot uint64, record *repostate.SlotRecord, readErr error) error {
		if errors.Is(readErr, repostate.ErrDamaged) || isUnreadable(ctx, slot, readErr) {
			i.damagedSlots = append(i.damagedSlots, slot)
			return nil
		} else if readErr != nil {
			return readErr
		}
		predecessor := previous
		previous = record
		if slot == 1 || predecessor.Slot+1 < slot || record.FollowsRecord(predecessor) || i.lastReset.InterruptsChainAt(slot) {
			return nil
		}
		isContinued, err := i.log.History.IsContinuedByEarlierRelease(ctx, slot)
		if !isContinued {
			replacements[predecessor.Slot] = predecessor
		}
		return err
	})
	i.missingSlots = i.withoutSlots(i.damagedSlots).missingSlots
	return replacements, err
}

// withoutSlots returns the inventory after a deletion of slots.
func (i *inventory) withoutSlots(slots []uint64) *inventory {
	remaining := *i
	remaining.missingSlots = slices.Sorted(slices.Values(slices.Concat(i.missingSlots, slots)))
	return &remaining
}

// visitRecords calls visit for each slot that is not missing, oldest first.
func (i *inventory) visitRecords(ctx context.Context, visit func(slot uint64, record *repostate.SlotRecord, readErr error) error) error {
	slot := uint64(1)
	for _, endSlot := range append(slices.Clone(i.missingSlots), i.head+1) {
		for slot < endSlot && slot <= i.head { // A scan ends at a damaged slot.
			for record, err := range i.log.History.ReadRecords(ctx, slot, min(endSlot-1, i.head)) {
				if err == nil {
					err = i.log.History.LoadRefFiles(ctx, record)
				}
				err = visit(slot, record, err)
				if slot++; err != nil {
					return err
				}
			}
		}
		slot++
	}
	return nil
}

func (i *inventory) isMissing(slot uint64) bool {
	_, found := slices.BinarySearch(i.missingSlots, slot)
	return found
}
