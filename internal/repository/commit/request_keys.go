package commit

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// requestKeyLifetime is RequestLifetime for the requests in repostate.State.RequestKeys.
const requestKeyLifetime = time.Hour + 2*objstore.MaxClockSkew

var errKeyDropped = errors.New("the request was delayed until idempotency keys that were valid at its arrival had expired")

// GetRequestKeyExpiry returns the time by the host's clock at which the keys that record decided expire.
func GetRequestKeyExpiry(log *repolog.Log, record *repostate.SlotRecord) time.Time {
	return getRecordTime(log, record).Add(requestKeyLifetime)
}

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
		return nil, w.checkDroppedKeys(ctx, state)
	}
	record, err := w.log.History.ReadRecord(ctx, slot)
	if err == nil && slot <= w.GetObservedSlot() && AreRequestKeysExpired(w.log, record, time.Since(w.request.Precondition.getEarliestArrival())) {
		return nil, nil //nolint:nilnil // The request is a new one.
	}
	if err == nil {
		var pack *repostate.Pack
		if operation := record.FindKeyedOperation(w.request.ID); operation != nil {
			pack = operation.Pack
		}
		err = w.log.Verdicts.ConfirmRecord(ctx, record, pack)
	}
	if err != nil {
		return nil, markOutcomeUnknown(err)
	}
	return record, nil
}

// checkDroppedKeys fails if state may lack a key that was valid when the request arrived. The margin in requestKeyLifetime covers a short delay.
func (w *Write) checkDroppedKeys(ctx context.Context, state *repostate.State) error {
	age, horizon := time.Since(w.request.Precondition.getEarliestArrival()), state.RecordHorizons.RequestKeys
	if w.request.ID == 0 || horizon == 0 || age <= objstore.MaxClockSkew {
		return nil
	}
	record, err := w.log.History.ReadRecord(ctx, horizon)
	if err == nil && AreRequestKeysExpired(w.log, record, age) {
		return nil
	}
	return markOutcomeUnknown(cmp.Or(err, errKeyDropped))
}
