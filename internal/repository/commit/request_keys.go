package commit

import (
	"context"
	"time"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// requestKeyLifetime is RequestLifetime for the requests in repostate.State.RequestKeys.
const requestKeyLifetime = time.Hour + 2*objstore.MaxClockSkew

// AreRequestKeysExpired reports whether the keys that record decided had expired age ago. The store's clock and the host's must
// both show that, because this process may have started after a forward step of either.
func AreRequestKeysExpired(log *repolog.Log, record *repostate.SlotRecord, age time.Duration) bool {
	decidedAt, minAge := getRecordTime(log, record), age+requestKeyLifetime
	return log.StoreClock.IsBefore(decidedAt, log.Runtime.ReadWallClock().Add(-minAge)) && time.Since(decidedAt) > minAge
}

// FindKeyedVerdict returns the final record that has decided the request's key in state, or nil. It omits a record that had expired
// when the request arrived, unless that follows the observed slot. Its error wraps repolog.ErrOutcomeUnknown.
func (w *Write) FindKeyedVerdict(ctx context.Context, state *repostate.State) (*repostate.SlotRecord, error) {
	slot := state.FindRequestKey(w.request.ID)
	if slot == 0 {
		return nil, nil //nolint:nilnil // Most requests have no earlier copy.
	}
	record, err := w.log.History.ReadRecord(ctx, slot)
	if err == nil && slot <= w.GetObservedSlot() && AreRequestKeysExpired(w.log, record, time.Since(w.request.Precondition.getEarliestArrival())) {
		return nil, nil //nolint:nilnil // The request is a new one.
	}
	if err == nil {
		err = w.log.Verdicts.ConfirmRecord(ctx, record)
	}
	if err != nil {
		return nil, markOutcomeUnknown(err)
	}
	return record, nil
}
