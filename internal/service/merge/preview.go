package merge

import (
	"cmp"
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/veltrane/packlog/internal/git/treemerge"
	"github.com/veltrane/packlog/internal/process/panicguard"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/repoadmin"
)

// decideIfUnchanged decides request if no source changes the target's ref. Such a request is only a read. A push
// that decided it would make the log reject the concurrent merges into every other ref.
func decideIfUnchanged(ctx context.Context, history *refHistory, request *repostate.MergeRequest) (_ slotOutcome, isDecided bool) {
	// The state is newer than the request if that states its slot, or has copied from a fork.
	t := history.target
	if history.readMissingSlots(ctx, request.ObservedSlot) != nil || history.checkObsolescence(request) != nil {
		return slotOutcome{}, false
	}
	state := t.state
	var confirmation errgroup.Group // A source can be up to date because of a slot that the store is about to overwrite.
	confirmation.Go(panicguard.Wrap(func() error { return t.repo.Log.Verdicts.AwaitFinalSlot(ctx, state.Slot, state.Stamp) }))
	recentUpdates := t.readRecentUpdates(ctx)
	results, err := t.trySources(ctx, request, recentUpdates, true)
	if err != nil || len(results) < len(request.Sources) || confirmation.Wait() != nil { // After an error the queue decides the request.
		return slotOutcome{}, false
	}
	outcome := newOutcome(request, repostate.Verdict{})
	for index, result := range results {
		outcome.Results = append(outcome.Results, result.MergeResult)
		outcome.Sources = append(outcome.Sources, request.DescribeSource(request.Sources[index]))
	}
	return slotOutcome{MergeOutcome: outcome, slot: state.Slot, basisSlot: state.Slot, recentUpdates: recentUpdates, isUnlogged: true}, true
}

// previewRequest returns the results that resolved would have as the next update of the ref. failure is the error of its resolution.
func (t *target) previewRequest(ctx context.Context, resolved *repostate.MergeRequest, failure error) ([]Result, error) {
	if err := cmp.Or(failure, repoadmin.CheckVerdict(t.repo.Name, resolved.Refusal)); err != nil {
		return nil, err
	}
	results, err := t.trySources(ctx, resolved, t.readRecentUpdates(ctx), false)
	if err = cmp.Or(repoadmin.CheckVerdict(t.repo.Name, getRefusal(err)), err, t.confirmAccess(ctx, resolved)); err != nil {
		return nil, err
	}
	return results, nil
}

// trySources merges the sources of request and stores nothing. With stopsAtChange, it omits the first that changes the ref, and the rest.
func (t *target) trySources(
	ctx context.Context, request *repostate.MergeRequest, recentUpdates []repostate.RecentUpdate, stopsAtChange bool,
) (results []Result, err error) {
	err = runWithinBudget(ctx, t.repo.EstimateReadMemory(), 0, func(ctx context.Context, memory *memoryAccount) error {
		merger := t.newMerger(ctx, t.repo.OpenObjects(t.state), memory, t.ref.ID, recentUpdates)
		if len(request.Sources) > 0 {
			merger.readAheadUploads(ctx, request.Sources[0].Commit)
		}
		trial, err := newBatch(ctx, merger, t, t.ref.ID)
		if results = nil; err != nil {
			return err
		}
		remainingPathBytes := treemerge.MaxPathBytes
		for index, source := range request.Sources {
			if index == 1 { // Most requests end at their first source.
				trial.prefetchSources(ctx, t.ref.ID, []*repostate.MergeRequest{request})
			}
			merged, err := trial.addSource(ctx, request, source)
			if err != nil || stopsAtChange && merged.status == repostate.Merged {
				return err
			}
			result := repostate.MergeResult{Status: merged.status, Tip: trial.tip}
			results = append(results, Result{MergeResult: result, Conflict: merged.truncateConflict(&remainingPathBytes), Slot: t.state.Slot})
		}
		return nil
	})
	return results, err
}
