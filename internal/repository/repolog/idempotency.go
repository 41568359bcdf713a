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

const (
	// RequestLifetime is the time after a verdict from which a request with the same ID is a new one.
	RequestLifetime = 10 * time.Minute
	// maxSearchedSlotCount bounds the search for a request that a busy ref has forgotten.
	maxSearchedSlotCount = 512
)

var (
	// ErrChangedAgain reports a copy of an accepted request whose effect may no longer hold.
	ErrChangedAgain = fmt.Errorf("%w: a request with this idempotency key was decided, and the repository has changed since", ErrOutcomeUnknown)

	errRequestExpired = errors.New("request has expired")
)

// IsReplayed reports whether r is the result of an earlier copy of the request. It then
// has no Pack or UploadKey, and its State is a fresh one, in which the effect still holds.
func (r Result) IsReplayed() bool { return r.record != nil && r.previous == nil }

// EndsRequest reports whether the log gives every copy of the request this verdict.
func (r Result) EndsRequest() bool {
	return r.record != nil && r.record.Decisions[r.decisionIndex].EndsRequest()
}

// GetOperation returns the operation that the log holds.
func (r Result) GetOperation() *repostate.Operation {
	return r.record.Decisions[r.decisionIndex].Operation
}

// Refuse returns the result of a request that this instance rejects on fresh state. With a request
// ID it returns that of an earlier copy, or else makes the rejection that of every later one.
// An Invalid verdict is not recorded, because a copy may carry the objects that this one lacked.
func (o *Observation) Refuse(ctx context.Context, actor string, id repostate.RequestID, refusal *repostate.Refusal) (Result, error) {
	state := o.log.getState()
	if id == 0 || state.Status == repostate.Absent {
		return Result{Verdict: refusal.Verdict}, nil
	}
	operation := repostate.Operation{Actor: actor, RequestID: id, Refusal: refusal}
	var slot uint64
	if err := o.log.ReadRefs(ctx, state, func(refs repostate.RefView) { slot = refs.FindRequest(&operation) }); err != nil {
		return Result{}, err
	}
	if slot == 0 {
		if err := o.checkNotForgotten(ctx, state, id, refusal); err != nil {
			return Result{}, err
		}
	} else if result, err := o.replayRequest(ctx, id, slot); !errors.Is(err, errRequestExpired) {
		return result, err
	}
	if refusal.Verdict.Code == repostate.Invalid {
		return Result{Verdict: refusal.Verdict}, nil
	}
	operation.ExpiredSlot = slot
	return o.submitUnlessDuplicate(ctx, operation, nil)
}

// submitUnlessDuplicate is Log.Submit, but returns the result of an earlier copy in place of a Duplicate verdict.
func (o *Observation) submitUnlessDuplicate(ctx context.Context, operation repostate.Operation, storedPack *io.SectionReader) (Result, error) {
	for {
		result, err := o.log.Submit(ctx, operation, storedPack)
		if err != nil || result.Verdict.Code != repostate.Duplicate {
			return result, err
		}
		slot := result.Verdict.ChangedSlot
		if result, err := o.replayRequest(ctx, operation.RequestID, slot); !errors.Is(err, errRequestExpired) {
			return result, err
		}
		operation.ExpiredSlot = slot
	}
}

// replayRequest returns the result of the request for which State.FindRequest returned slot.
// Its age counts until this copy arrived, so that a pause does not make the copy a new request.
func (o *Observation) replayRequest(ctx context.Context, id repostate.RequestID, slot uint64) (Result, error) {
	var record *repostate.Record
	var readErr error
	var read sync.WaitGroup
	read.Go(func() { record, readErr = o.log.ReadRecord(ctx, slot) })
	state, err := o.log.ReadState(ctx, Fresh)
	read.Wait()
	if err := errors.Join(err, readErr); err != nil {
		return Result{}, fmt.Errorf("%w: %w", ErrOutcomeUnknown, err)
	}
	if o.isExpired(record) {
		return Result{}, errRequestExpired
	}
	index := slices.IndexFunc(record.Decisions, func(decision repostate.Decision) bool {
		return decision.Operation.RequestID == id && decision.EndsRequest()
	})
	if index < 0 {
		return Result{}, ErrChangedAgain
	}
	decision, isCurrent := record.Decisions[index], true
	if decision.Verdict.IsAccepted() {
		err = o.log.ReadRefs(ctx, state, func(refs repostate.RefView) { isCurrent = refs.KeepsEffect(decision.Operation, slot) })
	}
	if err != nil {
		return Result{}, fmt.Errorf("%w: %w", ErrOutcomeUnknown, err)
	}
	if !isCurrent {
		return Result{}, ErrChangedAgain
	}
	return Result{Verdict: decision.Verdict, Slot: slot, State: state, record: record, decisionIndex: index}, nil
}

func (o *Observation) isExpired(record *repostate.Record) bool {
	return o.log.client.options.ReadWallClock().Sub(record.Time.ToTime())-time.Since(o.startedAt) > RequestLifetime
}

// checkNotForgotten returns ErrChangedAgain if a copy of the refused push was the last to move its ref from the expected value.
func (o *Observation) checkNotForgotten(ctx context.Context, state *repostate.State, id repostate.RequestID, refusal *repostate.Refusal) error {
	if refusal.Old.IsZero() {
		return nil
	}
	ref, err := o.log.GetRef(ctx, state, refusal.Ref)
	if err != nil || ref.ID == refusal.Old || !ref.MayHaveForgottenRequests() {
		return err
	}
	isCompeting := func(update repostate.RefUpdate) bool {
		return update.Name == refusal.Ref && update.Old == refusal.Old && update.Old != update.New
	}
	for record, err := range o.log.ReadRecordsBackward(ctx, ref.Slot-min(ref.Slot, maxSearchedSlotCount), ref.Slot) {
		if err != nil || o.isExpired(record) {
			return err
		}
		for _, decision := range record.Decisions {
			switch push := decision.Operation.Push; {
			case push == nil || !decision.Verdict.IsAccepted() || !slices.ContainsFunc(push.Updates, isCompeting):
			case decision.Operation.RequestID == id:
				return ErrChangedAgain
			default:
				return nil
			}
		}
	}
	return nil
}
