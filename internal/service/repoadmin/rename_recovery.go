package repoadmin

import (
	"context"
	"errors"

	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// FinishRename ends an interrupted rename in the name of the actor who started it. If the source is still frozen, it
// is redirected or unfrozen.
func (s *Service) FinishRename(ctx context.Context, interrupted repository.Rename) (err error) {
	r := &rename{ingester: s.ingester}
	if r.source, err = s.observeRepository(ctx, interrupted.Source); err != nil {
		return err
	}
	if r.target, err = s.observeRepository(ctx, interrupted.Target); err != nil {
		return err
	}
	if state := r.source.state; state.Status != repostate.Frozen || state.FrozenSlot != interrupted.FrozenSlot {
		return nil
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
	s = s.withoutStatedSlot()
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

func readRenameActor(ctx context.Context, source *repository.Repository, started repository.Rename) (actor string, _ error) {
	record, err := source.Log.History.ReadRecord(ctx, started.FrozenSlot)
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
