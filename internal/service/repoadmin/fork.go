package repoadmin

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// repositoryPair is the source and the target of a fork or rename, with their fresh states.
type repositoryPair struct {
	actor                    string
	source, target           *repository.Repository
	sourceState, targetState *repostate.State
	// isRenameStarted is true once a step of a rename may have been submitted.
	isRenameStarted bool
}

func (s *Service) openPair(actor string, source, target reponame.Name) (*repositoryPair, error) {
	if source == target {
		return nil, newRejection(target, repostate.Invalid, "the new name must differ from the current name")
	}
	return &repositoryPair{actor: actor, source: s.openRepository(source), target: s.openRepository(target)}, nil
}

func (p *repositoryPair) syncStates(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() (err error) {
		p.sourceState, err = p.source.Log.Sync(ctx)
		return err
	})
	group.Go(func() (err error) {
		p.targetState, err = p.target.Log.Sync(ctx)
		return err
	})
	return group.Wait()
}

// Fork creates target with the refs of source. It copies no object: target
// refers to the packs of source, which a pin protects from collection.
func (s *Service) Fork(ctx context.Context, actor string, source, target reponame.Name) (*Description, error) {
	pair, err := s.openPair(actor, source, target)
	if err != nil {
		return nil, err
	}
	for {
		if err := pair.syncStates(ctx); err != nil {
			return nil, err
		}
		state, err := pair.createCopy(ctx, func(pinned *repostate.State) (repostate.Settings, error) {
			return repostate.Settings{
				Format: pinned.Format, FormatIsUndecided: pinned.FormatIsUndecided,
				Head: pinned.Head, HeadIsExplicit: pinned.HeadIsExplicit, ForkedFrom: source, OriginSlot: pinned.Slot,
			}, nil
		})
		if !hasCode(err, repostate.Revalidate) {
			return describeResult(target, state, err)
		}
	}
}

// createCopy pins the source and creates the target from the pinned state. A
// crash between the two leaves a pin, which collection removes after it has
// fenced the target. A paused call then gets Revalidate, and must start again.
func (p *repositoryPair) createCopy(ctx context.Context, getSettings func(pinned *repostate.State) (repostate.Settings, error)) (*repostate.State, error) {
	if err := p.checkTargetIsFree(); err != nil {
		return nil, err
	}
	addPin := &repostate.AddPin{Holder: p.target.Name, HolderSlot: p.targetState.Slot}
	result, err := submitOperation(ctx, p.source, p.sourceState, repostate.Operation{Actor: p.actor, AddPin: addPin})
	if err != nil {
		return nil, err
	}
	pinned := result.GetStateAfterOperation()
	create := pinned.NewCopy(p.source.Name)
	if create.Settings, err = getSettings(pinned); err == nil {
		result, err = submitOperation(ctx, p.target, p.targetState, repostate.Operation{Actor: p.actor, Create: create})
	}
	if err == nil {
		return result.GetStateAfterOperation(), nil
	}
	if isRejection(err) {
		// If this fails, collection removes the pin.
		_, _ = p.source.Log.Submit(ctx, repostate.Operation{Actor: p.actor, Unpin: &repostate.Unpin{PinIDs: []uint64{pinned.Sequence}}}, nil)
	}
	return nil, err
}

func (p *repositoryPair) checkTargetIsFree() error {
	if p.targetState.Exists() {
		return newRejection(p.target.Name, repostate.AlreadyExists, "repository already exists")
	}
	return nil
}
