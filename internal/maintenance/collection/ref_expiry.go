package collection

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// expiryBatchSize keeps each push small, so that it delays no other and fits in a webhook.
const expiryBatchSize = 1000

// deleteExpiredRefs deletes refs by ordinary pushes, so they can be restored. The log rejects
// one if any of its refs was updated meanwhile, and the next collection deletes the others.
// A purge, and a run without retention, leave them to a sweep: they would destroy the objects at once.
func (c *collection) deleteExpiredRefs(ctx context.Context, state *repostate.State) error {
	if !state.HasExpiringRefs() || c.Policy.IsPurge() || len(c.Policy.PurgedDeletionSlots) > 0 || c.Policy.Retention == 0 {
		return nil
	}
	plan, err := c.planRefExpiry(ctx, state)
	if err != nil {
		return err
	}
	c.garbage.hasExpiredDetachedRefs = len(plan.deletions) > 0 && plan.state.Refs.GetTableSlot() != 0
	for batch := range slices.Chunk(plan.deletions, expiryBatchSize) {
		c.ReportProgress("deleting %d expired refs", len(batch))
		push := &repostate.Push{Format: plan.state.Format, Updates: batch, DependsOnSettings: true}
		err := c.SubmitFinal(ctx, c.Repository, repostate.Operation{ValidatedAt: plan.state.Slot, Push: push})
		if job.IgnoreSuperseded(err) != nil {
			return err
		}
		if err == nil && !c.Policy.DryRun && c.FenceWithdrawnSources != nil {
			c.FenceWithdrawnSources(ctx, c.Repository, plan.state, batch)
		}
	}
	return nil
}

// findNextExpiry returns a time before which no ref of state expires, or the zero time if none does.
func (c *collection) findNextExpiry(ctx context.Context, state *repostate.State) (time.Time, error) {
	if !state.HasExpiringRefs() {
		return time.Time{}, nil
	}
	plan, err := c.planRefExpiry(ctx, state)
	return plan.earliestExpiry, err
}

// refExpiryPlan holds the deletions of the expired refs of state. No ref expires before earliestExpiry, which is past if there are any.
type refExpiryPlan struct {
	state          *repostate.State
	deletions      []repostate.RefUpdate
	earliestExpiry time.Time
}

// planRefExpiry uses a newer state if the ref table of state is gone. The store's clock may have been behind
// during an update, so an expiry in the past counts from the LatestTime of that slot, if it has one.
func (c *collection) planRefExpiry(ctx context.Context, state *repostate.State) (plan refExpiryPlan, _ error) {
	var candidates []repostate.Ref
	now := c.Clock.ReadTime()
	err := c.Repository.Log.ReadRefs(ctx, state, func(refs repostate.RefView) {
		plan.state = refs.State
		candidates, plan.earliestExpiry = refs.ListExpiredRefs(now)
	})
	if err != nil {
		return refExpiryPlan{}, err
	}
	candidatesBySlot := make(map[uint64][]repostate.Ref)
	for _, ref := range candidates {
		candidatesBySlot[ref.Slot] = append(candidatesBySlot[ref.Slot], ref)
	}
	slots := slices.Sorted(maps.Keys(candidatesBySlot))
	times, err := c.ReadRetentionStarts(ctx, slots)
	if err != nil {
		return refExpiryPlan{}, err
	}
	for index, slot := range slots {
		for _, ref := range candidatesBySlot[slot] {
			if slot > plan.state.CreatedSlot && ref.UpdatedAt != 0 { // A fork, rename or restore keeps the time of an earlier update.
				ref.UpdatedAt = max(ref.UpdatedAt, repostate.NewTimestamp(times[index]))
			}
			expiry := plan.state.GetExpiry(ref)
			if plan.earliestExpiry = repostate.GetEarlierExpiry(plan.earliestExpiry, expiry); expiry.Before(now) {
				plan.deletions = append(plan.deletions, repostate.RefUpdate{Name: ref.Name, Old: ref.ID})
			}
		}
	}
	return plan, nil
}
