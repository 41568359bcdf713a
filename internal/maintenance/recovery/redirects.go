package recovery

import (
	"context"
	"fmt"

	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// redirectRecreatedNames ends with a redirect each repository that recovery has created again, and that a later rename has provably moved on.
func (p *planner) redirectRecreatedNames(context.Context) error {
	for _, holder := range p.listUndamagedDrafts() {
		for _, later := range holder.arrivals {
			if middle := p.drafts[later.Settings.RenamedFrom]; middle != nil && middle.isRecreatedOriginOf(later) {
				if err := middle.appendRedirect(holder.name, later); err != nil {
					return fmt.Errorf("recover the rename of %s to %s: %w", middle.name, holder.name, err)
				}
			}
		}
	}
	return nil
}

// isRecreatedOriginOf reports whether d holds the repository of later only in slots of this or an interrupted run, and can still freeze it in the original slot.
func (d *draft) isRecreatedOriginOf(later arrival) bool {
	state, frozenSlot := d.state, later.Settings.OriginSlot
	canFreeze := state.Status == repostate.Active && state.Slot < frozenSlot || state.Status == repostate.Frozen && state.FrozenSlot == frozenSlot
	return !d.isDamaged() && canFreeze && d.lastServedSlot < state.CreatedSlot && later.continuesRepository(state)
}

// appendRedirect places no pin, since that would not cover the packs of the lost slots. Links protect what target has inherited.
func (d *draft) appendRedirect(target reponame.Name, later arrival) error {
	d.report.addAction("redirect it to %s, to which it was renamed in slot %d", target, later.Settings.OriginSlot)
	if d.state.Status == repostate.Active {
		if err := d.extendTo(later.Settings.OriginSlot - 1); err != nil {
			return err
		}
		if err := d.appendOperation(repostate.Operation{Freeze: &repostate.Freeze{Target: target, TargetSlot: later.slot - 1}}); err != nil {
			return err
		}
	}
	return d.appendOperation(repostate.Operation{Delete: &repostate.Delete{RedirectTo: target}})
}
