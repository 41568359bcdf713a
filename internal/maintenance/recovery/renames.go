package recovery

import (
	"cmp"
	"context"
	"fmt"
	"path"
	"slices"

	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// recreateRenameTargets creates each renamed repository whose old name has the redirect and whose new name lacks the creation.
func (p *planner) recreateRenameTargets(ctx context.Context) error {
	if err := p.findUndoneArrivals(ctx); err != nil {
		return err
	}
	isRecovered, err := p.recreateMiddleNames(ctx)
	if err != nil {
		return err
	}
	for _, source := range p.listUndamagedDrafts() {
		for _, rename := range source.departures {
			if isRecovered[rename.Rename] {
				continue
			}
			if err := p.recreateTarget(ctx, source, rename); err != nil {
				return fmt.Errorf("recover the rename of %s to %s: %w", rename.Source, rename.Target, err)
			}
		}
		if source.state.Status != repostate.Frozen {
			continue
		}
		// A sweep or a request finishes this rename, after the slot that its freeze has observed.
		target, err := p.loadDraft(ctx, source.state.RenameTarget)
		if err == nil && !target.isDamaged() {
			err = target.extendTo(source.state.RenameTargetSlot)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// findUndoneArrivals sets undoneArrivals, and drafts the old names, which may have released their pins and be settled.
func (p *planner) findUndoneArrivals(ctx context.Context) error {
	for _, target := range p.listUndamagedDrafts() {
		for _, slot := range target.listUndoneSlots() {
			record, err := p.readIntactRecord(ctx, target.listing, slot)
			if err != nil {
				return err
			} else if record == nil {
				continue
			}
			for _, created := range listArrivals(record) {
				target.undoneArrivals = append(target.undoneArrivals, created)
				source, err := p.loadDraft(ctx, created.Settings.RenamedFrom)
				if err == nil && source.isDamaged() && !target.isDamaged() {
					err = p.markDamaged(ctx, target, fmt.Sprintf("a rollback would discard its rename from %s, which is damaged", source.name))
				}
				if err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// loadRenamedState returns the state that rename has moved, or nil if the new name has it, or had it long ago.
// holderSlot is the last slot of the new name that the rename has observed.
func (p *planner) loadRenamedState(ctx context.Context, source *draft, rename departure) (_ *repostate.State, holderSlot uint64, _ error) {
	pin, isPinned := rename.FindPin(source.state)
	if isPinned && !pin.IsLFSOnly && pin.Slot <= rename.redirectSlot {
		if holder, err := p.loadDraft(ctx, rename.Target); err != nil || repository.IsPinHeld(source.name, pin, holder.state) {
			return nil, 0, err
		}
		pinned, err := p.loadPinnedState(ctx, source, pin)
		return pinned, max(rename.TargetSlot, pin.HolderSlot), err
	}
	if holder := p.drafts[rename.Target]; holder == nil || !hasArrival(holder.undoneArrivals, rename.Rename) {
		return nil, 0, nil
	}
	frozen, err := p.replayLog(ctx, source.listing, rename.redirectSlot-1, nil)
	if err != nil || !frozen.state.Exists() {
		return nil, 0, err
	}
	return frozen.state, rename.TargetSlot, nil
}

func (p *planner) recreateTarget(ctx context.Context, source *draft, rename departure) error {
	renamed, holderSlot, err := p.loadRenamedState(ctx, source, rename)
	if err != nil || renamed == nil {
		return err
	}
	if hasReturned, err := p.hasReturned(ctx, source, renamed); err != nil || hasReturned {
		return err
	}
	// An earlier rename to the same name may hold it only until the rename that has moved the repository on.
	if occupant := p.drafts[rename.Target]; occupant != nil && occupant.state.Exists() && occupant.lastServedSlot < occupant.state.CreatedSlot {
		if err := p.redirectMiddleNames(ctx, map[reponame.Name]*draft{rename.Target: occupant}); err != nil {
			return err
		}
	}
	target, err := p.findFreeName(ctx, rename.Rename)
	if err != nil || target.isDamaged() || hasArrival(target.arrivals, rename.Rename) {
		return err
	}
	complete, undone, err := p.findCompleteVersion(ctx, version{source, renamed})
	if err != nil {
		return err
	}
	if len(undone) > 0 {
		oldest := undone[len(undone)-1]
		first, err := p.findIntactRecord(ctx, oldest.draft.listing, slices.All(oldest.draft.listSlotsAfter(oldest.afterSlot)))
		if err != nil {
			return err
		} else if p.exceedsMaxLag(first.Time.ToTime()) {
			description := fmt.Sprintf("the slots from %d on of its former name %s", first.Slot, oldest.draft.name)
			return p.markOldDefect(ctx, p.drafts[rename.Target], defect{description, first.Time.ToTime()})
		}
	}
	if err := p.reportUndoneChanges(ctx, undone, rename); err != nil || complete.state == nil {
		return err
	}
	// The creation counts only after the slots that the freeze and the pin have observed.
	if target.name == rename.Target {
		if err := target.extendTo(holderSlot); err != nil {
			return err
		}
	}
	create := complete.state.MustViewRefs().NewCopy(complete.draft.name)
	create.Settings = complete.state.Settings
	create.Settings.RenamedFrom, create.Settings.OriginSlot = source.name, rename.FrozenSlot
	target.report.addAction("create it from %s, which was renamed to %s in slot %d", source.name, rename.Target, rename.redirectSlot)
	return target.appendOperation(repostate.Operation{Create: create})
}

// findFreeName returns the target of rename, or, if another repository holds that name, the first free one of
// TARGET-recovered-1, TARGET-recovered-2 and so on. It also stops at a name that is damaged or has the creation.
func (p *planner) findFreeName(ctx context.Context, rename repository.Rename) (*draft, error) {
	const maxStemLength = 64
	namespace, stem := path.Split(string(rename.Target))
	for name, index := rename.Target, 1; ; index++ {
		candidate, err := p.loadDraft(ctx, name)
		if err != nil || candidate.isDamaged() || hasArrival(candidate.arrivals, rename) || !candidate.state.Exists() {
			return candidate, err
		}
		name = reponame.Name(fmt.Sprintf("%s%.*s-recovered-%d", namespace, maxStemLength, stem, index))
	}
}

func (p *planner) loadPinnedState(ctx context.Context, source *draft, pin repostate.Pin) (*repostate.State, error) {
	before, err := p.replayLog(ctx, source.listing, pin.Slot-1, nil)
	if err != nil {
		return nil, err
	}
	record, err := p.readIntactRecord(ctx, source.listing, pin.Slot)
	if record == nil {
		return nil, cmp.Or(err, fmt.Errorf("slot %d has vanished: %w", pin.Slot, ErrBucketInUse))
	}
	return before.state.ApplyThrough(record, pin.ID), nil
}

// hasReturned reports whether a later rename has provably brought a complete version of the repository of pinned back to source.
func (p *planner) hasReturned(ctx context.Context, source *draft, pinned *repostate.State) (bool, error) {
	for _, later := range source.arrivals {
		if later.slot > pinned.Slot && later.continuesRepository(pinned) {
			if isComplete, err := p.isArrivalComplete(ctx, source, later); err != nil || isComplete {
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
