package repair

import (
	"context"
	"errors"
	"fmt"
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
	// Plan supersedes every slot from the first defect on with an empty one.
	Plan  *Plan
	cause error
}

func (e *RollbackError) Unwrap() error { return e.cause }

func (e *RollbackError) Error() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%v. Otherwise pass --force --discard to return %s to slot %d, after which it can be deleted and restored from a backup. "+
		"That discards the missing slots, and these operations:\n", e.cause, e.Plan.name, e.Plan.Records[0].Slot-1)
	for _, record := range e.Plan.DiscardedRecords {
		for _, event := range logevent.ListEvents(record) {
			text.WriteString(event.FormatText())
		}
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
	plan, err := planRollback(ctx, store, logs, name)
	if plan == nil {
		return errors.Join(planErr, err)
	}
	return &RollbackError{Plan: plan, cause: planErr}
}

// planRollback returns nil if the log has no defect after its last erasure.
func planRollback(ctx context.Context, store objstore.Store, logs *repolog.Client, name reponame.Name) (*Plan, error) {
	stored, err := readInventory(ctx, store, logs.Open(name), name)
	if err != nil {
		return nil, err
	}
	plan := &Plan{store: store, name: name, stored: stored, state: new(repostate.State), lastUnprovenSlot: stored.head}
	replacements, err := stored.scanSlots(ctx, plan.addUnreadableSlot)
	if err != nil {
		return nil, err
	}
	defectSlots := slices.Clone(stored.missingSlots)
	for slot := range replacements {
		defectSlots = append(defectSlots, slot+1)
	}
	if len(defectSlots) == 0 || stored.lastReset.ErasesSlot(slices.Min(defectSlots)) {
		return nil, nil
	}
	firstSlot := slices.Min(defectSlots)
	err = stored.visitRecords(ctx, func(slot uint64, record *repostate.Record, readErr error) error {
		if readErr == nil && slot < firstSlot {
			plan.state = plan.state.Apply(record)
		} else if readErr == nil {
			plan.addDiscardedRecord(record, nil)
		}
		return readErr
	})
	if err != nil || plan.state.IsIncomplete {
		return nil, err
	}
	plan.UnexplainedSlots = stored.missingSlots
	plan.appendEmptyRecords(stored.head)
	return plan, nil
}

// appendEmptyRecords supersedes the slots after the state through lastSlot.
func (p *Plan) appendEmptyRecords(lastSlot uint64) {
	for p.state.Slot < lastSlot {
		record := p.state.Decide(nil, repostate.Stamp{Time: p.state.Time})
		p.Records, p.state = append(p.Records, record), p.state.Apply(record)
	}
}
