package merge

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/repository/revwalk"
)

// refHistory is what the slots after afterSlot, through lastSlot, say about the merge requests for one ref.
type refHistory struct {
	target              *target
	afterSlot, lastSlot uint64
	// startSlot is that of the state in which the call has looked up its own key.
	startSlot uint64
	outcomes  map[repostate.MergeRequestID][]slotOutcome
	// rewindSlot is the last slot that deleted the ref or removed commits from it.
	rewindSlot uint64
	// mergeSlotByCommit and mergedCommitsByRef describe the sources that were merged.
	mergeSlotByCommit  map[object.ID]uint64
	mergedCommitsByRef map[string][]object.ID
}

// slotOutcome is an outcome and the slot that holds it.
type slotOutcome struct {
	repostate.MergeOutcome
	slot uint64
	// basisSlot is the slot of the state on which the sources were merged.
	basisSlot uint64
	// recentUpdates, unless it is empty, describes the history of the tip of each result.
	recentUpdates []repostate.RecentUpdate
	// unconfirmed has the number and the stamp of the slot if the call has only read it, and is otherwise nil.
	unconfirmed *repostate.SlotRecord
	// unconfirmedPack is the pack of the push in unconfirmed, or nil.
	unconfirmedPack *repostate.Pack
	// isUnlogged means that the outcome needs no push, and that no slot holds it. slot is then basisSlot.
	isUnlogged bool
}

// newOutcome returns the outcome of request without results.
func newOutcome(request *repostate.MergeRequest, refusal repostate.Verdict) repostate.MergeOutcome {
	outcome := repostate.MergeOutcome{RequestID: request.ID, Actor: request.Actor, Refusal: refusal}
	if request.ID.GetKey() != 0 {
		outcome.ObservedSlot = request.ObservedSlot
		// The log keeps the refusal, and a client chooses the length of a name that does not exist.
		outcome.Refusal.Ref, outcome.Refusal.Message = fmt.Sprintf("%.2000s", refusal.Ref), fmt.Sprintf("%.4000s", refusal.Message)
	}
	return outcome
}

func newUnloggedRefusal(request *repostate.MergeRequest, refusal repostate.Verdict) slotOutcome {
	return slotOutcome{MergeOutcome: newOutcome(request, refusal), isUnlogged: true}
}

func newRefHistory(target *target) *refHistory {
	slot := target.state.Slot
	return &refHistory{
		target: target, afterSlot: slot, lastSlot: slot, startSlot: slot, outcomes: map[repostate.MergeRequestID][]slotOutcome{},
		mergeSlotByCommit: map[object.ID]uint64{}, mergedCommitsByRef: map[string][]object.ID{},
	}
}

// readMissingSlots reads the slots that the history lacks after afterSlot, through the target's state.
func (h *refHistory) readMissingSlots(ctx context.Context, afterSlot uint64) error {
	state := h.target.state
	afterSlot = min(afterSlot, h.afterSlot)
	lastRelevantSlot := max(h.target.ref.Slot, state.EmptyMergeSlot)
	if h.target.ref.ID.IsZero() {
		lastRelevantSlot = state.Slot
	}
	for _, bounds := range [][2]uint64{{afterSlot, h.afterSlot}, {h.lastSlot, state.Slot}} {
		for record, err := range h.target.repo.Log.History.ReadCachedRecords(ctx, bounds[0]+1, min(bounds[1], lastRelevantSlot)) {
			if err == nil {
				err = h.addRecord(ctx, record)
			}
			if err != nil {
				return err
			}
		}
	}
	h.afterSlot, h.lastSlot = afterSlot, state.Slot
	return nil
}

// readLastBatch extends the history to the last batch if the state has leases, which that batch may have made obsolete. It ignores errors.
func (h *refHistory) readLastBatch(ctx context.Context) {
	const maxSlotAge = 64
	state := h.target.state
	if slot := max(h.target.ref.Slot, state.EmptyMergeSlot); len(state.RefLeases) > 0 && slot > state.Floor && slot+maxSlotAge > state.Slot {
		_ = h.readMissingSlots(ctx, slot-1)
	}
}

func (h *refHistory) addRecord(ctx context.Context, record *repostate.SlotRecord) error {
	for _, decision := range record.Decisions {
		push := decision.Operation.Push
		if push == nil || !decision.Verdict.IsAccepted() {
			continue
		}
		index := slices.IndexFunc(push.Updates, func(update repostate.RefUpdate) bool { return update.Name == h.target.refName })
		if index < 0 {
			continue
		}
		if merges := decision.Operation.Merges; merges != nil {
			h.addOutcomes(slotOutcome{
				slot: record.Slot, basisSlot: decision.Operation.GetObservedSlot(),
				unconfirmed: &repostate.SlotRecord{Slot: record.Slot, Stamp: record.Stamp}, unconfirmedPack: decision.Operation.Pack,
			}, merges)
		}
		isFastForward, err := h.isFastForward(ctx, push.Updates[index])
		if err != nil {
			return err
		}
		if !isFastForward {
			h.rewindSlot = max(h.rewindSlot, record.Slot)
		}
	}
	return nil
}

