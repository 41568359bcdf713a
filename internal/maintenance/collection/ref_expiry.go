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
	refs, err := c.Repository.Log.Refs.LoadAllRefs(ctx, state)
	if err != nil {
		return err
	}
	var deletions []repostate.RefUpdate
	now := c.Clock.ReadTime()
	err = c.visitExpiries(ctx, refs, now, func(ref repostate.Ref, expiry time.Time) {
		if expiry.Before(now) {
			deletions = append(deletions, repostate.RefUpdate{Name: ref.Name, Old: ref.ID})
		}
	})
	if err != nil {
		return err
	}
	for batch := range slices.Chunk(deletions, expiryBatchSize) {
		c.ReportProgress("deleting %d expired refs", len(batch))
		push := &repostate.Push{Format: refs.Format, Updates: batch, DependsOnSettings: true}
		err := c.SubmitFinal(ctx, c.Repository, repostate.Operation{ValidatedAt: refs.Slot, Push: push})
		if job.IgnoreSuperseded(err) != nil {
			return err
		}
		if err == nil && !c.Policy.DryRun && c.FenceWithdrawnSources != nil {
			c.FenceWithdrawnSources(ctx, c.Repository, state, batch)
		}
	}
	return nil
}

// findNextExpiry returns the zero time if no ref of state expires.
func (c *collection) findNextExpiry(ctx context.Context, state *repostate.State) (next time.Time, _ error) {
	if !state.HasExpiringRefs() {
		return next, nil
	}
	refs, err := c.Repository.Log.Refs.LoadAllRefs(ctx, state)
	if err != nil {
		return next, err
	}
	err = c.visitExpiries(ctx, refs, c.Clock.ReadTime(), func(_ repostate.Ref, expiry time.Time) {
		if next.IsZero() || expiry.Before(next) {
			next = expiry
		}
	})
	return next, err
}

// visitExpiries visits each of refs that can expire. The store's clock may have been behind
// during an update, so an expiry before now counts from the LatestTime of that slot, if it has one.
func (c *collection) visitExpiries(ctx context.Context, refs repostate.RefView, now time.Time, visit func(repostate.Ref, time.Time)) error {
	expiredBySlot := make(map[uint64][]repostate.Ref)
	for ref := range refs.All() {
		switch expiry := refs.GetExpiry(ref); {
		case expiry.IsZero():
		case expiry.Before(now):
			expiredBySlot[ref.Slot] = append(expiredBySlot[ref.Slot], ref)
		default:
			visit(ref, expiry)
		}
	}
	slots := slices.Sorted(maps.Keys(expiredBySlot))
	times, err := c.ReadRetentionStarts(ctx, slots)
	if err != nil {
		return err
	}
	for index, slot := range slots {
		for _, ref := range expiredBySlot[slot] {
			if slot > refs.CreatedSlot && ref.UpdatedAt != 0 { // A fork, rename or restore keeps the time of an earlier update.
				ref.UpdatedAt = max(ref.UpdatedAt, repostate.NewTimestamp(times[index]))
			}
			visit(ref, refs.GetExpiry(ref))
		}
	}
	return nil
}
