package repoadmin

import (
	"context"
	"errors"
	"fmt"

	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// FinishRename ends an interrupted rename in the name of the actor who started it. If the source is still frozen, it
// is redirected or unfrozen. If the target's log has lost the creation, the target is created again from the source's pin.
func (s *Service) FinishRename(ctx context.Context, interrupted repository.Rename) (err error) {
	r := &rename{}
	if r.source, err = s.observeRepository(ctx, interrupted.Source); err != nil {
		return err
	}
	if r.target, err = s.observeRepository(ctx, interrupted.Target); err != nil {
		return err
	}
	if state := r.source.state; state.Status != repostate.Frozen || state.FrozenSlot != interrupted.FrozenSlot {
		return r.recreateTarget(ctx, interrupted)
	}
	if r.actor, err = readRenameActor(ctx, r.source.Repository, interrupted); err != nil {
		return err
	}
	if _, err = r.endRename(ctx, r.source.state); isRejection(err) {
		return nil
	}
	return err
}

// finishIncomingRename ends the rename that created repo, before repo is deleted or renamed.
// A source that is still frozen would otherwise become the last copy, and be served again.
func (s *Service) finishIncomingRename(ctx context.Context, repo observedRepository) error {
	if repo.state.RenamedFrom == "" {
		return nil
	}
	source, err := s.observeRepository(ctx, repo.state.RenamedFrom)
	if errors.Is(err, repostate.ErrDamaged) { // That name serves nothing.
		return nil
	}
	if err != nil {
		return err
	}
	incoming := repository.GetRename(source.Name, source.state)
	if source.state.Status != repostate.Frozen || incoming.Target != repo.Name || !incoming.IsOriginOf(repo.state.Settings) {
		return nil
	}
	return s.FinishRename(ctx, incoming)
}

// recreateTarget creates the target of a rename that has redirected its source, unless the target's log holds that creation.
func (r *rename) recreateTarget(ctx context.Context, ended repository.Rename) error {
	pin, isPinned := ended.FindPin(r.source.state)
	if !isPinned || pin.IsLFSOnly {
		return nil
	}
	if created, err := ended.FindCreation(ctx, r.target.Log, r.target.state); err != nil || created != nil {
		return err
	}
	incarnations, err := r.source.LoadIncarnations(ctx, r.source.state)
	if incarnation, _ := incarnations.FindBySequence(pin.ID); err != nil || incarnation.Rename != ended {
		return err // The rename was canceled.
	}
	pinned, err := loadStateAtSequence(ctx, r.source.Repository, pin.Slot, pin.ID)
	if err != nil {
		return err
	}
	if hasReturned, err := r.hasReturned(ctx, pinned, incarnations); err != nil || hasReturned {
		return err // Collection releases the pin, which its holder does not use.
	}
	if r.target.state.Exists() {
		return fmt.Errorf("%s was renamed to %s, whose log lacks it, and %w; rename or delete that one, then run: packlog gc %s",
			ended.Source, ended.Target, repository.ErrRenameTargetTaken, ended.Source)
	}
	if r.actor, err = readRenameActor(ctx, r.source.Repository, ended); err != nil {
		return err
	}
	// The creation counts only after the slots that the rename and its pin state, which the target's log may have lost too.
	for slot := r.target.state.Slot; slot < max(ended.TargetSlot, pin.HolderSlot); {
		fenced, err := r.target.commitOperation(ctx, repostate.Operation{Actor: r.actor, Fence: &repostate.Fence{}})
		if err != nil {
			return err
		}
		slot = fenced.Slot
	}
	create := pinned.MustViewRefs().NewCopy(ended.Source)
	create.Settings = getRenamedSettings(pinned, ended)
	if _, err = r.target.commitOperation(ctx, repostate.Operation{Actor: r.actor, Create: create}); !hasCode(err, repostate.AlreadyExists) {
		return err
	}
	r.target.state = r.target.Log.NewCursor().State
	return r.recreateTarget(ctx, ended)
}

func readRenameActor(ctx context.Context, source *repository.Repository, started repository.Rename) (actor string, _ error) {
	record, err := source.Log.ReadRecord(ctx, started.FrozenSlot)
	if err != nil {
		return "", err
	}
	for _, decision := range record.Decisions {
		if decision.Verdict.IsAccepted() && decision.Operation.Freeze != nil {
			actor = decision.Operation.Actor
		}
	}
	return actor, nil
}
