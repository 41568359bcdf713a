package merge

import (
	"context"

	"github.com/veltrane/packlog/internal/repository/repostate"
)

// decideIfUnchanged sets request.Results if no source changes the target's ref. Such a request is only a read. A push
// that decided it would make the log reject the concurrent merges into every other ref.
func decideIfUnchanged(ctx context.Context, t *target, request *repostate.MergeRequest) {
	// The state is newer than the request if that has copied from a fork.
	hasMoved := t.ref.ID.IsZero() || max(t.ref.Slot, t.state.DeletedSlot) > request.ObservedSlot
	if hasMoved || !request.Refusal.IsAccepted() {
		return
	}
	// After an error the queue decides the request.
	_ = runWithinBudget(ctx, t.repo.EstimateReadMemory(), 0, func(ctx context.Context, memory *memoryAccount) error {
		trial, err := newBatch(ctx, newCommitMerger(t.repo.OpenObjects(t.state), memory), t.ref)
		if err != nil {
			return err
		}
		results := make([]repostate.MergeResult, len(request.Sources))
		for index, source := range request.Sources {
			if index == 1 { // Most requests end at their first source.
				trial.prefetchSources(ctx, t.ref.ID, []*repostate.MergeRequest{request})
			}
			status, err := trial.addSource(ctx, request, source)
			if err != nil || status == repostate.Merged {
				return err
			}
			results[index] = repostate.MergeResult{Status: status, Tip: t.ref.ID}
		}
		request.Results = results
		return nil
	})
}
