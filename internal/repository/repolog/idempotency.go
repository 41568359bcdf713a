package repolog

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/veltrane/packlog/internal/repository/repostate"
)

// RequestLifetime is the time after a verdict from which a request with the same ID is a new one.
const RequestLifetime = 10 * time.Minute

var (
	// ErrChangedAgain reports a copy of an accepted request whose effect may no longer hold.
	ErrChangedAgain = fmt.Errorf("%w: a request with this idempotency key was decided, and the repository has changed since", ErrOutcomeUnknown)

	errNoEarlierCopy = errors.New("request has no unexpired copy")
)

// IsReplayed reports whether r is the result of an earlier copy of the request. It then
// has no Pack or UploadKey, and its State is a fresh one, in which the effect still holds.
func (r Result) IsReplayed() bool { return r.Record != nil && r.Previous == nil }

// EndsRequest reports whether the log gives every copy of the request this verdict.
func (r Result) EndsRequest() bool {
	return r.Record != nil && r.Record.Decisions[r.DecisionIndex].EndsRequest()
}

// GetOperation returns the operation that the log holds.
func (r Result) GetOperation() *repostate.Operation {
	return r.Record.Decisions[r.DecisionIndex].Operation
}

// Refuse returns the result of a request that this instance rejects on fresh state. With a request
// ID it returns that of an earlier copy, or else makes the rejection that of every later one.
// An Invalid verdict is not recorded, because a copy may carry the objects that this one lacked.
func (o *Observation) Refuse(ctx context.Context, actor string, id repostate.RequestID, refusal *repostate.Refusal) (Result, error) {
	state := o.log.getState()
	if id == 0 {
		return Result{Verdict: refusal.Verdict}, nil
	}
	operation := repostate.Operation{Actor: actor, RequestID: id, Refusal: refusal}
	if refusal.Verdict.Code == repostate.Invalid {
		if result, err := o.replayEarlierCopy(ctx, state, &operation); !errors.Is(err, errNoEarlierCopy) {
			return result, err
		}
		return Result{Verdict: refusal.Verdict}, nil
	}
	return o.submitUnlessDuplicate(ctx, operation, nil)
}

// submitUnlessDuplicate is Log.Submit, but returns the result of an earlier copy if there is one. The writer of the slot
// may have forgotten that copy. If it precedes the cached state, it is found before the upload. Otherwise it
// violates the preconditions, which must not be fixed after that state, and is found after the rejection.
func (o *Observation) submitUnlessDuplicate(ctx context.Context, operation repostate.Operation, storedPack *io.SectionReader) (Result, error) {
	if operation.Push != nil || operation.Create != nil {
		if verdict, err := o.log.CheckNameIsListed(ctx); err != nil || !verdict.IsAccepted() {
			return Result{Verdict: verdict}, err
		}
	}
	if !operation.MayBeDuplicate() {
		return o.log.Submit(ctx, operation, storedPack)
	}
	if result, err := o.replayEarlierCopy(ctx, o.log.getState(), &operation); !errors.Is(err, errNoEarlierCopy) {
		return result, err
	}
	for {
		result, err := o.log.Submit(ctx, operation, storedPack)
		if err != nil || result.Verdict.IsAccepted() || result.Verdict.Code != repostate.Duplicate && !result.EndsRequest() {
			return result, err
		}
		state, duplicateSlot := result.State, result.Verdict.ChangedSlot
		if result.Verdict.Code == repostate.Duplicate {
			result, err = o.replayRequest(ctx, operation.RequestID, duplicateSlot)
		}
		if !errors.Is(err, errNoEarlierCopy) {
			return o.preferAcceptedCopy(ctx, state, &operation, result, err)
		}
		operation.ExpiredSlot = duplicateSlot
	}
}

// replayEarlierCopy returns the result of a copy of operation that was decided up to state. Without
// one it returns errNoEarlierCopy, and sets the ExpiredSlot of operation.
func (o *Observation) replayEarlierCopy(ctx context.Context, state *repostate.State, operation *repostate.Operation) (Result, error) {
	var slot uint64
	if err := o.log.ReadRefs(ctx, state, func(refs repostate.RefView) { slot = refs.FindRequest(operation) }); err != nil {
		return Result{}, markOutcomeUnknown(err)
	}
	result, err := o.replayRequest(ctx, operation.RequestID, slot)
	if !errors.Is(err, errNoEarlierCopy) {
		return o.preferAcceptedCopy(ctx, state, operation, result, err)
	}
	operation.ExpiredSlot = slot
	if result, err := o.replayDisplacedCopy(ctx, state, operation, operation.Refusal != nil); !errors.Is(err, errNoEarlierCopy) {
		return result, err
	}
	return o.replayCopyUnderFormerName(ctx, state, operation)
}

