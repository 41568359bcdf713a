package collection

import (
	"context"
	"errors"
	"fmt"

	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/process/trace"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// rewritePacks prunes, and then settles if shouldSettle is set. When an exhaustive run finds a live pack lost or
// damaged, it starts again without that pack. The pruning then drops it, if the other packs hold all that must be kept.
func (c *collection) rewritePacks(ctx context.Context, shouldSettle bool) error {
	var readErrors error
	var isRewritten bool
	for {
		err := c.pruner.PruneObjects(trace.WithCause(ctx, trace.CausePruning))
		if err == nil && shouldSettle {
			if err = c.settlement.SettlePacks(trace.WithCause(ctx, trace.CauseRepack)); !c.Policy.Exhaustive {
				err = job.IgnoreSuperseded(err)
			}
		}
		var state *repostate.State
		if err == nil {
			state, err = c.LoadState(ctx)
		}
		if err == nil {
			isRewritten, err = true, c.pruner.CheckUnmergedPacks(ctx, state)
		}
		if isRewritten && errors.Is(err, odb.ErrNotFound) {
			c.Logger.WarnContext(ctx, "a pack is damaged, and the other packs lack an object that a ref needs", "repository", c.Repository.Name, "error", readErrors)
			return nil
		}
		if readErrors != nil && errors.Is(err, odb.ErrNotFound) {
			return fmt.Errorf("%w; the other packs lack an object that a ref or the retention period needs: %w", readErrors, err)
		}
		key, isUnreadable := odb.FindUnreadablePack(err)
		if !isUnreadable || !c.Policy.Exhaustive || !c.pruner.MarkUnreadable(key) {
			return err
		}
		c.ReportProgress("pack %s is lost or damaged; continuing without it", key)
		readErrors = errors.Join(readErrors, err)
	}
}
