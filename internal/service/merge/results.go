package merge

import (
	"context"
	"errors"
	"sync"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/treemerge"
	"github.com/veltrane/packlog/internal/repository/logstore"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// describeOutcome adds what the log does not hold: the paths of each conflict, and the checks that each blocked source lacked.
func describeOutcome(ctx context.Context, target *target, request *repostate.MergeRequest, outcome slotOutcome) ([]Result, error) {
	results := make([]Result, len(outcome.Results))
	objects, remainingPathBytes := target.repo.OpenObjects(target.state), treemerge.MaxPathBytes
	loadBasis := sync.OnceValues(func() (*repostate.State, error) { return target.loadBasis(ctx, outcome.basisSlot) })
	checks := pastChecks{target: target, slot: outcome.basisSlot}
	for index, result := range outcome.Results {
		results[index] = Result{MergeResult: result, Slot: outcome.slot}
		var merged mergedTree
		var err error
		switch result.Status {
		case repostate.Blocked:
			merged.MissingChecks, err = checks.listMissingChecks(ctx, request.Sources[index].Commit)
		case repostate.Conflict:
			merged, err = target.repeatConflict(ctx, objects, request, request.Sources[index], result.Tip, outcome, loadBasis)
		}
		if err != nil {
			return nil, markOutcomeUnknown(err)
		}
		results[index].Conflict = merged.truncateConflict(&remainingPathBytes)
	}
	return results, nil
}

// loadBasis returns the state after slot, or the target's if a repair has lost that or no checkpoint near it remains.
func (t *target) loadBasis(ctx context.Context, slot uint64) (*repostate.State, error) {
	if slot >= t.state.Slot {
		return t.state, nil
	}
	state, err := t.repo.Log.History.LoadStateNearCheckpoint(ctx, slot)
	if errors.Is(err, repostate.ErrLostHistory) || errors.Is(err, logstore.ErrNoNearCheckpoint) {
		return t.state, nil
	}
	return state, err
}

// repeatConflict merges source into tip again. If that is clean, it applies the limits in the result of loadBasis. The source was a conflict in outcome.
func (t *target) repeatConflict(
	ctx context.Context, objects *odb.View, request *repostate.MergeRequest, source repostate.MergeSource, tip object.ID,
	outcome slotOutcome, loadBasis func() (*repostate.State, error),
) (merged mergedTree, _ error) {
	err := odb.ErrNotFound // The objects of a later repository are not read.
	if t.state.DeletedSlot <= request.ObservedSlot {
		err = runWithinBudget(ctx, t.repo.EstimateReadMemory(), 0, func(ctx context.Context, memory *memoryAccount) error {
			merger := t.newMerger(ctx, objects, memory, tip, outcome.recentUpdates)
			merger.readAheadUploads(ctx, source.Commit)
			repeated, err := newBatch(ctx, merger, new(*t), tip)
			if err == nil {
				merged, err = repeated.applyMethod(ctx, request, source)
			}
			if err != nil || merged.status == repostate.Conflict {
				return err
			}
			if repeated.target.state, err = loadBasis(); err != nil {
				return err
			}
			repeated.basisSlot, merged = outcome.basisSlot, newConflict("the paths are unknown, because the repository has changed since the merge")
			conflict, err := repeated.findCleanMergeConflict(ctx, request, tip, source.Commit)
			if len(conflict.Paths) > 0 {
				merged.Conflict = conflict
			}
			return err
		})
	}
	if errors.Is(err, odb.ErrNotFound) && t.hasLostCommits(ctx, request.ObservedSlot, tip, source.Commit) {
		return newConflict("the paths are unknown, because a commit was pruned or deleted after the merge"), nil
	}
	return merged, err
}

// pastChecks reads the required checks of the target's ref in the state after slot.
type pastChecks struct {
	target *target
	slot   uint64
	// state is nil until the target's state differs from it in a check.
	state *repostate.State
}

func (p *pastChecks) listMissingChecks(ctx context.Context, commit object.ID) (missing []string, err error) {
	log, hasChanged := p.target.repo.Log, false
	read := func(refs repostate.RefView) {
		missing, hasChanged = refs.ListMissingChecks(p.target.refName, commit), refs.MayHaveChangedChecks(p.target.refName, commit, p.slot)
	}
	if p.state != nil {
		err = log.History.Checkpoints.ReadStoredRefs(ctx, p.state, read)
	} else if err = log.ReadRefs(ctx, p.target.state, read); err == nil && hasChanged {
		p.state, err = log.History.LoadPartialStateAt(ctx, p.slot, read)
	}
	return missing, err
}
