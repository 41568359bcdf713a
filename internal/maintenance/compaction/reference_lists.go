package compaction

import (
	"context"

	"github.com/veltrane/packlog/internal/maintenance/buildqueue"
	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/maintenance/pruning"
	"github.com/veltrane/packlog/internal/maintenance/repack"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// needsReferenceList reports whether a partial pruning is likely to need the references of the merge of inputs:
// a pruning is pending, no further merge takes the output, and the repository has a backlog, so no repack does either.
func (c *Compactor) needsReferenceList(state *repostate.State, inputs []*repostate.Pack) bool {
	maxSize := c.queues.MaxSize
	if state.LastDiscardSlot <= state.PrunedThroughSlot || buildqueue.MeasurePacks(inputs).IsWithin(getMaxMergeInputSize(maxSize)) {
		return false
	}
	return c.planCompaction(state).hasBacklog
}

// storeReferenceList stores the references of output, if it has any, as those of added. After a failure, a pruning parses the pack.
func (c *Compactor) storeReferenceList(ctx context.Context, repo *repository.Repository, added *repostate.Pack, output *repack.Result) {
	if output != nil && len(output.References) > 0 {
		err := pruning.StoreReferenceList(ctx, &job.Run{Environment: c.Environment, Repository: repo}, added, output.References)
		c.LogFailure(ctx, "storing a reference list failed", repo.Name, err)
	}
}
