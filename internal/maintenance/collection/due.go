package collection

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/veltrane/packlog/internal/maintenance/lineage"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// dueScheduler leaves a due marker for the work that remains after a collection.
type dueScheduler struct {
	*collection
	// nextSweepAt is Target.NextSweepAt.
	nextSweepAt time.Time
	// markerKey is the last marker that the run has stored.
	markerKey string
}

// minDueDelay keeps a new marker out of the sweep that writes it.
const minDueDelay = time.Minute

// writeDueMarker records when the earliest remaining work is due, if any remains.
func (c *dueScheduler) writeDueMarker(ctx context.Context, roundTime func(time.Time) time.Time) error {
	state, err := c.LoadState(ctx)
	if err != nil {
		return err
	}
	dueTimes, err := c.listDueTimes(ctx, state)
	if err != nil || len(dueTimes) == 0 {
		return err
	}
	dueAt := slices.MinFunc(dueTimes, time.Time.Compare)
	if earliest := c.Clock.ReadTime().Add(minDueDelay); dueAt.Before(earliest) {
		dueAt = earliest
	}
	c.Report.DueAt = roundTime(dueAt)
	if dueAt = c.Report.DueAt; c.Policy.ExceedsServerRetention {
		dueAt = c.Clock.ReadTime().Add(minDueDelay)
	}
	if !c.Policy.DryRun {
		c.markerKey = keys.GetDueKey(dueAt, c.Repository.Name, c.Repository.Log.Runtime.DrawNonce())
		err = c.Store.Put(ctx, c.markerKey, objstore.NewBody(nil))
	}
	return err
}

func (c *dueScheduler) listDueTimes(ctx context.Context, state *repostate.State) ([]time.Time, error) {
	var dueTimes []time.Time
	unusedSources, err := lineage.SyncedRepository{Repository: c.Repository, State: state}.ListUnusedSources(ctx)
	if err != nil {
		return nil, err
	}
	isUnsettled := !c.collector.compactor.IsSettled(state)
	if c.Report.Deferred.KeyCount > 0 || len(unusedSources) > 0 || c.pins.isNarrowingPostponed || isUnsettled ||
		state.HasCondemnedPacks() || state.Status == repostate.Frozen {
		dueTimes = append(dueTimes, c.Clock.ReadTime().Add(c.Policy.Grace))
	}
	for _, pin := range state.Pins {
		if pin.Holder == "" {
			deletedAt, err := c.ReadSlotTime(ctx, pin.Slot, pin.Time, c.Policy.GetDeletionRetention())
			if err != nil {
				return nil, err
			}
			dueTimes = append(dueTimes, deletedAt.Add(c.Policy.GetDeletionRetention()))
		}
	}
	pruneAt, pruneErr := c.pruner.GetPruneTime(ctx, state)
	expireAt, expiryErr := c.findNextExpiry(ctx, state)
	queueDueAt, queueErr := c.findQueueDueTime(ctx, state)
	return slices.DeleteFunc(append(dueTimes, pruneAt, expireAt, queueDueAt), time.Time.IsZero), cmp.Or(pruneErr, expiryErr, queueErr)
}

// replaceMarks writes a new due marker before this collection deletes any mark: an upload or
// a due marker. It cannot rely on the marks that it leaves, which an overlapping
// collection with an older state may delete. See journal/due-markers.md.
func (c *dueScheduler) replaceMarks(ctx context.Context, objects []storedObject, plan garbagePlan) error {
	if !c.Policy.DryRun {
		if err := c.DeliverEvents(ctx, c.Repository, c.GetCollapsedState().Slot, c.nextSweepAt); err != nil {
			return err
		}
	}
	deletedKeyCount := len(plan.deletions) + len(c.ObsoleteManifestKeys) + len(c.DueMarkers)
	if deletedKeyCount == 0 && slices.ContainsFunc(objects, isYoungUpload) {
		return nil
	}
	return c.writeDueMarker(ctx, func(dueAt time.Time) time.Time {
		if len(c.GetCollapsedState().Queues) > 0 { // The next sweep must cover a crash of the instances that advance them.
			return dueAt
		}
		return alignDueTime(dueAt, objects, c.Policy.Grace)
	})
}

// alignDueTime saves visits. The uploads within their grace period cause one too, which should find the
// marker due. A busy repository has many such visits, whose markers should be due together.
func alignDueTime(dueAt time.Time, objects []storedObject, grace time.Duration) time.Time {
	switch {
	case slices.ContainsFunc(objects, func(stored storedObject) bool { return isYoungUpload(stored) && !stored.isManifest }):
		return dueAt.Add(grace).Truncate(grace)
	case slices.ContainsFunc(objects, isYoungUpload):
		return dueAt.Truncate(time.Minute)
	default:
		return dueAt
	}
}
