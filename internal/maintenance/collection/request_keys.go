package collection

import (
	"context"
	"sort"

	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/repository/commit"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// expireRequestKeys drops the expired records of state.RequestKeys. That only shrinks checkpoints, because
// a request ignores an expired record. So it needs no due marker, and an unreadable slot counts as recent.
func (c *collection) expireRequestKeys(ctx context.Context, state *repostate.State) error {
	if state.Status != repostate.Active {
		return nil
	}
	log, slots := c.Repository.Log, state.ListRequestKeySlots()
	expiredCount := sort.Search(len(slots), func(index int) bool {
		record, err := log.History.ReadRecord(ctx, slots[index])
		return err != nil || record.IsLost || !commit.AreRequestKeysExpired(log, record, 0)
	})
	if expiredCount == 0 {
		return nil
	}
	expiry := &repostate.ExpireRecords{KeysThroughSlot: slots[expiredCount-1]}
	c.ReportProgress("dropping the idempotency keys of merges through slot %d", expiry.KeysThroughSlot)
	return job.IgnoreSuperseded(c.SubmitFinal(ctx, c.Repository, repostate.Operation{ValidatedAt: state.Slot, ExpireRecords: expiry}))
}
