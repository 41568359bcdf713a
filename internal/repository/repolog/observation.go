package repolog

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"github.com/veltrane/packlog/internal/repository/repostate"
)

// maxObservationDelay is how long after its first upload a request may still advance its observed slot.
// Only a request without a fresh head needs it, so that it does not renew its preconditions after a pause.
const maxObservationDelay roundTrips = 16

// observationSyncDelay exceeds the time of an ordinary upload, and leaves room for a sync within maxObservationDelay.
const observationSyncDelay = maxObservationDelay / 2

// ErrUnorderedChange reports a change that may be older than the request, and so does not justify a rejection.
var ErrUnorderedChange = errors.New("the repository changed while the request was delayed, and nothing was applied by this attempt")

// Observation finds the slot at which the preconditions of a request are fixed: the first head that
// the Log reads after the request arrived. A sync before the upload would cost a round trip, so the request
// is submitted with an older head, which can only reject more, and again if that caused its rejection.
type Observation struct {
	// CopyHints may be set before the first Submit or Refuse.
	CopyHints CopyHints

	log       *Log
	startedAt time.Time
	arrival   arrival

	mutex sync.Mutex
	slot  uint64
	// isFresh means that slot is final, because it follows every slot from before startedAt.
	isFresh bool
	// advancedAt is when slot last rose, and isLowered means that excludeRollback has made it final.
	advancedAt time.Time
	isLowered  bool
	// submittedAt is zero until the first Submit.
	submittedAt time.Time
}

// NewObservation returns the Observation of a request that has read a fresh state of slot.
func (l *Log) NewObservation(slot uint64) *Observation {
	arrival := l.newArrival()
	arrival.knownHead = slot
	return &Observation{log: l, startedAt: time.Now(), arrival: arrival, advancedAt: time.Now(), slot: slot, isFresh: true}
}

// StartObservation returns the Observation of a request that arrives now. It sends no store request,
// and watches the Log until ctx ends at the latest.
func (l *Log) StartObservation(ctx context.Context) *Observation {
	observation := &Observation{log: l, startedAt: time.Now(), arrival: l.newArrival()}
	go func() {
		for ctx.Err() == nil {
			_, changed := l.watchPosition()
			isFinal := observation.advanceSlot()
			if isFinal {
				return
			}
			select {
			case <-changed:
			case <-ctx.Done():
			}
		}
	}()
	return observation
}

// advanceSlot moves the observed slot to the head, unless it is final.
func (o *Observation) advanceSlot() (isFinal bool) {
	current, _ := o.log.watchPosition()
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.isFresh || !o.submittedAt.IsZero() && o.log.client.getAge(o.submittedAt) > maxObservationDelay || o.isLowered {
		return true
	}
	if current.head > o.slot {
		o.slot, o.advancedAt = current.head, time.Now()
	}
	o.isFresh = !current.freshAt.Before(o.startedAt)
	return o.isFresh
}

// fixSlot returns the observed slot for the next upload. The first call starts maxObservationDelay.
func (o *Observation) fixSlot() (slot uint64, isFresh bool) {
	o.advanceSlot()
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.submittedAt.IsZero() {
		o.submittedAt = time.Now()
	}
	return o.slot, o.isFresh
}

// syncIfStalledAt starts a sync if the observed slot is still slot and may advance. The Log reads
// nothing while an upload waits in the queue or, on a paced log, while it is sent.
func (o *Observation) syncIfStalledAt(slot uint64) {
	o.mutex.Lock()
	isStalled := !o.isFresh && o.slot == slot
	o.mutex.Unlock()
	if isStalled {
		o.log.joinNextRound()
	}
}

// Submit is Log.Submit with the request's preconditions. The verdict is never Unverified or Duplicate.
func (o *Observation) Submit(ctx context.Context, operation repostate.Operation, storedPack *io.SectionReader) (Result, error) {
	if _, err := o.log.getRecentHead(ctx); err != nil {
		return Result{}, err
	}
	if isFirstStep(&operation, o.log.getState()) {
		o.applyRequestLimit(ctx)
	}
	for {
		slot, _ := o.fixSlot()
		if err := o.excludeRollback(ctx, operation); err != nil {
			return Result{}, err
		}
		loweredSlot, _ := o.fixSlot()
		slot = min(slot, loweredSlot)
		operation.SetObservedSlot(slot)
		if operation.MayBeDuplicate() { // See submitUnlessDuplicate.
			operation.SetObservedSlot(min(slot, o.log.getState().Slot))
		}
		syncTimer := time.AfterFunc(o.log.client.toDuration(observationSyncDelay), func() { o.syncIfStalledAt(slot) })
		result, err := o.submitUntilVerified(ctx, operation, storedPack)
		syncTimer.Stop()
		if err != nil || result.Verdict.ChangedSlot == 0 || result.IsReplayed() {
			return result, err
		}
		currentSlot, isFresh := o.fixSlot()
		switch {
		case result.Verdict.ChangedSlot <= currentSlot:
		case isFresh:
			return result, nil
		default:
			if err := o.observeOwnChange(ctx, &operation, result); err != nil {
				return Result{}, MarkUnknownIfKeyed(err, operation.RequestID)
			}
		}
	}
}

// submitUntilVerified checks in the log the preconditions that the state cannot. If they hold through
// a later slot, moving them there changes nothing that the operation may be applied to.
func (o *Observation) submitUntilVerified(ctx context.Context, operation repostate.Operation, storedPack *io.SectionReader) (Result, error) {
	for {
		result, err := o.submitUnlessDuplicate(ctx, operation, storedPack)
		if err != nil || result.Verdict.Code != repostate.Unverified {
			return result, err
		}
		if result.Verdict, err = o.log.checkRecords(ctx, &operation, operation.GetObservedSlot(), result.State); err != nil {
			return Result{}, err
		}
		if !result.Verdict.IsAccepted() {
			return result, nil
		}
		operation.SetObservedSlot(result.Slot)
	}
}

// checkRecords resolves an Unverified verdict on operation with the slots after afterSlot, up to that of state.
func (l *Log) checkRecords(ctx context.Context, operation *repostate.Operation, afterSlot uint64, state *repostate.State) (repostate.Verdict, error) {
	for record, err := range l.ReadRecords(ctx, afterSlot+1, state.Slot) {
		if err != nil {
			return repostate.Verdict{}, err
		}
		if verdict := operation.CheckRecord(record); !verdict.IsAccepted() {
			return verdict, nil
		}
	}
	return repostate.Verdict{}, nil
}
