package recovery

import (
	"context"
	"fmt"
	"slices"

	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// recreateMiddleNames precedes the other renames, which may need the same names later. It recovers each rename
// whose repository a later one has provably moved on, and returns the set of those.
func (r *renamePlanner) recreateMiddleNames(ctx context.Context) (isRecovered map[repository.Rename]bool, _ error) {
	arrivalsByOrigin := make(map[reponame.Name][]arrival)
	for _, holder := range r.drafts.listUndamagedDrafts() {
		for _, later := range holder.arrivals {
			arrivalsByOrigin[later.Settings.RenamedFrom] = append(arrivalsByOrigin[later.Settings.RenamedFrom], later)
		}
	}
	isRecovered = make(map[repository.Rename]bool)
	for _, source := range r.drafts.listUndamagedDrafts() {
		for _, rename := range source.listUnresolvedDepartures() {
			if len(arrivalsByOrigin[rename.Target]) == 0 {
				continue
			}
			renamed, _, err := r.loadRenamedState(ctx, source, rename)
			if renamed != nil && slices.ContainsFunc(arrivalsByOrigin[rename.Target], func(later arrival) bool {
				return later.Settings.OriginSlot > rename.TargetSlot && later.continuesRepository(renamed)
			}) {
				isRecovered[rename.Rename], err = true, r.recreateTarget(ctx, source, rename)
			}
			if err != nil {
				return nil, fmt.Errorf("recover the rename of %s to %s: %w", rename.Source, rename.Target, err)
			}
		}
	}
	return isRecovered, nil
}

// redirectRecreatedNames ends with a redirect each repository that recovery has created again, and that a later rename has provably moved on.
func (r *renamePlanner) redirectRecreatedNames(ctx context.Context) error {
	return r.redirectMiddleNames(ctx, r.drafts.byName)
}

// redirectMiddleNames is redirectRecreatedNames for only candidates.
func (r *renamePlanner) redirectMiddleNames(ctx context.Context, candidates map[reponame.Name]*draft) error {
	for _, holder := range r.drafts.listUndamagedDrafts() {
		for _, later := range holder.arrivals {
			if middle := candidates[later.Settings.RenamedFrom]; middle != nil && middle.isRecreatedOriginOf(later) {
				isComplete, err := r.isArrivalComplete(ctx, holder, later)
				if isComplete {
					err = middle.appendRedirect(holder, later)
				}
				if err != nil {
					return fmt.Errorf("recover the rename of %s to %s: %w", middle.name, holder.name, err)
				}
			}
		}
	}
	return nil
}

// isArrivalComplete reports whether the copy has a complete version of the repository that later has created in holder.
// Without one, its later names may end without any, and the middle name has the only version.
func (r *renamePlanner) isArrivalComplete(ctx context.Context, holder *draft, later arrival) (bool, error) {
	if holder.state.Exists() && holder.state.CreatedSlot == later.slot {
		return true, nil
	}
	created, err := r.reader.replayLog(ctx, holder.listing, later.slot, nil)
	if err != nil || created.state.Slot != later.slot || !created.state.Exists() || created.state.IsIncomplete {
		return false, err
	}
	missingKeys, err := r.reader.inventory.listMissingKeys(ctx, holder.listing, created.state)
	return err == nil && len(missingKeys) == 0, err
}

// isRecreatedOriginOf reports whether d holds the repository of later only in slots of this or an interrupted run, and can still freeze it in the original slot.
func (d *draft) isRecreatedOriginOf(later arrival) bool {
	state, frozenSlot := d.state, later.Settings.OriginSlot
	canFreeze := state.Status == repostate.Active && state.Slot < frozenSlot || state.Status == repostate.Frozen && state.FrozenSlot == frozenSlot
	return !d.isDamaged() && canFreeze && d.lastServedSlot < state.CreatedSlot && later.continuesRepository(state)
}

// appendRedirect places a ReplacementPin, without which no redirect leads through this name once it is used again.
// That pin does not cover the packs of the lost slots, so links protect what holder has inherited.
func (d *draft) appendRedirect(holder *draft, later arrival) error {
	target := holder.name
	d.report.addAction("redirect it to %s, to which it was renamed in slot %d", target, later.Settings.OriginSlot)
	if d.state.Status == repostate.Active {
		if err := d.extendTo(later.Settings.OriginSlot - 1); err != nil {
			return err
		}
		if err := d.appendOperation(repostate.Operation{Freeze: &repostate.Freeze{Target: target, TargetSlot: later.slot - 1}}); err != nil {
			return err
		}
	}
	for _, source := range holder.state.Sources {
		if source.Name != d.name || source.PinID != later.Source.PinID || len(repository.ListPinsOfSource(d.state, target, holder.state, source)) > 0 {
			continue
		}
		pin := &repostate.AddPin{Holder: target, Kind: repostate.ReplacementPin, SourceAddedAt: source.AddedAt}
		if err := d.appendOperation(repostate.Operation{AddPin: pin}); err != nil {
			return err
		}
	}
	return d.appendOperation(repostate.Operation{Delete: &repostate.Delete{RedirectTo: target}})
}
