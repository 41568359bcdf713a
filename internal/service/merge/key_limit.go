package merge

import (
	"context"
	"fmt"
	"time"

	"github.com/veltrane/packlog/internal/repository/commit"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/writelimit"
)

// maxRequestKeyCount is the size of repostate.State.RequestKeys from which a new key needs an expiry. Concurrent calls may exceed it.
const maxRequestKeyCount = 120_000

// admitRequestKey precedes a request whose key has no verdict. If the table of keys is full, it drops the oldest quarter, or
// returns a writelimit.RateError if that has not expired. So it admits 90,000 keys an hour, however seldom collection runs.
func (t *target) admitRequestKey(ctx context.Context) error {
	if t.state.RequestKeys.Len() < maxRequestKeyCount {
		return nil
	}
	horizon := t.state.FindRequestKeyQuartile()
	record, err := t.repo.Log.History.ReadRecord(ctx, horizon)
	if err != nil {
		return err
	}
	if !commit.AreRequestKeysExpired(t.repo.Log, record, 0) {
		cause := fmt.Errorf("%s has reached its limit of %d merges and queue entries with an Idempotency-Key in an hour", t.repo.Name, maxRequestKeyCount*3/4)
		return writelimit.DescribeCopy(writelimit.NewRateError(cause, time.Until(commit.GetRequestKeyExpiry(t.repo.Log, record))))
	}
	write := t.repo.Committer.StartWrite(ctx, commit.Request{Precondition: commit.AtSlot(t.state.Slot), CheckAccess: t.checkAccess})
	_, err = write.CommitOperation(ctx, repostate.Operation{ValidatedAt: t.state.Slot, ExpireRecords: &repostate.ExpireRecords{KeysThroughSlot: horizon}})
	return err // After a rejection, which takes a concurrent creation or deletion, the next request repeats the expiry.
}
