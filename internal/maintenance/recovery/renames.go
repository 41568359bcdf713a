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

// recreateRenameTargets creates each renamed repository whose old name has the redirect and whose new name lacks the creation.
func (p *planner) recreateRenameTargets(ctx context.Context) error {
	for _, source := range p.listUndamagedDrafts() {
		for _, rename := range source.departures {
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

func (p *planner) recreateTarget(ctx context.Context, source *draft, rename departure) error {
	pin, isPinned := rename.FindPin(source.state)
	if !isPinned || pin.IsLFSOnly || pin.Slot > rename.redirectSlot {
		return nil
	}
	if holder, err := p.loadDraft(ctx, rename.Target); err != nil || repository.IsPinHeld(source.name, pin, holder.state) {
		return err
	}
	target, err := p.findFreeName(ctx, rename.Rename)
	if err != nil || target.isDamaged() || target.hasArrival(rename.Rename) {
		return err
	}
	pinned, err := p.loadPinnedState(ctx, source, pin)
	if err != nil || source.hasReturned(pinned) {
		return err
	}
	if missingKeys, err := p.inventory.listMissingKeys(ctx, source.listing, pinned); err != nil {
		return err
	} else if createdSlot := pinned.CreatedSlot; len(missingKeys) > 0 {
		if pinned, _, err = p.findCompleteState(ctx, source.listing, pin.Slot-1); err != nil {
			return err
		}
		source.report.addAction("lose the changes after slot %d of the repository that was renamed to %s: %s is missing", pinned.Slot, rename.Target, missingKeys[0])
		if pinned.Slot < createdSlot {
			return nil
		}
	}
	// The creation counts only after the slots that the freeze and the pin have observed.
	if target.name == rename.Target {
		if err := target.extendTo(max(rename.TargetSlot, pin.HolderSlot)); err != nil {
			return err
		}
	}
	create := pinned.MustViewRefs().NewCopy(source.name)
	create.Settings = pinned.Settings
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
		if err != nil || candidate.isDamaged() || candidate.hasArrival(rename) || !candidate.state.Exists() {
			return candidate, err
		}
		name = reponame.Name(fmt.Sprintf("%s%.*s-recovered-%d", namespace, maxStemLength, stem, index))
	}
}

func (p *planner) loadPinnedState(ctx context.Context, source *draft, pin repostate.Pin) (*repostate.State, error) {
	before, err := p.replayLog(ctx, source.name, pin.Slot-1, nil)
	if err != nil {
		return nil, err
	}
	record, err := p.logs.Open(source.name).History.ReadRecord(ctx, pin.Slot)
	if err != nil {
		return nil, err
	}
	return before.state.ApplyThrough(record, pin.ID), nil
}

// hasReturned reports whether a later rename has provably brought the repository of pinned back to this name.
// No ID outlasts a rename, but two repositories share a key only if one is a fork.
func (h *history) hasReturned(pinned *repostate.State) bool {
	isShared := repostate.NewKeySet(slices.Concat(pinned.Packs, pinned.LFSPrefixes))
	return pinned.ForkedFrom == "" && slices.ContainsFunc(h.arrivals, func(later arrival) bool {
		return later.slot > pinned.Slot && later.Settings.ForkedFrom == "" &&
			slices.ContainsFunc(later.Packs, func(pack *repostate.Pack) bool { return isShared[pack.Key] })
	})
}