// preferAcceptedCopy returns result and err, unless result is a rejection by a writer that had forgotten an accepted copy.
func (o *Observation) preferAcceptedCopy(ctx context.Context, state *repostate.State, operation *repostate.Operation, result Result, err error) (Result, error) {
	if err != nil || result.Verdict.IsAccepted() {
		return result, err
	}
	if accepted, err := o.replayDisplacedCopy(ctx, state, operation, true); !errors.Is(err, errNoEarlierCopy) {
		return accepted, err
	}
	return result, nil
}

func (o *Observation) replayDisplacedCopy(ctx context.Context, state *repostate.State, operation *repostate.Operation, isRejected bool) (Result, error) {
	slot, err := o.findDisplacedCopy(ctx, state, operation, isRejected)
	if err != nil {
		return Result{}, markOutcomeUnknown(err)
	}
	return o.replayRequest(ctx, operation.RequestID, slot)
}

// replayRequest returns the result of the request that was decided in slot or, for a result
// of State.FindRequest, before it. It returns errNoEarlierCopy if slot is 0 or has expired.
func (o *Observation) replayRequest(ctx context.Context, id repostate.RequestID, slot uint64) (Result, error) {
	if slot == 0 {
		return Result{}, errNoEarlierCopy
	}
	var record *repostate.Record
	var readErr error
	var read sync.WaitGroup
	read.Go(func() { record, readErr = o.log.ReadRecord(ctx, slot) })
	state, err := o.log.ReadState(ctx, Fresh)
	read.Wait()
	if err := errors.Join(err, readErr); err != nil {
		return Result{}, markOutcomeUnknown(err)
	}
	if o.isExpired(record) {
		return Result{}, errNoEarlierCopy
	}
	index := findFinalDecision(record, id)
	if index < 0 {
		return Result{}, ErrChangedAgain
	}
	decision, isCurrent := record.Decisions[index], true
	if decision.Verdict.IsAccepted() {
		isCurrent, err = o.log.keepsEffect(ctx, state, decision.Operation, slot)
	}
	if err == nil && isCurrent {
		err = o.log.confirmReplayedSlot(ctx, record)
	}
	if err != nil {
		return Result{}, markOutcomeUnknown(err)
	}
	if !isCurrent {
		return Result{}, ErrChangedAgain
	}
	return Result{Verdict: decision.Verdict, Slot: slot, State: state, Record: record, DecisionIndex: index}, nil
}

// findFinalDecision returns the index in record of the decision that ends the request with id, or -1.
func findFinalDecision(record *repostate.Record, id repostate.RequestID) int {
	return slices.IndexFunc(record.Decisions, func(decision repostate.Decision) bool {
		return decision.Operation.RequestID == id && decision.EndsRequest()
	})
}

// keepsEffect reports whether nothing that operation changed in slot has changed again up to state.
func (l *Log) keepsEffect(ctx context.Context, state *repostate.State, operation *repostate.Operation, slot uint64) (bool, error) {
	var verdict repostate.Verdict
	err := l.ReadRefs(ctx, state, func(refs repostate.RefView) { verdict = refs.CheckEffect(operation, slot) })
	if err == nil && verdict.Code == repostate.Unverified {
		verdict, err = l.checkRecords(ctx, operation, slot, state)
	}
	return verdict.IsAccepted(), err
}

// getArrivalTime returns the wall time at which the request arrived.
func (o *Observation) getArrivalTime() time.Time {
	return o.log.client.options.ReadWallClock().Add(-time.Since(o.startedAt))
}

// isExpired counts the age of record until this copy arrived, so that a pause does not make the copy a new request.
func (o *Observation) isExpired(record *repostate.Record) bool {
	return o.getArrivalTime().Sub(record.Time.ToTime()) > RequestLifetime
}

func markOutcomeUnknown(err error) error { return fmt.Errorf("%w: %w", ErrOutcomeUnknown, err) }
