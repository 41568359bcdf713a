package repolog

import (
	"context"
	"fmt"
	"slices"

	"github.com/veltrane/packlog/internal/repository/repostate"
)

// maxResendSlotCount bounds the search for the first copy of a push without an idempotency key.
const maxResendSlotCount = 4096

// ErrPossibleResend reports a stale push that may be the copy of an applied one, or another client's equal push.
var ErrPossibleResend = fmt.Errorf("%w: a push with the same actor and updates was applied", ErrOutcomeUnknown)

// CheckNotResent takes the updates of a stale push without an idempotency key. It returns
// ErrPossibleResend if the last push to move its first ref from the old value has the same actor and updates.
func (o *Observation) CheckNotResent(ctx context.Context, actor string, updates []repostate.RefUpdate) error {
	state, first := o.log.getState(), updates[0]
	lastSlot, err := o.CopyHints.limitHorizon(ctx, state, state.Slot)
	if err != nil {
		return markOutcomeUnknown(err)
	}
	isCompeting := func(update repostate.RefUpdate) bool {
		return update.Name == first.Name && update.Old == first.Old && update.Old != update.New
	}
	isEqual := func(left, right repostate.RefUpdate) bool {
		return left.Name == right.Name && left.Old == right.Old && left.New == right.New
	}
	for record, err := range o.log.ReadRecordsBackward(ctx, state.Slot-min(state.Slot, maxResendSlotCount), lastSlot) {
		if err != nil {
			return markOutcomeUnknown(err)
		}
		if o.isExpired(record) {
			break
		}
		for _, decision := range record.Decisions {
			switch push := decision.Operation.Push; {
			case push == nil || !decision.Verdict.IsAccepted() || !slices.ContainsFunc(push.Updates, isCompeting):
			case decision.Operation.Actor == actor && slices.EqualFunc(push.Updates, updates, isEqual):
				return ErrPossibleResend
			default:
				return nil
			}
		}
	}
	return nil
}
