package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/logevent"
	"github.com/veltrane/packlog/internal/repository/logstore"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// logReader reads logs that may have gaps and damaged slots.
type logReader struct {
	inventory *inventory
	// logs cannot write, so that reading a log stores and deletes no checkpoint.
	logs *repolog.Client
}

// listLog returns the listing of name with its last reset.
func (r *logReader) listLog(ctx context.Context, name reponame.Name) (*listing, error) {
	listed, err := r.inventory.listName(ctx, name)
	if err != nil {
		return nil, err
	}
	for slots := listed.slots; len(slots) > 0; {
		last, err := r.findIntactRecord(ctx, listed, slices.Backward(slots))
		if err != nil || last == nil || last.LastResetSlot == 0 {
			return listed, err
		}
		record, err := r.readIntactRecord(ctx, listed, last.LastResetSlot)
		if err != nil {
			return nil, err
		} else if record != nil && record.GetReset() != nil {
			listed.reset, listed.resetSummary = record.GetReset(), record.GetReset().GetSummary()
			break
		}
		index, _ := slices.BinarySearch(slots, min(last.LastResetSlot, last.Slot))
		slots = slots[:index]
	}
	return listed, nil
}

// replayLog applies slots 1 through lastSlot of the repaired history, and stops early at one that is
// missing, damaged or of another history. visit, unless nil, receives the result after each slot.
func (r *logReader) replayLog(ctx context.Context, listed *listing, lastSlot uint64, visit func(*history) error) (*history, error) {
	h, reset := newHistory(&repostate.State{}), listed.resetSummary
	for slot := uint64(1); slot <= lastSlot; {
		for record, err := range r.readRecords(ctx, listed, slot, lastSlot) {
			if err != nil && !isMissingOrDamaged(err) {
				return nil, err
			}
			follows := err == nil && (record.GetReset() != nil ||
				slot == h.state.Slot+1 && (record.FollowsState(h.state) || reset.SupersedesSlot(slot) || reset.SupersedesSlot(slot-1)))
			if !follows && !reset.ErasesSlot(slot) { // An erasure needs no earlier slot.
				return h, nil
			}
			if err != nil {
				h.erasedGaps = append(h.erasedGaps, slot)
			}
			if slot++; !follows {
				continue
			}
			if err := r.replayRecord(ctx, listed, h, record, visit); err != nil {
				return nil, err
			}
		}
	}
	return h, nil
}

func (r *logReader) replayRecord(ctx context.Context, listed *listing, h *history, record *repostate.SlotRecord, visit func(*history) error) error {
	if err := r.loadRefFiles(ctx, listed, record); err != nil {
		return err
	}
	if h.applyRecord(listed.name, record); visit == nil {
		return nil
	}
	return visit(h)
}

// loadRefFiles takes an unreadable file as lost.
func (r *logReader) loadRefFiles(ctx context.Context, listed *listing, record *repostate.SlotRecord) error {
	read := logstore.NewRefFileReader(ctx, r.logs.Open(listed.name).Store.Bucket)
	return record.LoadRefFiles(func(key string) ([]byte, error) {
		content, err := read(key)
		if isUnreadable(err) {
			return nil, nil
		}
		return content, err
	})
}

// readRecords yields the records from firstSlot on, at least one and at most through lastSlot. It reads no superseded slot.
func (r *logReader) readRecords(ctx context.Context, listed *listing, firstSlot, lastSlot uint64) iter.Seq2[*repostate.SlotRecord, error] {
	superseded := listed.resetSummary.SupersededSlots
	index, isSuperseded := slices.BinarySearch(superseded, firstSlot)
	if isSuperseded {
		return func(yield func(*repostate.SlotRecord, error) bool) {
			yield(repostate.DecodeRecord(listed.reset.Substitutes[index].Frame, firstSlot))
		}
	} else if index < len(superseded) {
		lastSlot = min(lastSlot, superseded[index]-1)
	}
	return r.logs.Open(listed.name).History.ReadRecords(ctx, firstSlot, lastSlot)
}

// readIntactRecord returns nil for a slot that is missing or damaged.
func (r *logReader) readIntactRecord(ctx context.Context, listed *listing, slot uint64) (*repostate.SlotRecord, error) {
	for record, err := range r.readRecords(ctx, listed, slot, slot) {
		if !isMissingOrDamaged(err) {
			return record, err
		}
	}
	return nil, nil
}

// isUnreadable reports whether the store fails the reads of one key while it serves others.
func isUnreadable(err error) bool { return errors.Is(err, objstore.ErrCorrupt) }

func isMissingOrDamaged(err error) bool {
	return errors.Is(err, objstore.ErrNotFound) || errors.Is(err, repostate.ErrDamaged)
}

