package repoadmin

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// Rename freezes source, forks it to target, and replaces it with a redirect.
// Each step follows from the two logs alone, so repeating the call resumes an
// interrupted rename, and concurrent calls cooperate. A failure after the first
// step wraps repolog.ErrOutcomeUnknown, because that step may have been applied.
func (s *Service) Rename(ctx context.Context, actor string, source, target reponame.Name) (*Description, error) {
	pair, err := s.openPair(actor, source, target)
	if err != nil {
		return nil, err
	}
	description, err := pair.runRename(ctx)
	if err != nil && pair.isRenameStarted && !isRejection(err) && !errors.Is(err, repolog.ErrOutcomeUnknown) {
		return nil, fmt.Errorf("%w: rename is incomplete: %w", repolog.ErrOutcomeUnknown, err)
	}
	return description, err
}

func (p *repositoryPair) runRename(ctx context.Context) (*Description, error) {
	source, target := p.source.Name, p.target.Name
	for {
		if err := p.syncSourceThenTarget(ctx); err != nil {
			return nil, err
		}
		if p.targetState.RenamedFrom == source && p.targetState.OriginSlot > p.sourceState.Slot {
			continue // A concurrent call created the target between the two reads.
		}
		if p.sourceState.Status == repostate.Redirected && p.isTargetCreated() {
			return describeResult(target, p.targetState, nil)
		}
		if err := p.checkRename(); err != nil {
			return nil, err
		}
		p.isRenameStarted = true
		// After the last step either name may change again, so the states are not read once more.
		isLastStep := p.sourceState.Status == repostate.Frozen && p.isTargetCreated()
		// A rejected step means that a log has advanced since the states were read.
		if err := p.runRenameStep(ctx); err == nil && isLastStep || err != nil && !isRejection(err) {
			return describeResult(target, p.targetState, err)
		}
	}
}

// syncSourceThenTarget makes the target's state include every step that the source's state implies.
func (p *repositoryPair) syncSourceThenTarget(ctx context.Context) (err error) {
	if p.sourceState, err = p.source.Log.Sync(ctx); err == nil {
		p.targetState, err = p.target.Log.Sync(ctx)
	}
	return err
}

// checkRename rejects a rename that is not in progress and cannot start.
func (p *repositoryPair) checkRename() error {
	if p.sourceState.Status == repostate.Frozen && p.sourceState.RenameTarget == p.target.Name {
		return nil
	}
	verdict := p.sourceState.EvaluateOperation(&repostate.Operation{Freeze: &repostate.Freeze{Target: p.target.Name}})
	return cmp.Or(CheckVerdict(p.source.Name, verdict), p.checkTargetIsFree())
}

func (p *repositoryPair) runRenameStep(ctx context.Context) (err error) {
	switch {
	case p.sourceState.Status == repostate.Active:
		freeze := &repostate.Freeze{Target: p.target.Name}
		_, err = submitOperation(ctx, p.source, p.sourceState, repostate.Operation{Actor: p.actor, Freeze: freeze})
	case p.isTargetCreated():
		redirect := &repostate.Delete{RedirectTo: p.target.Name}
		_, err = submitOperation(ctx, p.source, p.sourceState, repostate.Operation{Actor: p.actor, Delete: redirect})
	case p.targetState.Exists():
		// Another repository took the name: unfreeze the source, after which checkRename fails.
		_, err = submitOperation(ctx, p.source, p.sourceState, repostate.Operation{Actor: p.actor, Freeze: &repostate.Freeze{}})
	default:
		_, err = p.createCopy(ctx, p.getRenamedSettings)
	}
	return err
}

// isTargetCreated reports whether the target is the result of the source's latest freeze.
func (p *repositoryPair) isTargetCreated() bool {
	source, target := p.sourceState, p.targetState
	return source.RenameTarget == p.target.Name && target.RenamedFrom == p.source.Name && target.OriginSlot == source.FrozenSlot
}

func (p *repositoryPair) getRenamedSettings(pinned *repostate.State) (repostate.Settings, error) {
	if pinned.Status != repostate.Frozen || pinned.FrozenSlot != p.sourceState.FrozenSlot {
		return repostate.Settings{}, newRejection(p.source.Name, repostate.Superseded, "the rename was canceled")
	}
	settings := pinned.Settings
	settings.RenamedFrom, settings.OriginSlot = p.source.Name, pinned.FrozenSlot
	return settings, nil
}
