package repository

import (
	"context"
	"slices"

	"github.com/veltrane/packlog/internal/repository/repostate"
)

const (
	// renameSearchBatchSize covers the slots from a freeze to a reuse of the name.
	renameSearchBatchSize = 8
	// maxRenameSearchBatches is the point from which a scan of the whole log, which is cached, costs less.
	maxRenameSearchBatches = 8
)

// renameSearch reads a log backward, to find the first deletion or redirect after a creation.
type renameSearch struct {
	nextSlot uint64
	// observedSlot is that of the earliest deletion so far. The log accepted no creation or deletion between the two.
	observedSlot uint64
	// rename has no Target unless that deletion is a redirect, and no slots until the search reaches its freeze.
	rename Rename
	// origin holds the first settings of the repository. Those of a renamed one identify it, and a restore keeps them.
	origin repostate.Settings
	// isInconclusive means that the repository may have been restored, or that a deletion had no preconditions.
	isInconclusive bool
}

// renameSearchResult is valid while lastSlot is the slot of the last creation, restore or deletion in the log.
type renameSearchResult struct {
	lastSlot uint64
	rename   Rename
}

// findLastRename returns the rename, if any, that ended the repository that was created or restored in createdSlot.
func (h *NameHistory) findLastRename(ctx context.Context, state *repostate.State, createdSlot uint64) (Rename, error) {
	if h.scannedIncarnations.Load() == nil {
		lastSlot := max(state.CreatedSlot, state.DeletedSlot)
		cached, _ := h.renameSearches.Load(createdSlot)
		if result, found := cached.(renameSearchResult); found && result.lastSlot == lastSlot {
			return result.rename, nil
		}
		rename, isConclusive, err := h.searchRename(ctx, state, createdSlot)
		if isConclusive {
			h.renameSearches.Store(createdSlot, renameSearchResult{lastSlot, rename})
		}
		if err != nil || isConclusive {
			return rename, err
		}
	}
	incarnations, err := h.LoadIncarnations(ctx, state)
	first, _ := incarnations.FindByCreation(createdSlot)
	latest, _ := incarnations.FindLatest(first.RepositoryID)
	return latest.Rename, err
}

// searchRename is findLastRename, but skips the slots between each deletion and its observed slot.
func (h *NameHistory) searchRename(ctx context.Context, state *repostate.State, createdSlot uint64) (_ Rename, isConclusive bool, _ error) {
	search := renameSearch{nextSlot: max(state.CreatedSlot, state.DeletedSlot), observedSlot: state.Slot}
	created, err := h.log.History.ReadRecord(ctx, createdSlot)
	if err != nil {
		return Rename{}, false, err
	}
	for _, decision := range created.Decisions {
		if create := decision.Operation.Create; create != nil && decision.Verdict.IsAccepted() && created.EarlierVersion != 1 {
			search.origin = create.Settings
		}
	}
	for batchCount := 0; search.nextSlot > createdSlot; batchCount++ {
		firstSlot := search.nextSlot - min(search.nextSlot-createdSlot, renameSearchBatchSize) + 1
		for record, err := range h.log.History.ReadRecordsBackward(ctx, firstSlot, search.nextSlot) {
			if err != nil {
				return Rename{}, false, err
			}
			if search.addRecord(record); search.nextSlot == 0 {
				break
			}
		}
		if search.isInconclusive || batchCount == maxRenameSearchBatches {
			return Rename{}, false, nil
		}
		search.skipPinnedSlots(state)
	}
	if search.rename.Target != "" {
		search.rename.Source = h.name
	}
	return search.rename, true, nil
}

func (s *renameSearch) addRecord(record *repostate.SlotRecord) {
	for _, decision := range slices.Backward(record.Decisions) {
		operation := decision.Operation
		switch isRestore := operation.Create != nil && operation.Create.RestoredPinID != 0; {
		case !decision.Verdict.IsAccepted():
		case record.EarlierVersion == 1, isRestore && s.origin.RenamedFrom == "":
			s.isInconclusive = true
		case isRestore && Rename{Source: s.origin.RenamedFrom, FrozenSlot: s.origin.OriginSlot}.IsOriginOf(operation.Create.Settings):
			s.nextSlot = 0 // This is the last restore of the repository.
			return
		case operation.Delete != nil:
			s.rename, s.observedSlot = Rename{Target: operation.Delete.RedirectTo}, operation.GetObservedSlot()
		case operation.Freeze != nil && s.needsFreeze():
			s.rename.FrozenSlot, s.rename.TargetSlot = record.Slot, operation.Freeze.TargetSlot
		}
	}
	if s.nextSlot = record.Slot - 1; !s.needsFreeze() {
		s.nextSlot = min(s.nextSlot, s.observedSlot)
	}
}

// skipPinnedSlots continues at the oldest pack that the pin of the rename covers, since a later deletion would have removed that pack.
// The redirect of release 0.2.0 has no useful observed slot.
func (s *renameSearch) skipPinnedSlots(state *repostate.State) {
	pin, isPinned := s.rename.FindPin(state)
	if !isPinned || s.rename.FrozenSlot == 0 || pin.Slot <= s.nextSlot {
		return
	}
	for _, retained := range state.Retained {
		if pin.Covers(retained) && retained.Pack.Slot > 0 {
			s.nextSlot = min(s.nextSlot, retained.Pack.Slot)
		}
	}
}

func (s *renameSearch) needsFreeze() bool { return s.rename.Target != "" && s.rename.FrozenSlot == 0 }

// findRenameCreation is Rename.FindCreation with a cache. createdSlot is 0 if rename has
// created no repository under r, and isCurrent reports whether state holds that repository.
func (h *NameHistory) findRenameCreation(ctx context.Context, state *repostate.State, rename Rename) (createdSlot uint64, isCurrent bool, _ error) {
	if createdSlot, found := h.getFormerCreation(state, rename); found {
		return createdSlot, false, nil
	}
	created, err := rename.FindCreation(ctx, h.log, state)
	if created == nil {
		return 0, false, err
	}
	if created != state {
		h.renameCreations.Store(rename, created.CreatedSlot)
	}
	return created.CreatedSlot, created == state, nil
}

// getFormerCreation returns the cached slot of the creation by rename, if a later repository has taken the name in state.
func (h *NameHistory) getFormerCreation(state *repostate.State, rename Rename) (createdSlot uint64, found bool) {
	cached, _ := h.renameCreations.Load(rename)
	createdSlot, found = cached.(uint64)
	return createdSlot, found && createdSlot < state.FirstSlot && !rename.IsOriginOf(state.Settings)
}

// findNextRename returns the rename, if any, that moved the repository that was created or restored in createdSlot.
func (h *NameHistory) findNextRename(ctx context.Context, state *repostate.State, createdSlot uint64) (Rename, error) {
	if state.FirstSlot <= createdSlot && state.Status != repostate.Deleted {
		return getPinnedRename(h.name, state), nil
	}
	// The pin of a rename stays for as long as the repository exists under any name.
	mayBeOfRename := func(pin repostate.Pin) bool {
		return pin.Holder != "" && createdSlot <= pin.Slot && pin.Slot <= state.DeletedSlot
	}
	if !slices.ContainsFunc(state.Pins, mayBeOfRename) {
		return Rename{}, nil
	}
	return h.findLastRename(ctx, state, createdSlot)
}
