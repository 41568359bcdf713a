package recovery

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// maxSubstitutedStates bounds the incomplete states for which substitutes are tried, since each try reads every pack.
const maxSubstitutedStates = 4

// scanName returns the draft of name. If the store fails the reads of one of its keys, that may be intact, so nothing is discarded.
func (p *planner) scanName(ctx context.Context, name reponame.Name) (*draft, error) {
	result, readErr := p.draftCompleteState(ctx, name)
	if !isUnreadable(readErr) {
		return result, readErr
	}
	listed, err := p.inventory.listName(ctx, name)
	if err != nil {
		return nil, err
	}
	result = &draft{listing: listed, head: newHistory(new(repostate.State)), report: Report{Repository: name, LastKnownSlot: listed.findLastKnownSlot()}}
	return result, p.markDamaged(ctx, result, fmt.Sprintf("%v; run 'packlog repair %s'", readErr, name))
}

// draftCompleteState returns the draft of name at its last state that is complete, or that the copy's other packs complete.
func (p *planner) draftCompleteState(ctx context.Context, name reponame.Name) (*draft, error) {
	listed, err := p.listLog(ctx, name)
	if err != nil {
		return nil, err
	}
	result, err := p.newDraft(ctx, listed, listed.getLastSlot())
	if err != nil {
		return nil, err
	}
	head := *result.history
	isRestored, err := p.listRestoredPins(ctx, listed, &head)
	if err != nil {
		return nil, err
	}
	missingKeys, err := p.listNeededMissingKeys(ctx, listed, &head, isRestored)
	if err != nil {
		return nil, err
	}
	if len(missingKeys) > 0 || head.state.IsIncomplete {
		if result, err = p.findCompleteDraft(ctx, listed, head.state.Slot, isRestored); err != nil {
			return nil, err
		}
	}
	if result.head = &head; len(result.erasedGaps) > 0 {
		result.report.addAction("write the erased slots %v again", result.erasedGaps)
	}
	result.unsubstitutedKeys = slices.DeleteFunc(slices.Clone(missingKeys), func(key string) bool { return slices.Contains(result.substitutedKeys, key) })
	latestSlot, err := p.readLatestSlot(ctx, listed)
	if result.report.LastKnownSlot = max(listed.findLastKnownSlot(), latestSlot); result.report.LastKnownSlot > head.state.Slot {
		missingKeys = append(missingKeys, keys.GetSlotKey(name, head.state.Slot+1))
	}
	result.report.MissingKeys = missingKeys
	return result, err
}

func (p *planner) newDraft(ctx context.Context, listed *listing, lastSlot uint64) (*draft, error) {
	replayed, err := p.replayLog(ctx, listed, lastSlot, nil)
	if err != nil {
		return nil, err
	}
	slot := replayed.state.Slot
	d := &draft{listing: listed, history: replayed, clock: p.Clock, lastValidSlot: slot, report: Report{Repository: listed.name, KeptSlot: slot}}
	d.keepSubstitutes()
	return d, nil
}

// listRestoredPins returns the set of the deletions that a slot has undone, also one after a gap.
func (p *planner) listRestoredPins(ctx context.Context, listed *listing, head *history) (map[uint64]bool, error) {
	later := &history{restoredPinIDs: maps.Clone(head.restoredPinIDs)}
	hasDeletion := slices.ContainsFunc(head.state.Pins, func(pin repostate.Pin) bool { return pin.Holder == "" })
	for _, slot := range listed.listSlotsAfter(head.state.Slot) {
		if !hasDeletion {
			break
		} else if record, err := p.readIntactRecord(ctx, listed, slot); err != nil {
			return nil, err
		} else if record != nil {
			later.addRestores(record)
		}
	}
	isRestored := make(map[uint64]bool)
	for _, pinID := range later.restoredPinIDs {
		isRestored[pinID] = true
	}
	return isRestored, nil
}

// listNeededMissingKeys returns the missing keys of the live repository of h, and of each deleted one that is restored later.
// A rollback to the deletion would leave such a repository to releaseIncompletePins, although an earlier state of it is complete.
func (p *planner) listNeededMissingKeys(ctx context.Context, listed *listing, h *history, isRestored map[uint64]bool) ([]string, error) {
	missingKeys, err := p.inventory.listMissingKeys(ctx, listed, h.state)
	for pinID := range isRestored {
		if _, isPinned := h.state.GetPin(pinID); err == nil && isPinned && h.deletedStates[pinID] != nil {
			var deletedKeys []string
			deletedKeys, err = p.inventory.listMissingKeys(ctx, listed, h.deletedStates[pinID])
			missingKeys = append(missingKeys, deletedKeys...)
		}
	}
	return missingKeys, err
}

// readLatestSlot returns the slot of the checkpoint under the fixed key, or 0.
func (p *planner) readLatestSlot(ctx context.Context, listed *listing) (uint64, error) {
	if !slices.Contains(listed.derivedKeys, keys.GetLatestKey(listed.name)) {
		return 0, nil
	}
	latest, err := p.logs.Open(listed.name).History.Checkpoints.ReadLatestCheckpoint(ctx)
	if isMissingOrDamaged(err) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	return latest.Metadata.Slot, nil
}

func (p *planner) findCompleteDraft(ctx context.Context, listed *listing, headSlot uint64, isRestored map[uint64]bool) (*draft, error) {
	complete, laterSlots, err := p.findCompleteState(ctx, listed, headSlot, isRestored)
	if err != nil {
		return nil, err
	}
	for _, slot := range slices.Backward(laterSlots[max(len(laterSlots)-maxSubstitutedStates, 0):]) {
		candidate, err := p.newDraft(ctx, listed, slot)
		if err != nil {
			return nil, err
		}
		if isComplete, err := p.substitutePacks(ctx, candidate); err != nil || isComplete {
			return candidate, err
		}
	}
	return p.newDraft(ctx, listed, complete.Slot)
}

// findCompleteState returns the last state through lastSlot whose needed keys the copy has. laterSlots
// holds each later slot with a repository that is the last one, or whose successor needs a further missing key.
func (p *planner) findCompleteState(
	ctx context.Context, listed *listing, lastSlot uint64, isRestored map[uint64]bool,
) (complete *repostate.State, laterSlots []uint64, _ error) {
	var wasMissing map[string]bool
	complete = &repostate.State{}
	_, err := p.replayLog(ctx, listed, lastSlot, func(h *history) error {
		if h.state.IsIncomplete {
			return nil
		}
		missingKeys, err := p.listNeededMissingKeys(ctx, listed, h, isRestored)
		switch isWorse := slices.ContainsFunc(missingKeys, func(key string) bool { return !wasMissing[key] }); {
		case len(missingKeys) == 0:
			complete, laterSlots = h.state, nil
		case !h.state.Exists():
		case isWorse || len(laterSlots) == 0:
			laterSlots = append(laterSlots, h.state.Slot)
		default:
			laterSlots[len(laterSlots)-1] = h.state.Slot
		}
		wasMissing = make(map[string]bool, len(missingKeys))
		for _, key := range missingKeys {
			wasMissing[key] = true
		}
		return err
	})
	return complete, laterSlots, err
}
