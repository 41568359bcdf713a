package commit

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// RequestLifetime is the time after a verdict from which a request with the same ID is a new one.
// It is the promised 10 minutes, and the largest difference between two clocks that are not corrected.
const RequestLifetime = 10*time.Minute + 2*objstore.MaxClockSkew

var (
	// ErrChangedAgain reports a copy of an accepted request whose effect may no longer hold.
	ErrChangedAgain = fmt.Errorf("%w: a request with this idempotency key was decided, and the repository has changed since", repolog.ErrOutcomeUnknown)

	errNoEarlierCopy = errors.New("request has no unexpired copy")
)

// RecordRejection returns the result of a write that this instance rejects on fresh state. With a request
// ID it returns that of an earlier copy, or else makes the rejection that of every later one.
// An Invalid verdict is not recorded, because a copy may carry the objects that this one lacked.
func (w *Write) RecordRejection(ctx context.Context, refusal *repostate.Refusal) (repolog.Result, error) {
	if w.request.ID == 0 {
		return repolog.Result{Verdict: refusal.Verdict}, nil
	}
	operation := repostate.Operation{RequestID: w.request.ID, Refusal: refusal}
	if refusal.Verdict.Code == repostate.Invalid {
		if result, err := w.replayEarlierCopy(ctx, w.log.Reader.GetState(), &operation); !errors.Is(err, errNoEarlierCopy) {
			return result, err
		}
		return repolog.Result{Verdict: refusal.Verdict}, nil
	}
	return w.CommitOperation(ctx, operation)
}

// ReplayLateWrite takes a write with a request ID that failed with ErrUnorderedChange outside Commit. It returns the result
// of an earlier copy, or else that error as an unknown outcome. It writes nothing, so that a retry can be applied.
func (w *Write) ReplayLateWrite(ctx context.Context) (repolog.Result, error) {
	if _, err := w.ReadState(ctx); err != nil {
		return repolog.Result{}, markOutcomeUnknown(err)
	}
	result, err := w.RecordRejection(ctx, repostate.NewRefusal(repostate.Verdict{Code: repostate.Invalid}, nil))
	if err == nil && !result.IsReplayed() {
		return repolog.Result{}, markOutcomeUnknown(ErrUnorderedChange)
	}
	return result, err
}

// replayKnownCopy is replayEarlierCopy on the cached state, which it returns. It reads a fresh one if a repository may have taken the free
// name before the request arrived. That violates no precondition of a push, and a renamed or restored repository can hold an earlier copy.
func (w *Write) replayKnownCopy(ctx context.Context, operation *repostate.Operation) (_ repolog.Result, state *repostate.State, err error) {
	slot, isFinal := w.request.Precondition.getSlot()
	state = w.log.Reader.GetState()
	if hasFirstHead := isFinal && state.Slot >= slot && w.request.Precondition.ObservedSlot == nil; !state.Exists() && !hasFirstHead {
		if state, err = w.ReadState(ctx); err != nil {
			return repolog.Result{}, nil, err
		}
	}
	result, err := w.replayEarlierCopy(ctx, state, operation)
	return result, state, err
}

// HasVerdict reports whether a copy of the request has an unexpired verdict. It writes nothing. updates are those of a push, and may be empty.
// A transport calls it before it refuses a request for a reason that depends on the instance, and not on the repository.
func (w *Write) HasVerdict(ctx context.Context, updates []repostate.RefUpdate) (bool, error) {
	if w.request.ID == 0 {
		return false, nil
	}
	state, err := w.ReadState(ctx)
	if err != nil {
		return false, markOutcomeUnknown(err)
	}
	if record, err := w.FindKeyedVerdict(ctx, state); err != nil || record != nil {
		return err == nil, err
	}
	operation := repostate.Operation{RequestID: w.request.ID, Refusal: repostate.NewRefusal(repostate.Verdict{}, updates)}
	if _, err = w.replayEarlierCopy(ctx, state, &operation); errors.Is(err, errNoEarlierCopy) && len(updates) == 0 {
		w.request.CopyHints.MayLackFingerprint = true // The request may be a push whose updates its handler computes.
		_, err = w.replayDisplacedCopy(ctx, state, &operation, true)
	}
	if errors.Is(err, errNoEarlierCopy) {
		return false, nil
	} else if errors.Is(err, ErrChangedAgain) {
		return true, nil
	}
	return err == nil, err
}

// replayDuplicate is replayEarlierCopy for the copy that gave operation the Duplicate verdict of duplicate.
func (w *Write) replayDuplicate(ctx context.Context, operation *repostate.Operation, duplicate repolog.Result) (repolog.Result, error) {
	return w.replayCopyAt(ctx, duplicate.State, operation, duplicate.Verdict.ChangedSlot)
}

// replayCopyAt is replayEarlierCopy for the copy that state remembers in slot, which may be 0.
func (w *Write) replayCopyAt(ctx context.Context, state *repostate.State, operation *repostate.Operation, slot uint64) (repolog.Result, error) {
	result, err := w.replayRequest(ctx, operation.RequestID, slot)
	if err != nil {
		operation.ExpiredSlot = max(operation.ExpiredSlot, slot)
		return repolog.Result{}, err
	}
	return w.preferAcceptedCopy(ctx, state, operation, result)
}

