package maintenance

import (
	"context"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb/packgen"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// chooseBatchSize returns how many of the first ids fit one pack within the memory limit and the spool's size. One object always fits.
func (c *collection) chooseBatchSize(ctx context.Context, state *repostate.State, ids []object.ID) (int, error) {
	maxSize := c.getMaxJobSize()
	batchSize := min(len(ids), max(maxSize.objectCount, 1))
	if sumSizes(state.Packs) <= maxSize.byteCount {
		return batchSize, nil
	}
	lease, err := reserveSurveyMemory(ctx, state)
	if err != nil {
		return 0, err
	}
	defer lease.Release()
	for objects := c.repository.OpenObjects(state); batchSize > 1; batchSize /= 2 {
		plan, err := packgen.PlanObjects(ctx, objects, ids[:batchSize])
		if err != nil {
			return 0, classifyReadError(ctx, c.repository, state, state.Packs, err)
		}
		if plan.EstimateSize() <= maxSize.byteCount {
			break
		}
	}
	return batchSize, nil
}
