package offboard

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/veltrane/packlog/internal/maintenance/lineage"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/commit"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/repoadmin"
)

// observedStates holds the state of each name before the purge changes any. The purge applies to no later repository.
type observedStates struct {
	mutex  sync.Mutex
	states map[reponame.Name]*repostate.State
}

func (o *observedStates) setState(name reponame.Name, state *repostate.State) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.states[name] = state
}

// deleteNames deletes the repositories that names hold now. It returns the slot at which it has observed each name that is then free of those.
func (p Purger) deleteNames(ctx context.Context, names []reponame.Name) (observedSlots map[reponame.Name]uint64, remainders []*Remainder, _ error) {
	listedNames := names
	observed := &observedStates{states: map[reponame.Name]*repostate.State{}}
	for stepIndex, step := range []func(context.Context, *observedStates, reponame.Name, *repostate.State) error{p.observeName, p.finishRename, p.deleteName} {
		states := maps.Clone(observed.states)
		if stepIndex > 0 {
			names = slices.Sorted(maps.Keys(states))
		}
		failures, err := p.runForEach(ctx, names, func(ctx context.Context, name reponame.Name) *Remainder {
			return newRemainder(name, step(ctx, observed, name, states[name]))
		})
		if err != nil {
			return nil, nil, err
		}
		for _, failure := range failures {
			delete(observed.states, failure.Name)
		}
		remainders = append(remainders, failures...)
	}
	renamed, err := p.listUnlistedRenames(ctx, listedNames, observed.states)
	if err != nil {
		return nil, nil, err
	}
	remainders = append(remainders, renamed...)
	observedSlots = make(map[reponame.Name]uint64, len(observed.states))
	for name, state := range observed.states {
		observedSlots[name] = state.Slot
	}
	return observedSlots, remainders, nil
}

// listUnlistedRenames returns the names that a repository has taken after the listing of listedNames, and before the state of its old name in states.
func (p Purger) listUnlistedRenames(ctx context.Context, listedNames []reponame.Name, states map[reponame.Name]*repostate.State) ([]*Remainder, error) {
	names, err := p.listNamesWithLog(ctx)
	if err != nil {
		return nil, err
	}
	listedNames = slices.Sorted(slices.Values(listedNames))
	names = slices.DeleteFunc(names, func(name reponame.Name) bool {
		_, isListed := slices.BinarySearch(listedNames, name)
		return isListed || states[name] != nil
	})
	return p.runForEach(ctx, names, func(ctx context.Context, name reponame.Name) *Remainder {
		repo, err := lineage.SyncRepository(ctx, p.Maintainer.Environment, name)
		if err != nil {
			return newRemainder(name, err)
		}
		incarnations, err := repo.NameHistory.LoadRepositoryIDs(ctx, repo.State)
		if err != nil {
			return newRemainder(name, err)
		}
		for _, incarnation := range incarnations {
			formerNames, _, err := lineage.LoadAncestry(ctx, p.Maintainer.Environment, incarnation)
			if err != nil {
				return newRemainder(name, err)
			}
			for _, former := range formerNames {
				if state := states[former.Name]; state != nil && incarnation.Source.PinID <= state.Sequence {
					return newRemainder(name, fmt.Errorf("the repository was renamed from %s after the names were listed; run the command again", former.Name))
				}
				incarnation = former.Incarnation
			}
		}
		return nil
	})
}

func (p Purger) observeName(ctx context.Context, observed *observedStates, name reponame.Name, _ *repostate.State) error {
	repo, err := lineage.SyncRepository(ctx, p.Maintainer.Environment, name)
	if err == nil {
		observed.setState(name, repo.State)
	}
	return err
}

// finishRename ends the rename of a frozen state, which refuses a deletion, and observes the same repository under both names again.
func (p Purger) finishRename(ctx context.Context, observed *observedStates, name reponame.Name, state *repostate.State) error {
	if state.Status != repostate.Frozen {
		return nil
	}
	rename := repository.GetRename(name, state)
	if err := p.Admin.FinishRename(ctx, rename); err != nil {
		return err
	}
	source, err := lineage.SyncRepository(ctx, p.Maintainer.Environment, name)
	if err != nil {
		return err
	}
	if source.State.CreatedSlot == state.CreatedSlot {
		observed.setState(name, source.State)
	}
	if !strings.HasPrefix(string(rename.Target), p.Namespace+"/") {
		return nil
	}
	target, err := lineage.SyncRepository(ctx, p.Maintainer.Environment, rename.Target)
	if err == nil && rename.IsOriginOf(target.State.Settings) {
		observed.setState(rename.Target, target.State)
	}
	return err
}

func (p Purger) deleteName(ctx context.Context, _ *observedStates, name reponame.Name, state *repostate.State) error {
	if !state.Exists() && state.Status != repostate.Redirected {
		return nil
	}
	_, err := p.Admin.WithRequest(commit.Request{Precondition: commit.AtSlot(state.Slot)}).Delete(ctx, p.Actor, name)
	if _, isRejection := errors.AsType[*repoadmin.RejectionError](err); !isRejection {
		return err
	}
	// Another deletion may have come first. The purge reports a later repository of the name.
	current, syncErr := lineage.SyncRepository(ctx, p.Maintainer.Environment, name)
	switch {
	case syncErr != nil:
		return syncErr
	case current.State.Status == repostate.Redirected && current.State.CreatedSlot == state.CreatedSlot:
		return fmt.Errorf("the repository was renamed to %s after slot %d; run the command again", current.State.RenameTarget, state.Slot)
	case current.State.Exists() && current.State.CreatedSlot == state.CreatedSlot:
		return err
	}
	return nil
}
