package commit

import (
	"context"
	"errors"

	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// CopyHints describes the copies of a push, and so bounds the slots that may hold an accepted one.
// The zero value suits a push whose copies all move the same ref from the same old value.
type CopyHints struct {
	// MayLackFingerprint means that an accepted copy may have moved no ref, or have had another old value.
	MayLackFingerprint bool
	// LacksSharedObject, if not nil, reports whether state lacks an object that every accepted copy adds.
	LacksSharedObject func(ctx context.Context, state *repostate.State) (bool, error)
	// LacksNewValues, if not nil, reports whether state lacks the new value of each of updates, and none of them is a deletion.
	LacksNewValues func(ctx context.Context, state *repostate.State, updates []repostate.RefUpdate) (bool, error)
	// ReadFormerState, if not nil, returns a fresh state of a former name of the repository, whose rename has ended.
	ReadFormerState func(ctx context.Context, name reponame.Name) (*repostate.State, error)
}

// findDisplacedCopy returns the slot of an accepted copy of operation that state has forgotten, or 0. For a
// push that has no verdict yet, it finds only a copy after which the old values can hold again.
func (w *Write) findDisplacedCopy(ctx context.Context, state *repostate.State, operation *repostate.Operation, isRejected bool) (uint64, error) {
	horizon := state.GetPushHorizon()
	if !w.request.CopyHints.MayLackFingerprint {
		if err := w.log.ReadRefs(ctx, state, func(refs repostate.RefView) { horizon = refs.GetRequestHorizon(operation) }); err != nil {
			return 0, err
		}
		if operation.Push != nil && !isRejected { // Fast-forward updates never return to a value.
			horizon = min(horizon, max(state.LastDiscardSlot, state.DeletedSlot))
		}
	}
	// An old state.Time does not end the search: it may come from a slow clock, and only slots have a LatestTime.
	query := slotQuery{ids: appendRequestID(nil, operation), cutoff: w.getArrivalTime().Add(-maxSearchedAge)}
	acceptedSlot, missingSlot := w.committer.requests.scanEntries(query, horizon)
	if missingSlot == 0 {
		return acceptedSlot, nil
	}
	horizon, err := w.request.CopyHints.limitSearch(ctx, state, state.ValidationFloor, missingSlot)
	if err != nil {
		return 0, err
	}
	acceptedSlot, err = w.committer.requests.findSlot(ctx, query, horizon)
	if errors.Is(err, repostate.ErrDamaged) && w.log.StoreClock.IsBefore(state.Time.ToTime(), query.cutoff) {
		return 0, nil // A lost slot of an idle log must not fail every keyed write.
	}
	return acceptedSlot, err
}

// limitSearch returns the last slot up to horizon in which a copy may have added its objects. state has dropped none after lossSlot.
func (h CopyHints) limitSearch(ctx context.Context, state *repostate.State, lossSlot, horizon uint64) (uint64, error) {
	if h.LacksSharedObject == nil || horizon <= lossSlot {
		return horizon, nil
	}
	lacksSharedObject, err := h.LacksSharedObject(ctx, state)
	if lacksSharedObject {
		horizon = lossSlot
	}
	return horizon, err
}

// selectUpdates returns the hints for a copy of any one of updates.
func (h CopyHints) selectUpdates(updates []repostate.RefUpdate) CopyHints {
	if h.LacksNewValues != nil {
		h.LacksSharedObject = func(ctx context.Context, state *repostate.State) (bool, error) {
			return h.LacksNewValues(ctx, state, updates)
		}
	}
	if len(updates) == 0 {
		h.LacksSharedObject = nil
	}
	return h
}
