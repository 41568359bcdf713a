package repair

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/logevent"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// RollbackError is an ErrUnrepairable for a log that no instance can read, and that only a return to its intact start makes usable.
type RollbackError struct {
	// Plan supersedes every slot from the first defect that no checkpoint covers with an empty one.
	Plan  *Plan
	cause error
	// keptSlot is the last slot whose state Plan keeps. absentPackKey, unless empty, is a pack of that state which the store lacks.
	keptSlot      uint64
	absentPackKey string
}

func (e *RollbackError) Unwrap() error { return e.cause }

func (e *RollbackError) Error() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%v. Otherwise pass --force --discard to return %s to slot %d, after which it can be deleted and restored from a backup. "+
		"That discards the missing slots, and these operations:\n", e.cause, e.Plan.name, e.keptSlot)
	for _, record := range e.Plan.DiscardedRecords {
		for _, event := range logevent.ListEvents(record) {
			text.WriteString(event.FormatText())
		}
	}
	if e.absentPackKey != "" {
		fmt.Fprintf(&text, "The result cannot be cloned, because its pack %s is absent. It can only be deleted.\n", e.absentPackKey)
	}
	return text.String()
}

// OfferRollback returns planErr, the error of NewPlan, as a *RollbackError if nothing else can make the log readable.
func OfferRollback(ctx context.Context, store objstore.Store, logs *repolog.Client, name reponame.Name, planErr error) error {
	_, hasLostHistory := errors.AsType[*LostHistoryError](planErr)
	_, hasConflict := errors.AsType[*ConflictError](planErr)
	if !errors.Is(planErr, ErrUnrepairable) || hasLostHistory || hasConflict {
		return planErr
	}
	if _, err := logs.Open(name).ReadState(ctx, repolog.Fresh); err == nil { // A checkpoint has the current state.
		return planErr
	}
	rollback, err := planRollback(ctx, store, logs, name)
	if rollback == nil || err != nil {
		return errors.Join(planErr, err)
	}
	rollback.cause = planErr
	return rollback
}

// planRollback returns nil if the log has no defect after its last erasure.
func planRollback(ctx context.Context, store objstore.Store, logs *repolog.Client, name reponame.Name) (*RollbackError, error) {
	stored, err := readInventory(ctx, store, logs.Open(name), name)
	if err != nil {
		return nil, err
	}
	plan := &Plan{store: store, name: name, stored: stored, lastUnprovenSlot: stored.head}
	replacements, err := stored.scanSlots(ctx, plan.addUnreadableSlot)
	if err != nil {
		return nil, err
	}
	defectSlots := slices.Clone(stored.missingSlots)
	for slot := range replacements {
		defectSlots = append(defectSlots, slot+1)
	}
	if slices.Sort(defectSlots); len(defectSlots) == 0 || stored.lastReset.ErasesSlot(defectSlots[0]) {
		return nil, nil
	}
	plan.state = stored.findRollbackStart(ctx, defectSlots)
	lostCount, _ := slices.BinarySearch(defectSlots, plan.state.Slot+1)
	for _, slot := range defectSlots[:lostCount] {
		plan.Records = append(plan.Records, &repostate.SlotRecord{Slot: slot, Stamp: repostate.Stamp{Time: plan.state.Time}, IsLost: true})
	}
	err = stored.visitRecords(ctx, func(slot uint64, record *repostate.SlotRecord, readErr error) error {
		if readErr == nil && slot >= defectSlots[lostCount] {
			plan.addDiscardedRecord(record, nil)
		} else if readErr == nil && slot > plan.state.Slot {
			plan.state = plan.state.Apply(record)
		}
		return readErr
	})
	if err != nil || plan.state.IsIncomplete {
		return nil, err
	}
	rollback := &RollbackError{Plan: plan, keptSlot: plan.state.Slot}
	plan.UnexplainedSlots = stored.missingSlots
	plan.appendEmptyRecords(stored.head)
	rollback.absentPackKey, _ = plan.findAbsentPack(ctx) // An unreadable pack must not prevent the rollback.
	return rollback, nil
}

// findRollbackStart returns the state of the newest checkpoint that stands for the missing slots before it, or else the initial state.
func (i *inventory) findRollbackStart(ctx context.Context, defectSlots []uint64) *repostate.State {
	for _, slot := range slices.Backward(slices.Sorted(maps.Keys(i.checkpoints))) {
		state := i.checkpoints[slot].state
		lostCount, _ := slices.BinarySearch(defectSlots, slot+1)
		if lostCount == 0 || lostCount == len(defectSlots) || needsHistory(state, defectSlots[0]) ||
			slices.ContainsFunc(defectSlots[:lostCount], func(slot uint64) bool { return !i.isMissing(slot) }) {
			continue
		}
		if !i.isMissing(slot + 1) {
			if next, err := i.log.History.ReadRecord(ctx, slot+1); err == nil && next.FollowsState(state) {
				return state
			}
		} else if record, err := i.log.History.ReadRecord(ctx, slot); i.isMissing(slot) || err == nil && record.GetPosition() == state.GetPosition() {
			return state
		}
	}
	return new(repostate.State)
}

// appendEmptyRecords supersedes the slots after the state through lastSlot.
func (p *Plan) appendEmptyRecords(lastSlot uint64) {
	for p.state.Slot < lastSlot {
		record := p.state.Decide(nil, repostate.Stamp{Time: p.state.Time})
		p.Records, p.state = append(p.Records, record), p.state.Apply(record)
	}
}