// addOutcomes adds each outcome of merges with the other fields of position.
func (h *refHistory) addOutcomes(position slotOutcome, merges *repostate.MergeBatch) {
	position.recentUpdates = merges.RecentUpdates
	for _, outcome := range merges.Outcomes {
		position.MergeOutcome = outcome
		h.outcomes[outcome.RequestID] = append(h.outcomes[outcome.RequestID], position)
		for _, source := range outcome.ListMergedSources() {
			h.mergeSlotByCommit[source.Commit] = max(h.mergeSlotByCommit[source.Commit], position.slot)
			if source.Ref != "" {
				h.mergedCommitsByRef[source.Ref] = append(h.mergedCommitsByRef[source.Ref], source.Commit)
			}
		}
	}
}

func (h *refHistory) isFastForward(ctx context.Context, update repostate.RefUpdate) (bool, error) {
	if !update.MayDiscardObjects() || update.New.IsZero() {
		return !update.MayDiscardObjects(), nil
	}
	return containsCommit(ctx, h.target.repo.OpenObjects(h.target.state), update.New, update.Old)
}

// containsCommit reports whether the commit tip reaches commit. It is false if one of them was pruned.
func containsCommit(ctx context.Context, objects *odb.View, tip, commit object.ID) (bool, error) {
	if tip == commit {
		return true, nil
	}
	isAncestor, err := revwalk.NewWalker(objects).IsAncestor(ctx, commit, tip)
	if errors.Is(err, odb.ErrNotFound) {
		return false, nil
	}
	return isAncestor, err
}

// findOutcome returns the first outcome of request or of a concurrent copy. One up to its observed slot belongs to an earlier use of its key.
func (h *refHistory) findOutcome(request repostate.MergeRequestHeader) (first slotOutcome, found bool) {
	for _, outcome := range h.outcomes[request.ID] {
		if outcome.slot > request.ObservedSlot && (!found || outcome.slot < first.slot) {
			first, found = outcome, true
		}
	}
	return first, found
}

func (h *refHistory) isDecided(request repostate.MergeRequestHeader) bool {
	_, found := h.findOutcome(request)
	return found
}

// hasDecidedKey reports whether request or a concurrent copy has a verdict on its key, which need not be in a push.
// It is also true if the call was paused for so long that the state may have dropped such a verdict.
func (h *refHistory) hasDecidedKey(request repostate.MergeRequestHeader) bool {
	state, key := h.target.state, request.ID.GetKey()
	return key != 0 && (state.FindRequestKey(key) > request.ObservedSlot || state.RecordHorizons.RequestKeys > max(request.ObservedSlot, h.startSlot))
}

// isObsolete reports whether the ref is no longer the one that entry was meant for. The history must cover its observed slot.
func (h *refHistory) isObsolete(entry repostate.MergeRequestHeader) bool {
	return entry.ObservedSlot < max(h.rewindSlot, h.target.state.DeletedSlot)
}

// checkObsolescence returns the rejection of a request that no call may decide any more. The history must cover its observed slot.
func (h *refHistory) checkObsolescence(request *repostate.MergeRequest) error {
	switch {
	case request.RequiresUnchangedRef && h.target.ref.Slot > request.ObservedSlot:
		return h.target.newRejection(repostate.Stale, "ref was updated during the request")
	case h.isObsolete(request.MergeRequestHeader):
		return h.target.newRejection(repostate.Stale, "ref was rewound or deleted during the request")
	}
	return nil
}

// precedesPruning reports whether the sources of entry may have been pruned, so that only its own call may merge them.
func (h *refHistory) precedesPruning(entry repostate.MergeRequestHeader) bool {
	return entry.ObservedSlot < h.target.state.ValidationFloor
}

// isPending reports whether any call may decide entry on the target's state.
func (h *refHistory) isPending(ctx context.Context, entry repostate.MergeRequestHeader) (bool, error) {
	if h.precedesPruning(entry) || h.hasDecidedKey(entry) {
		return false, nil
	}
	err := h.readMissingSlots(ctx, entry.ObservedSlot)
	return !h.isDecided(entry) && !h.isObsolete(entry), err
}
