package repolog

import (
	"context"
	"hash/maphash"

	"github.com/veltrane/packlog/internal/repository/repostate"
)

// CheckMergeNotRolledBack takes the first fresh state of the merge request of ctx, which the caller has just read, and its target ref.
// It returns ErrUnorderedChange if state was read late, and ref was advanced and then rewound or deleted in slots that may follow the
// arrival. A merge has no old value, so any advance may be its repetition. See journal/bug-stalled-call-applies-to-later-state.md.
func (l *Log) CheckMergeNotRolledBack(ctx context.Context, state *repostate.State, ref repostate.Ref) error {
	observation := l.NewObservation(state.Slot)
	observation.applyRequestLimit(ctx)
	arrival := observation.arrival
	if observation.advancedAt.Sub(arrival.time) <= maxFirstHeadDelay {
		return nil
	}
	cutoff, lastSlot := l.toWallTime(arrival.time).Add(-maxClockDifference), min(observation.slot, ref.Slot)
	if min(lastSlot, max(state.LastDiscardSlot, state.DeletedSlot)) <= arrival.knownHead {
		return nil
	}
	discardSlot, err := l.requests.findAcceptedSlot(ctx, getRefChangeID(ref.Name, true), min(lastSlot, state.LastDiscardSlot), cutoff)
	if discardSlot = max(discardSlot, min(lastSlot, state.DeletedSlot)); err != nil || discardSlot <= arrival.knownHead {
		return err
	}
	advanceSlot, err := l.requests.findAcceptedSlot(ctx, getRefChangeID(ref.Name, false), discardSlot, cutoff)
	if err != nil || advanceSlot <= arrival.knownHead {
		return err
	}
	return ErrUnorderedChange
}

// appendRefChangeIDs appends the result of getRefChangeID for each of the first maxRepetitionRefCount updates of operation.
func appendRefChangeIDs(ids []repostate.RequestID, operation *repostate.Operation) []repostate.RequestID {
	for index := 0; operation.Push != nil && index < min(len(operation.Push.Updates), maxRepetitionRefCount); index++ {
		if update := &operation.Push.Updates[index]; update.Old != update.New {
			ids = append(ids, getRefChangeID(update.Name, operation.Merges == nil && update.MayDiscardObjects()))
		}
	}
	return ids
}

// getRefChangeID returns the ID in the requestIndex of the updates of refName that may discard commits, or of all its other updates.
func getRefChangeID(refName string, isDiscard bool) repostate.RequestID {
	type refChange struct {
		name      string
		isDiscard bool
	}
	return repostate.RequestID(maphash.Comparable(repetitionSeed, refChange{refName, isDiscard}))
}