// replayEarlierCopy returns the result of a copy of operation that was decided up to state. Without
// one it returns errNoEarlierCopy, and sets the ExpiredSlot of operation.
func (w *Write) replayEarlierCopy(ctx context.Context, state *repostate.State, operation *repostate.Operation) (repolog.Result, error) {
	var slot uint64
	if err := w.log.ReadRefs(ctx, state, func(refs repostate.RefView) { slot = refs.FindRequest(operation) }); err != nil {
		return repolog.Result{}, markOutcomeUnknown(err)
	}
	if result, err := w.replayCopyAt(ctx, state, operation, slot); !errors.Is(err, errNoEarlierCopy) {
		return result, err
	}
	if result, err := w.replayDisplacedCopy(ctx, state, operation, operation.Refusal != nil); !errors.Is(err, errNoEarlierCopy) {
		return result, err
	}
	return w.replayCopyUnderFormerName(ctx, state, operation)
}

// preferAcceptedCopy returns result, unless that is a rejection by a writer that had forgotten an accepted copy.
func (w *Write) preferAcceptedCopy(ctx context.Context, state *repostate.State, operation *repostate.Operation, result repolog.Result) (repolog.Result, error) {
	if result.Verdict.IsAccepted() {
		return result, nil
	}
	if accepted, err := w.replayDisplacedCopy(ctx, state, operation, true); !errors.Is(err, errNoEarlierCopy) {
		return accepted, err
	}
	return result, nil
}

func (w *Write) replayDisplacedCopy(ctx context.Context, state *repostate.State, operation *repostate.Operation, isRejected bool) (repolog.Result, error) {
	slot, err := w.findDisplacedCopy(ctx, state, operation, isRejected)
	if err != nil {
		return repolog.Result{}, markOutcomeUnknown(err)
	}
	return w.replayRequest(ctx, operation.RequestID, slot)
}

// replayRequest returns the result of the request that was decided in slot or, for a result
// of State.FindRequest, before it. It returns errNoEarlierCopy if slot is 0 or has expired.
func (w *Write) replayRequest(ctx context.Context, id repostate.RequestID, slot uint64) (repolog.Result, error) {
	if slot == 0 {
		return repolog.Result{}, errNoEarlierCopy
	}
	var record *repostate.SlotRecord
	var readErr error
	var read sync.WaitGroup
	read.Go(func() { record, readErr = w.log.History.ReadRecord(ctx, slot) })
	state, err := w.log.ReadState(ctx, repolog.Fresh)
	read.Wait()
	if err := errors.Join(err, readErr); err != nil {
		return repolog.Result{}, markOutcomeUnknown(err)
	}
	if w.isExpired(record) {
		return repolog.Result{}, errNoEarlierCopy
	}
	index := findFinalDecision(record, id)
	if index < 0 {
		return repolog.Result{}, ErrChangedAgain
	}
	decision, isCurrent := record.Decisions[index], true
	if decision.Verdict.IsAccepted() {
		isCurrent, err = w.keepsEffect(ctx, state, decision.Operation, slot)
	}
	if err == nil && isCurrent {
		err = w.log.Verdicts.ConfirmRecord(ctx, record, decision.Operation.Pack)
	}
	if err != nil {
		return repolog.Result{}, markOutcomeUnknown(err)
	}
	if !isCurrent {
		return repolog.Result{}, ErrChangedAgain
	}
	return repolog.Result{Verdict: decision.GetFinalVerdict(), Slot: slot, State: state, Record: record, DecisionIndex: index}, nil
}

// findFinalDecision returns the index in record of the decision that ends the request with id, or -1.
func findFinalDecision(record *repostate.SlotRecord, id repostate.RequestID) int {
	return slices.IndexFunc(record.Decisions, func(decision repostate.Decision) bool {
		return decision.Operation.RequestID == id && decision.EndsRequest()
	})
}

// keepsEffect reports whether nothing that operation changed in slot has changed again up to state.
func (w *Write) keepsEffect(ctx context.Context, state *repostate.State, operation *repostate.Operation, slot uint64) (bool, error) {
	var verdict repostate.Verdict
	err := w.log.ReadRefs(ctx, state, func(refs repostate.RefView) { verdict = refs.CheckEffect(operation, slot) })
	if err == nil && verdict.Code == repostate.Unverified {
		verdict, err = w.findConflict(ctx, operation, slot, state.Slot)
	}
	return verdict.IsAccepted(), err
}

// getArrivalTime returns the wall time at which the request arrived.
func (w *Write) getArrivalTime() time.Time {
	return w.log.Runtime.ReadWallClock().Add(-time.Since(w.request.Precondition.getEarliestArrival()))
}

// isExpired counts the age of record until this copy arrived, so that a pause does not make the copy a new request.
func (w *Write) isExpired(record *repostate.SlotRecord) bool {
	return w.log.StoreClock.IsBefore(getRecordTime(w.log, record), w.getArrivalTime().Add(-RequestLifetime))
}

// getRecordTime returns the latest time at which record may have been written, by the clock of log. It ignores a LatestTime in the future.
func getRecordTime(log *repolog.Log, record *repostate.SlotRecord) time.Time {
	return record.GetLatestTime(log.Runtime.ReadWallClock().Add(2 * objstore.MaxClockSkew))
}

func markOutcomeUnknown(err error) error { return fmt.Errorf("%w: %w", repolog.ErrOutcomeUnknown, err) }

func appendRequestID(ids []uint64, operation *repostate.Operation) []uint64 {
	for _, id := range operation.ListErasedRequests() {
		ids = append(ids, uint64(id))
	}
	if operation.RequestID == 0 {
		return ids
	}
	return append(ids, uint64(operation.RequestID))
}
