package recovery

import (
	"context"
	"maps"
	"slices"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// maxSubstitutedStates bounds the incomplete states for which substitutes are tried, since each try reads every pack.
const maxSubstitutedStates = 4

// scanner finds the last complete state of one name.
type scanner struct {
	reader      *logReader
	substituter *substituter
	clock       *objstore.Clock
}

// draftCompleteState returns the draft of name at its last state that is complete, or that the copy's other packs complete.
func (s *scanner) draftCompleteState(ctx context.Context, name reponame.Name) (*draft, error) {
	listed, err := s.reader.listLog(ctx, name)
	if err != nil {
		return nil, err
	}
	result, err := s.newDraft(ctx, listed, listed.getLastSlot())
	if err != nil {
		return nil, err
	}
	head := *result.history
	isRestored, err := s.listRestoredPins(ctx, listed, &head)
	if err != nil {
		return nil, err
	}
	missingKeys, err := s.listNeededMissingKeys(ctx, listed, &head, isRestored)
	if err != nil {
		return nil, err
	}
	if len(missingKeys) > 0 || head.state.IsIncomplete {
		if result, err = s.findCompleteDraft(ctx, listed, head.state.Slot, isRestored); err != nil {
			return nil, err
		}
	}
	if result.head = &head; len(result.erasedGaps) > 0 {
		result.report.addAction("write the erased slots %v again", result.erasedGaps)
	}
	result.unsubstitutedKeys = slices.DeleteFunc(slices.Clone(missingKeys), func(key string) bool { return slices.Contains(result.substitutedKeys, key) })
	if result.report.LastKnownSlot, err = s.reader.findLastKnownSlot(ctx, listed); result.lacksSlots() {
		missingKeys = append(missingKeys, keys.GetSlotKey(name, head.state.Slot+1))
	}
	if result.report.MissingKeys = missingKeys; err != nil {
		return nil, err
	}
	return result, s.reader.visitIntactRecords(ctx, listed, result.listUndoneSlots(), result.addUndoneCreations)
}

func (s *scanner) newDraft(ctx context.Context, listed *listing, lastSlot uint64) (*draft, error) {
	replayed, err := s.reader.replayLog(ctx, listed, lastSlot, nil)
	if err != nil {
		return nil, err
	}
	slot := replayed.state.Slot
	d := &draft{listing: listed, history: replayed, clock: s.clock, lastValidSlot: slot, report: Report{Repository: listed.name, KeptSlot: slot}}
	if slot > 0 {
		d.report.KeptTime = replayed.state.Time.ToTime().UTC()
	}
	d.keepSubstitutes()
	return d, nil
}

// listRestoredPins returns the set of the deletions that a slot has undone, also one after a gap.
func (s *scanner) listRestoredPins(ctx context.Context, listed *listing, head *history) (map[uint64]bool, error) {
	later := &history{restoredPinIDs: maps.Clone(head.restoredPinIDs)}
	if slices.ContainsFunc(head.state.Pins, func(pin repostate.Pin) bool { return pin.Holder == "" }) {
		if err := s.reader.visitIntactRecords(ctx, listed, listed.listSlotsAfter(head.state.Slot), later.addRestores); err != nil {
			return nil, err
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
func (s *scanner) listNeededMissingKeys(ctx context.Context, listed *listing, h *history, isRestored map[uint64]bool) ([]string, error) {
	missingKeys, err := s.reader.inventory.listMissingKeys(ctx, listed, h.state)
	for pinID := range isRestored {
		if _, isPinned := h.state.GetPin(pinID); err == nil && isPinned && h.deletedStates[pinID] != nil {
			var deletedKeys []string
			deletedKeys, err = s.reader.inventory.listMissingKeys(ctx, listed, h.deletedStates[pinID])
			missingKeys = append(missingKeys, deletedKeys...)
		}
	}
	return missingKeys, err
}

func (s *scanner) findCompleteDraft(ctx context.Context, listed *listing, headSlot uint64, isRestored map[uint64]bool) (*draft, error) {
	complete, laterSlots, err := s.findCompleteState(ctx, listed, headSlot, isRestored)
	if err != nil {
		return nil, err
	}
	for _, slot := range slices.Backward(laterSlots[max(len(laterSlots)-maxSubstitutedStates, 0):]) {
		candidate, err := s.newDraft(ctx, listed, slot)
		if err != nil {
			return nil, err
		}
		if isComplete, err := s.substituter.substitutePacks(ctx, candidate); err != nil || isComplete {
			return candidate, err
		}
	}
	return s.newDraft(ctx, listed, complete.Slot)
}

// findCompleteState returns the last state through lastSlot whose needed keys the copy has. laterSlots
// holds each later slot with a repository that is the last one, or whose successor needs a further missing key.
func (s *scanner) findCompleteState(
	ctx context.Context, listed *listing, lastSlot uint64, isRestored map[uint64]bool,
) (complete *repostate.State, laterSlots []uint64, _ error) {
	var wasMissing map[string]bool
	complete = &repostate.State{}
	_, err := s.reader.replayLog(ctx, listed, lastSlot, func(h *history) error {
		if h.state.IsIncomplete {
			return nil
		}
		missingKeys, err := s.listNeededMissingKeys(ctx, listed, h, isRestored)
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
