package commit

import (
	"context"
	"fmt"
	"slices"

	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// maxResendSlotCount bounds the search for the first copy of a push without an idempotency key.
const maxResendSlotCount = 4096

// ErrPossibleResend reports a stale push that may be the copy of an applied one, or another client's equal push.
var ErrPossibleResend = fmt.Errorf("%w: a push with the same actor and updates was applied", repolog.ErrOutcomeUnknown)

// CheckNotResent takes the updates of a stale push without an idempotency key. It returns
// ErrPossibleResend if the last push to move its stale ref from the old value has the same actor and updates.
func (w *Write) CheckNotResent(ctx context.Context, updates []repostate.RefUpdate) error {
	state := w.log.Reader.GetState()
	stale, err := w.findStaleUpdate(ctx, state, updates)
	if err != nil {
		return markOutcomeUnknown(err)
	}
	lastSlot, err := w.request.CopyHints.limitSearch(ctx, state, state.ValidationFloor, state.Slot)
	if err != nil {
		return markOutcomeUnknown(err)
	}
	isCompeting := func(update repostate.RefUpdate) bool {
		return update.Name == stale.Name && update.Old == stale.Old && update.Old != update.New
	}
	isEqual := func(left, right repostate.RefUpdate) bool {
		return left.Name == right.Name && left.Old == right.Old && left.New == right.New
	}
	for record, err := range w.log.History.ReadRecordsBackward(ctx, state.Slot-min(state.Slot, maxResendSlotCount), lastSlot) {
		if err != nil {
			return markOutcomeUnknown(err)
		}
		if w.isExpired(record) {
			break
		}
		for _, decision := range record.Decisions {
			switch push := decision.Operation.Push; {
			case push == nil || !decision.Verdict.IsAccepted() || !slices.ContainsFunc(push.Updates, isCompeting):
			case decision.Operation.Actor == w.request.Actor && slices.EqualFunc(push.Updates, updates, isEqual):
				return ErrPossibleResend
			default:
				return nil
			}
		}
	}
	return nil
}

// findStaleUpdate returns the update that state rejects. Its ref has just moved, so a search for that move ends early.
func (w *Write) findStaleUpdate(ctx context.Context, state *repostate.State, updates []repostate.RefUpdate) (repostate.RefUpdate, error) {
	observedSlot := w.GetObservedSlot()
	operation := &repostate.Operation{ValidatedAt: state.Slot, ObservedAt: &observedSlot, Push: &repostate.Push{Format: state.Format, Updates: updates}}
	var verdict repostate.Verdict
	err := w.log.ReadRefs(ctx, state, func(refs repostate.RefView) { verdict = refs.EvaluateOperation(operation) })
	return updates[max(0, slices.IndexFunc(updates, func(update repostate.RefUpdate) bool { return update.Name == verdict.Ref }))], err
}
