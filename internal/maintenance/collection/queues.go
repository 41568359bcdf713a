package collection

import (
	"context"
	"sort"
	"time"

	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

const (
	// recordLifetime is the time for which the state keeps a check, an ended entry and an indexed request.
	recordLifetime = 7 * 24 * time.Hour
	// recordExpiryDelay lets one operation drop the records of a whole day.
	recordExpiryDelay = 24 * time.Hour
)

// advanceQueues covers the crashes of the instances that run the steps of merge queues. A failure there must not keep garbage in the bucket.
func (c *collection) advanceQueues(ctx context.Context, state *repostate.State) {
	if len(state.Queues) > 0 && c.AdvanceQueues != nil && !c.Policy.DryRun {
		c.LogFailure(ctx, "advancing a merge queue failed", c.Repository.Name, c.AdvanceQueues(ctx, c.Repository))
	}
}

// findQueueDueTime returns the present while an entry is open, and otherwise the result of findRecordExpiry.
func (c *collection) findQueueDueTime(ctx context.Context, state *repostate.State) (time.Time, error) {
	if len(state.Queues) > 0 {
		return c.Clock.ReadTime(), nil
	}
	return c.findRecordExpiry(ctx, state.ListExpiringRecordSlots())
}

// findRecordExpiry returns when the records of the first of slots should be dropped, or the zero time if there is none.
func (c *collection) findRecordExpiry(ctx context.Context, slots []uint64) (time.Time, error) {
	if len(slots) == 0 {
		return time.Time{}, nil
	}
	times, err := c.ReadRetentionStarts(ctx, slots[:1])
	if err != nil {
		return time.Time{}, err
	}
	return times[0].Add(recordLifetime + recordExpiryDelay), nil
}

// expireRecords drops the records of the expiring tables that are older than recordLifetime.
func (c *collection) expireRecords(ctx context.Context, state *repostate.State) error {
	slots, now := state.ListExpiringRecordSlots(), c.Clock.ReadTime()
	expiry, err := c.findRecordExpiry(ctx, slots)
	if err != nil || len(slots) == 0 || expiry.After(now) || state.Status != repostate.Active {
		return err
	}
	laterExpiredCount := sort.Search(len(slots)-1, func(index int) bool {
		if err == nil {
			expiry, err = c.findRecordExpiry(ctx, slots[index+1:])
		}
		return expiry.After(now.Add(recordExpiryDelay))
	})
	if err != nil {
		return err
	}
	c.ReportProgress("dropping the checks and the indexed requests through slot %d", slots[laterExpiredCount])
	operation := repostate.Operation{ValidatedAt: state.Slot, ExpireRecords: &repostate.ExpireRecords{ThroughSlot: slots[laterExpiredCount]}}
	return job.IgnoreSuperseded(c.SubmitFinal(ctx, c.Repository, operation))
}
