package recovery

import (
	"context"
	"fmt"
	"path"
	"slices"

	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// renamePlanner completes each rename of which the copy has only the old name's half.
type renamePlanner struct {
	reader   *logReader
	drafts   *draftSet
	versions *versionFinder
	lag      *lagLimit
	// discardsMissingLogs is that of Options.
	discardsMissingLogs bool
}

// recreateTargets creates each renamed repository whose old name has the redirect and whose new name lacks the creation.
func (r *renamePlanner) recreateTargets(ctx context.Context) error {
	if err := r.checkUndoneArrivals(ctx); err != nil {
		return err
	}
	isRecovered, err := r.recreateMiddleNames(ctx)
	if err != nil {
		return err
	}
	for _, source := range r.drafts.listUndamagedDrafts() {
		for _, rename := range source.listUnresolvedDepartures() {
			if isRecovered[rename.Rename] {
				continue
			}
			if err := r.recreateTarget(ctx, source, rename); err != nil {
				return fmt.Errorf("recover the rename of %s to %s: %w", rename.Source, rename.Target, err)
			}
		}
		if source.state.Status != repostate.Frozen {
			continue
		}
		// A sweep or a request finishes this rename, after the slot that its freeze has observed.
		target, err := r.drafts.loadDraft(ctx, source.state.RenameTarget)
		if err == nil && !target.isDamaged() {
			err = target.extendTo(source.state.RenameTargetSlot)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// checkUndoneArrivals marks as damaged each name whose rollback would undo a rename from a damaged one.
func (r *renamePlanner) checkUndoneArrivals(ctx context.Context) error {
	for _, target := range r.drafts.listUndamagedDrafts() {
		for _, created := range target.undoneArrivals {
			source, err := r.drafts.loadDraft(ctx, created.Settings.RenamedFrom)
			if err == nil && source.isDamaged() && !target.isDamaged() {
				err = r.drafts.markDamaged(ctx, target, fmt.Sprintf("a rollback would discard its rename from %s, which is damaged", source.name))
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// loadRenamedState returns the state that rename has moved, or nil if the new name has received it or is damaged. A released
// pin proves only that the original had it. holderSlot is the last slot of the new name that the rename has observed.
func (r *renamePlanner) loadRenamedState(ctx context.Context, source *draft, rename departure) (_ *repostate.State, holderSlot uint64, _ error) {
	target, err := r.drafts.loadDraft(ctx, rename.Target)
	if err != nil || target.isDamaged() || target.hasReceived(rename, source.state) {
		return nil, 0, err
	}
	if pin, isComplete := source.findCompletePin(rename); isComplete {
		pinned, err := r.reader.loadPinnedState(ctx, source.listing, pin)
		return pinned, max(rename.TargetSlot, pin.HolderSlot), err
	}
	frozen, err := r.reader.loadFrozenState(ctx, source.listing, rename)
	pin, _ := rename.FindPin(source.state)
	return frozen, max(rename.TargetSlot, pin.HolderSlot), err
}

func (r *renamePlanner) recreateTarget(ctx context.Context, source *draft, rename departure) error {
	renamed, holderSlot, err := r.loadRenamedState(ctx, source, rename)
	if err != nil || renamed == nil {
		return err
	}
	if hasReturned, err := r.hasReturned(ctx, source, renamed); err != nil || hasReturned {
		return err
	}
	// An earlier rename to the same name may hold it only until the rename that has moved the repository on.
	occupant := r.drafts.byName[rename.Target]
	if occupant.state.Exists() && occupant.lastServedSlot < occupant.state.CreatedSlot {
		if err := r.redirectMiddleNames(ctx, map[reponame.Name]*draft{rename.Target: occupant}); err != nil {
			return err
		}
	}
	target, err := r.findFreeName(ctx, rename.Rename)
	if err != nil || hasArrival(target.arrivals, rename.Rename) {
		return err
	} else if target.isDamaged() {
		return r.drafts.markDamaged(ctx, occupant, fmt.Sprintf("its log lacks the rename from %s, and the name %s for that repository is damaged", source.name, target.name))
	}
	complete, undone, err := r.versions.findCompleteVersion(ctx, version{source, renamed})
	if err != nil {
		return err
	}
	if err := r.enforceMaxLag(ctx, source, rename, undone); err != nil || occupant.isDamaged() {
		return err
	}
	if err := r.versions.dropUndoneRanges(ctx, undone, rename); err != nil {
		return err
	} else if complete.state == nil {
		occupant.report.addAction("lose the repository that %s has renamed to it in slot %d: the copy has no complete version", source.name, rename.redirectSlot)
		return nil
	}
	// The creation counts only after the slots that the freeze and the pin have observed.
	if target == occupant {
		if err := target.extendTo(holderSlot); err != nil {
			return err
		}
	}
	create := complete.state.MustViewRefs().NewCopy(complete.draft.name)
	create.InheritQueues(complete.state.MustViewRefs())
	create.Settings = complete.state.Settings
	create.Settings.RenamedFrom, create.Settings.OriginSlot = source.name, rename.FrozenSlot
	target.report.addAction("create it from %s, which was renamed to %s in slot %d", source.name, rename.Target, rename.redirectSlot)
	return target.appendOperation(repostate.Operation{Create: create})
}

// enforceMaxLag marks the target of rename as damaged if undone has an old slot. It omits a rename whose
// pin was released and whose creation is missing, since the old name's packs are then expected to be gone.
func (r *renamePlanner) enforceMaxLag(ctx context.Context, source *draft, rename departure, undone []undoneRange) error {
	target := r.drafts.byName[rename.Target]
	_, isPinned := source.findCompletePin(rename)
	if len(undone) == 0 || r.discardsMissingLogs && !isPinned && !hasArrival(target.undoneArrivals, rename.Rename) {
		return nil
	}
	oldest := undone[len(undone)-1]
	first, err := r.reader.findIntactRecord(ctx, oldest.draft.listing, slices.All(oldest.draft.listSlotsAfter(oldest.afterSlot)))
	if err != nil || !r.lag.isExceeded(first.Time.ToTime()) {
		return err
	}
	description := fmt.Sprintf("the slots from %d on of its former name %s", first.Slot, oldest.draft.name)
	return r.drafts.markDamaged(ctx, target, r.lag.describeExcess(defect{description, first.Time.ToTime()}))
}

// findFreeName returns the target of rename, or, if another repository holds that name, the first free one of
// TARGET-recovered-1, TARGET-recovered-2 and so on. It also stops at a name that is damaged or has the creation.
func (r *renamePlanner) findFreeName(ctx context.Context, rename repository.Rename) (*draft, error) {
	const maxStemLength = 64
	namespace, stem := path.Split(string(rename.Target))
	for name, index := rename.Target, 1; ; index++ {
		candidate, err := r.drafts.loadDraft(ctx, name)
		if err != nil || candidate.isDamaged() || hasArrival(candidate.arrivals, rename) || !candidate.state.Exists() {
			return candidate, err
		}
		name = reponame.Name(fmt.Sprintf("%s%.*s-recovered-%d", namespace, maxStemLength, stem, index))
	}
}

// hasReturned reports whether a later rename has provably brought a complete version of the repository of pinned back to source.
func (r *renamePlanner) hasReturned(ctx context.Context, source *draft, pinned *repostate.State) (bool, error) {
	for _, later := range source.arrivals {
		if later.slot > pinned.Slot && later.continuesRepository(pinned) {
			if isComplete, err := r.isArrivalComplete(ctx, source, later); err != nil || isComplete {
				return isComplete, err
			}
		}
	}
	return false, nil
}

// continuesRepository reports whether a provably holds the repository of earlier.
// No ID outlasts a rename, but two repositories share a key only if one is a fork.
func (a arrival) continuesRepository(earlier *repostate.State) bool {
	isShared := repostate.NewKeySet(slices.Concat(earlier.Packs, earlier.LFSPrefixes))
	return earlier.ForkedFrom == "" && a.Settings.ForkedFrom == "" &&
		slices.ContainsFunc(a.Packs, func(pack *repostate.Pack) bool { return isShared[pack.Key] })
}
