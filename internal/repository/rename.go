package repository

import (
	"context"

	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// Rename identifies one rename. Its names alone do not, because each can be used again.
type Rename struct {
	Source, Target reponame.Name
	// FrozenSlot is the slot of the Freeze in the log of Source, and TargetSlot is its Freeze.TargetSlot.
	FrozenSlot, TargetSlot uint64
}

// GetRename returns the rename of a Frozen or Redirected state of the name source.
func GetRename(source reponame.Name, state *repostate.State) Rename {
	return Rename{Source: source, Target: state.RenameTarget, FrozenSlot: state.FrozenSlot, TargetSlot: state.RenameTargetSlot}
}

// IsOriginOf reports whether r created the repository with settings under the name r.Target.
func (r Rename) IsOriginOf(settings repostate.Settings) bool {
	return settings.RenamedFrom == r.Source && settings.OriginSlot == r.FrozenSlot
}

// FindPin returns the first pin that r has placed in sourceState.
func (r Rename) FindPin(sourceState *repostate.State) (repostate.Pin, bool) {
	for _, pin := range sourceState.Pins {
		if pin.Holder == r.Target && pin.Slot >= r.FrozenSlot && pin.Kind != repostate.ReplacementPin {
			return pin, true
		}
	}
	return repostate.Pin{}, false
}

// FindCreation searches targetLog up to targetState for the repository that r created. It returns targetState if that
// holds the repository, its initial state if it was deleted or renamed since, and nil if it was never created.
func (r Rename) FindCreation(ctx context.Context, targetLog *repolog.Log, targetState *repostate.State) (*repostate.State, error) {
	if targetState.CreatedSlot > r.TargetSlot && r.IsOriginOf(targetState.Settings) {
		return targetState, nil
	}
	for record, err := range targetLog.History.ReadRecords(ctx, r.TargetSlot+1, targetState.CreatedSlot) {
		if err != nil {
			return nil, err
		}
		for _, decision := range record.Decisions {
			if create := decision.Operation.Create; create != nil && decision.Verdict.IsAccepted() && r.IsOriginOf(create.Settings) {
				// The operation holds the whole repository, so its description needs no earlier state.
				return new(repostate.State).Apply(&repostate.SlotRecord{Slot: record.Slot, Stamp: record.Stamp, Decisions: repostate.DecisionList{decision}}), nil
			}
		}
	}
	return nil, nil
}

// IsTargetLost reports whether the pin in sourceState is the only copy of a repository whose rename has ended.
// That happens if a backup copied targetLog before the rename and the source's log after it.
func (r Rename) IsTargetLost(ctx context.Context, sourceState *repostate.State, targetLog *repolog.Log) (bool, error) {
	if pin, found := r.FindPin(sourceState); !found || pin.IsLFSOnly {
		return false, nil
	}
	targetState, err := targetLog.ReadState(ctx, repolog.Fresh)
	if err != nil {
		return false, err
	}
	created, err := r.FindCreation(ctx, targetLog, targetState)
	return created == nil && err == nil, err
}

// RenameTarget is a name to which a repository was renamed, and which may hold another one now.
type RenameTarget struct {
	Repository *Repository
	State      *repostate.State
	// CreatedSlot is a slot in which that repository was created or restored.
	CreatedSlot uint64
}

// Successor is a renamed repository under its current name.
type Successor struct {
	// Repository and State are nil if no name holds the repository. State is fresh.
	Repository *Repository
	State      *repostate.State
	// Targets holds each name to which the repository was renamed, in order.
	Targets []RenameTarget
	// unfinished, unless zero, is the last rename of the chain, whose target is not created.
	unfinished Rename
}

// FindSuccessor follows the renames of the repository of state, if that is Frozen or Redirected. It checks the
// identity of the repository under each name. A frozen repository has moved once a later name holds it.
func (r *Repository) FindSuccessor(ctx context.Context, state *repostate.State) (Successor, error) {
	return r.followRename(ctx, getPinnedRename(r.Name, state))
}

// LocateRepository is FindSuccessor for the repository that was created or restored
// in createdSlot, whatever the fresh state holds now. The result may be r itself.
func (r *Repository) LocateRepository(ctx context.Context, state *repostate.State, createdSlot uint64) (Successor, error) {
	if createdSlot < state.FirstSlot {
		incarnations, err := r.NameHistory.LoadRepositoryIDs(ctx, state)
		if err != nil {
			return Successor{}, err
		}
		located, _ := incarnations.FindByCreation(createdSlot)
		if last, _ := incarnations.FindByCreation(state.FirstSlot); last.RepositoryID == located.RepositoryID {
			createdSlot = state.FirstSlot
		}
	}
	rename, err := r.NameHistory.findNextRename(ctx, state, createdSlot)
	if err != nil {
		return Successor{}, err
	}
	successor, err := r.followRename(ctx, rename)
	if successor.Repository == nil && state.Exists() && createdSlot >= state.FirstSlot {
		successor.Repository, successor.State = r, state
	}
	return successor, err
}

// getPinnedRename returns the rename of state, or zero if there is none that can have created its target.
func getPinnedRename(name reponame.Name, state *repostate.State) Rename {
	rename := GetRename(name, state)
	if state.Status == repostate.Frozen {
		if _, isPinned := rename.FindPin(state); !isPinned {
			return Rename{}
		}
	}
	return rename
}

func (r *Repository) followRename(ctx context.Context, rename Rename) (successor Successor, _ error) {
	lastVisits := make(map[reponame.Name]RenameTarget)
	for isVisited := make(map[Rename]bool); rename.Target != "" && !isVisited[rename]; {
		isVisited[rename] = true
		if earlier, found := lastVisits[rename.Target]; found {
			revisited, next, err := earlier.findCompletedVisit(ctx, rename)
			if err != nil {
				return Successor{}, err
			}
			if next.Target != "" {
				successor.Targets, rename = append(successor.Targets, revisited), next
				continue
			}
		}
		target := r.openOther(rename.Target)
		state, err := target.readFreshState(ctx)
		if err != nil {
			return Successor{}, err
		}
		createdSlot, isCurrent, err := target.NameHistory.findRenameCreation(ctx, state, rename)
		if err != nil {
			return Successor{}, err
		}
		if createdSlot == 0 {
			successor.unfinished = rename
			break
		}
		lastVisits[rename.Target] = RenameTarget{target, state, createdSlot}
		successor.Targets = append(successor.Targets, lastVisits[rename.Target])
		if isCurrent {
			successor.Repository, successor.State = target, state
		}
		if rename, err = target.NameHistory.findNextRename(ctx, state, createdSlot); err != nil {
			return Successor{}, err
		}
	}
	return successor, nil
}

// findCompletedVisit returns the target of rename and the next rename, if t.State already includes both.
// No later slot can change them. Otherwise next is zero, and the caller must read a fresh state.
func (t RenameTarget) findCompletedVisit(ctx context.Context, rename Rename) (_ RenameTarget, next Rename, err error) {
	var found bool
	if t.CreatedSlot, found = t.Repository.NameHistory.getFormerCreation(t.State, rename); found {
		next, err = t.Repository.NameHistory.findNextRename(ctx, t.State, t.CreatedSlot)
	}
	return t, next, err
}

// FinishRename takes the remaining steps of rename, whose source is r, or cancels it. One call per
// repository runs at a time, so that concurrent requests do not each place a pin.
func (r *Repository) FinishRename(ctx context.Context, rename Rename) error {
	select {
	case r.renameSemaphore <- struct{}{}:
		defer func() { <-r.renameSemaphore }()
		return r.finishRename(ctx, rename)
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
