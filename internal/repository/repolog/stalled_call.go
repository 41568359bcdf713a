package repolog

import (
	"cmp"
	"context"
	"errors"
	"hash/maphash"
	"slices"
	"time"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// CheckMergeNotRolledBack takes the first fresh state of the merge request of ctx, and its target ref.
// It returns ErrUnorderedChange if state was read late, and ref was advanced and then rewound or deleted in a slot that may follow the
// arrival. A merge has no old value, so any advance may be its repetition. See journal/bug-stalled-call-applies-to-later-state.md.
func (l *Log) CheckMergeNotRolledBack(ctx context.Context, state *repostate.State, ref repostate.Ref) error {
	observation, isLate := l.observeFirstState(ctx, state)
	if !isLate {
		return nil
	}
	arrival := observation.arrival.includePause()
	cutoff, lastSlot := l.toWallTime(arrival.time).Add(-maxClockDifference), min(observation.slot, ref.Slot)
	if min(lastSlot, max(state.LastDiscardSlot, state.DeletedSlot)) <= arrival.knownHead {
		return nil
	}
	discardSlot, err := l.requests.findRefChange(ctx, ref.Name, true, min(lastSlot, state.LastDiscardSlot), cutoff)
	if discardSlot = max(discardSlot, min(lastSlot, state.DeletedSlot)); err != nil || discardSlot <= arrival.knownHead {
		return err
	}
	advanceSlot, err := l.requests.findRefChange(ctx, ref.Name, false, discardSlot, cutoff)
	if err != nil {
		return err
	}
	// A fast-forward to a stored commit has an unknown ancestry, and so counts as a discard.
	unverifiedSlot, err := l.requests.findRefChange(ctx, ref.Name, true, discardSlot-1, cutoff)
	if err != nil {
		return err
	}
	if mayUndo, err := l.mayUndoRollback(ctx, max(advanceSlot, unverifiedSlot), discardSlot, arrival); err != nil || mayUndo {
		return cmp.Or(err, ErrUnorderedChange)
	}
	return nil
}

// CheckRefPrecedesArrival takes the first fresh state of the request of ctx, which restores the value pastID that refName lost in replacedSlot.
// It returns ErrUnorderedChange if state was read late, and the ref changed after the arrival, or left pastID again in a slot that may follow it.
func (l *Log) CheckRefPrecedesArrival(ctx context.Context, state *repostate.State, refName string, pastID object.ID, replacedSlot uint64) error {
	observation, isLate := l.observeFirstState(ctx, state)
	if !isLate {
		return nil
	}
	var lastSlot, changedSlot uint64
	push, arrival := &repostate.Push{Updates: []repostate.RefUpdate{{Name: refName}}}, observation.arrival.includePause()
	err := l.ReadRefs(ctx, state, func(refs repostate.RefView) { lastSlot = min(observation.slot, findLastRefChange(refs, state, push)) })
	if err != nil || lastSlot <= arrival.knownHead {
		return err
	}
	cutoff, isLater := l.toWallTime(arrival.time).Add(-maxClockDifference), l.followsArrival
	for _, newID := range []object.ID{pastID, {}} { // These stand for any update and for a deletion.
		slot, err := l.requests.findRefChange(ctx, refName, newID.IsZero(), lastSlot, cutoff)
		if err != nil {
			return err
		}
		changedSlot = max(changedSlot, slot)
		slot, err = l.requests.findAcceptedSlot(ctx, getRepetitionID(&repostate.RefUpdate{Name: refName, Old: pastID, New: newID}), lastSlot, cutoff)
		if err != nil {
			return err
		}
		if isRepeated := slot > replacedSlot; isRepeated || !l.hasStoreClockSample() {
			isLater = l.mayFollowArrival
		}
	}
	if changedSlot == replacedSlot { // The request has an effect only after that change, so it did not wait from before it.
		arrival = observation.arrival
	}
	if follows, err := isLater(ctx, changedSlot, arrival); err != nil || follows { // A revoked credential must not be told to retry.
		return cmp.Or(confirmAccess(ctx, &repostate.Operation{Push: push}), err, ErrUnorderedChange)
	}
	return nil
}

// observeFirstState returns the Observation of the request of ctx, and whether it read state late.
func (l *Log) observeFirstState(ctx context.Context, state *repostate.State) (observation *Observation, isLate bool) {
	observation = l.NewObservation(state.Slot)
	observation.applyRequestLimit(ctx)
	return observation, observation.arrival.isLateAt(observation.advancedAt)
}

// anyRefName stands for the refs after the first maxRepetitionRefCount of a push.
const anyRefName = "*"

// findRefChange is findAcceptedSlot for the last slot that may hold an update of refName with isDiscard.
func (x *requestIndex) findRefChange(ctx context.Context, refName string, isDiscard bool, lastSlot uint64, cutoff time.Time) (uint64, error) {
	namedSlot, err := x.findAcceptedSlot(ctx, getRefChangeID(refName, isDiscard), lastSlot, cutoff)
	if err != nil {
		return 0, err
	}
	unindexedSlot, err := x.findUnindexedUpdate(ctx, lastSlot, cutoff, func(update *repostate.RefUpdate, mayDiscard bool) bool {
		return update.Name == refName && mayDiscard == isDiscard
	})
	return max(namedSlot, unindexedSlot), err
}

func getUnindexedUpdates(push *repostate.Push) []repostate.RefUpdate {
	return push.Updates[min(len(push.Updates), maxRepetitionRefCount):]
}

func isDiscardingUpdate(operation *repostate.Operation, update *repostate.RefUpdate) bool {
	return operation.Merges == nil && update.MayDiscardObjects()
}

// findUnindexedUpdate is findAcceptedSlot for the updates that the index holds under anyRefName. It reads their slots.
func (x *requestIndex) findUnindexedUpdate(
	ctx context.Context, lastSlot uint64, cutoff time.Time, isMatch func(update *repostate.RefUpdate, isDiscard bool) bool,
) (uint64, error) {
	hasMatch := func(decision repostate.Decision) bool {
		operation := decision.Operation
		return decision.Verdict.IsAccepted() && operation.Push != nil && slices.ContainsFunc(getUnindexedUpdates(operation.Push), func(update repostate.RefUpdate) bool {
			return update.Old != update.New && isMatch(&update, isDiscardingUpdate(operation, &update))
		})
	}
	var matchedSlot uint64
	for _, isDiscard := range []bool{false, true} {
		for nextSlot := lastSlot; nextSlot > matchedSlot; {
			slot, err := x.findAcceptedSlot(ctx, getRefChangeID(anyRefName, isDiscard), nextSlot, cutoff)
			if err != nil {
				return 0, err
			}
			if slot <= matchedSlot {
				break
			}
			record, err := x.reader.ReadRecord(ctx, slot)
			if err != nil {
				return 0, reportGap(err)
			}
			if nextSlot = slot - 1; slices.ContainsFunc(record.Decisions, hasMatch) {
				matchedSlot = slot
			}
		}
	}
	return matchedSlot, nil
}

// appendRefChangeIDs appends the distinct results of getRefChangeID for the updates of operation.
func appendRefChangeIDs(ids []repostate.RequestID, operation *repostate.Operation) []repostate.RequestID {
	firstIndex := len(ids)
	for index := 0; operation.Push != nil && index < len(operation.Push.Updates); index++ {
		update, refName := &operation.Push.Updates[index], anyRefName
		if index < maxRepetitionRefCount {
			refName = update.Name
		}
		if id := getRefChangeID(refName, isDiscardingUpdate(operation, update)); update.Old != update.New && !slices.Contains(ids[firstIndex:], id) {
			ids = append(ids, id)
		}
	}
	return ids
}

// MarkUnknownIfKeyed wraps ErrUnorderedChange in ErrOutcomeUnknown unless id is 0, because another copy of the request may be applied.
// A balancer would also resend the request after status 503, and that copy would apply as a new arrival.
func MarkUnknownIfKeyed(err error, id repostate.RequestID) error {
	if id != 0 && errors.Is(err, ErrUnorderedChange) {
		return markOutcomeUnknown(err)
	}
	return err
}

// getRefChangeID returns the ID in the requestIndex of the updates of refName that may discard commits, or of all its other updates.
func getRefChangeID(refName string, isDiscard bool) repostate.RequestID {
	type refChange struct {
		name      string
		isDiscard bool
	}
	return repostate.RequestID(maphash.Comparable(repetitionSeed, refChange{refName, isDiscard}))
}