// readUploadedChanges returns the changes by users that the upload with key proposes, and none if it is damaged.
func (r *logReader) readUploadedChanges(ctx context.Context, name reponame.Name, key string) ([]logevent.Event, error) {
	record, err := r.readProposedRecord(ctx, name, key)
	if record == nil {
		return nil, err
	}
	return listUserChanges(record), nil
}

// readProposedRecord returns the earliest slot that could accept the upload with key, or nil if that is damaged.
func (r *logReader) readProposedRecord(ctx context.Context, name reponame.Name, key string) (*repostate.SlotRecord, error) {
	if r.inventory.isDamaged(key) {
		return nil, nil
	}
	operation, err := r.logs.Open(name).Writer.ReadUploadedOperation(ctx, key)
	if err != nil && !isUnreadable(err) {
		return nil, err
	} else if operation == nil {
		return nil, nil
	}
	return &repostate.SlotRecord{Slot: parseBaseSlot(key) + 1, Decisions: repostate.DecisionList{{Operation: operation}}}, nil
}

func (r *logReader) loadPinnedState(ctx context.Context, source *listing, pin repostate.Pin) (*repostate.State, error) {
	before, err := r.replayLog(ctx, source, pin.Slot-1, nil)
	if err != nil {
		return nil, err
	}
	record, err := r.readIntactRecord(ctx, source, pin.Slot)
	if record == nil {
		return nil, cmp.Or(err, fmt.Errorf("slot %d has vanished: %w", pin.Slot, ErrBucketInUse))
	}
	if err := r.loadRefFiles(ctx, source, record); err != nil {
		return nil, err
	}
	return before.state.ApplyThrough(record, pin.ID), nil
}

// findIntactRecord returns the first of slots that is intact, or nil.
func (r *logReader) findIntactRecord(ctx context.Context, listed *listing, slots iter.Seq2[int, uint64]) (record *repostate.SlotRecord, err error) {
	for _, slot := range slots {
		if record, err = r.readIntactRecord(ctx, listed, slot); record != nil || err != nil {
			break
		}
	}
	return record, err
}

// visitIntactRecords calls visit for each of slots that is intact.
func (r *logReader) visitIntactRecords(ctx context.Context, listed *listing, slots []uint64, visit func(*repostate.SlotRecord)) error {
	for _, slot := range slots {
		if record, err := r.readIntactRecord(ctx, listed, slot); err != nil {
			return err
		} else if record != nil {
			visit(record)
		}
	}
	return nil
}

// loadFrozenState returns the last state of the repository under the old name of rename, or nil if the log no longer has it.
func (r *logReader) loadFrozenState(ctx context.Context, source *listing, rename departure) (*repostate.State, error) {
	frozen, err := r.replayLog(ctx, source, rename.redirectSlot-1, nil)
	if err != nil || !frozen.state.Exists() {
		return nil, err
	}
	return frozen.state, nil
}

// readCheckpoint returns nil unless key holds an intact checkpoint of a slot after afterSlot.
func (r *logReader) readCheckpoint(ctx context.Context, name reponame.Name, key string, afterSlot uint64) (checkpoint *repostate.Checkpoint, err error) {
	checkpoints := r.logs.Open(name).History.Checkpoints
	if numbered, ok := keys.ParseCheckpointKey(key); ok && numbered.Slot > afterSlot {
		checkpoint, err = checkpoints.ReadCheckpoint(ctx, numbered)
	} else if key == keys.GetLatestKey(name) {
		checkpoint, err = checkpoints.ReadLatestCheckpoint(ctx)
	}
	if isMissingOrDamaged(err) || err == nil && (checkpoint == nil || checkpoint.Metadata.Slot <= afterSlot) {
		return nil, nil
	}
	return checkpoint, err
}

// findLastKnownSlot returns the highest slot that the name of a key, the latest checkpoint or the tail proves to have existed.
func (r *logReader) findLastKnownSlot(ctx context.Context, listed *listing) (uint64, error) {
	slot := listed.findLastNamedSlot()
	if latestKey := keys.GetLatestKey(listed.name); slices.Contains(listed.derivedKeys, latestKey) {
		if latest, err := r.readCheckpoint(ctx, listed.name, latestKey, slot); err != nil {
			return 0, err
		} else if latest != nil {
			slot = latest.Metadata.Slot
		}
	}
	if !slices.Contains(listed.derivedKeys, keys.GetTailKey(listed.name)) {
		return slot, nil
	}
	copies, err := r.logs.Open(listed.name).Store.ReadSlotCopies(ctx)
	for copiedSlot := range copies {
		slot = max(slot, copiedSlot)
	}
	return slot, err
}
