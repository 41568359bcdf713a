package commit

import (
	"context"
	"errors"
	"io"

	"github.com/veltrane/packlog/internal/repository/logwriter"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// Upload is a validated operation. Commit sets its Actor, RequestID and observed slot.
type Upload struct {
	Operation repostate.Operation
	// StoredPack holds the bytes of Operation.Pack, and is nil if there are none to store.
	StoredPack *io.SectionReader
	// IsDurable stores them under packs/, where they may stay for good.
	IsDurable bool
	// KeepsPack means that StoredPack is that of the last validation, and need not be stored again.
	KeepsPack bool
	// isFinal makes Revalidate a final verdict.
	isFinal bool
}

// PrepareFunc validates a write. minState is nil in the first call. In a later call it is the
// state that outdated the last validation. An error ends the write, and Commit returns it unchanged.
type PrepareFunc func(ctx context.Context, minState *repostate.State) (Upload, error)

// Commit returns the final verdict on the write. After an error nothing has changed, unless it wraps
// repolog.ErrOutcomeUnknown. An attempt starts only when no earlier one can apply any more, so the write applies at
// most once. Each repetition follows a slot that another write has committed, so the log as a whole makes progress.
func (w *Write) Commit(ctx context.Context, prepare PrepareFunc) (repolog.Result, error) {
	var (
		upload      Upload
		operation   repostate.Operation
		submission  *logwriter.Submission
		isValidated bool
		minState    *repostate.State
		// No slot after the observed one and up to verifiedSlot conflicts with the operation.
		verifiedSlot uint64
	)
	defer w.releaseGate()
	for {
		// 1. Validate. A crash here, or in steps 2 and 3, leaves nothing that can apply.
		if !isValidated {
			var err error
			if upload, err = prepare(ctx, minState); err != nil {
				return repolog.Result{}, err
			}
			operation, submission, isValidated = upload.Operation, w.prepareSubmission(upload, submission), true
			operation.Actor, operation.RequestID = w.request.Actor, w.request.ID
			if verdict, err := w.checkRequest(ctx, &operation); err != nil || !verdict.IsAccepted() {
				return repolog.Result{Verdict: verdict}, err
			}
		}

		// 2. Answer with the verdict of an earlier copy, if the state has one. A copy
		// after that state violates the precondition, and is found after the rejection.
		observedSlot := max(w.GetObservedSlot(), verifiedSlot)
		if operation.MayBeDuplicate() {
			result, state, err := w.replayKnownCopy(ctx, &operation)
			if !errors.Is(err, errNoEarlierCopy) {
				return result, err
			}
			observedSlot = min(observedSlot, state.Slot)
		}

		// 3. Fix the precondition. The log checks the slots after observedSlot, and a late write checks those before.
		if err := w.CheckOrder(ctx, &operation); err != nil {
			return repolog.Result{}, err
		}
		operation.SetObservedSlot(observedSlot)

		// 4. Store the upload, and wait until some instance has decided it in a slot. A crash before that slot leaves
		// an upload that another instance commits, or that is collected. One after it leaves a verdict without a reply.
		endAttempt := w.request.Precondition.startAttempt()
		result, err := submission.SubmitOperation(ctx, operation)
		endAttempt(result.Slot)

		// 5. Repeat if the outcome concerns only this attempt.
		switch verdict := result.Verdict; {
		case errors.Is(err, logwriter.ErrExpired): // No slot of the upload's window decided it.
		case err != nil:
			return repolog.Result{}, err
		case verdict.IsAccepted():
			return result, nil
		case result.EndsRequest():
			result.Verdict = result.Record.Decisions[result.DecisionIndex].GetFinalVerdict()
			return w.preferAcceptedCopy(ctx, result.State, &operation, result)
		case verdict.Code == repostate.Fenced: // Collection may have deleted the pack.
		case verdict.Code == repostate.Duplicate: // A copy came first. It counts unless its key has expired.
			if earlier, err := w.replayDuplicate(ctx, &operation, result); !errors.Is(err, errNoEarlierCopy) {
				return earlier, err
			}
		case verdict.Code == repostate.Revalidate && !upload.isFinal: // A pruning, deletion, protection or rollback intervened.
			isValidated, minState = false, result.State
		case verdict.Code == repostate.Unverified: // The state has forgotten changes, which the slots still hold.
			afterSlot := max(observedSlot, w.GetObservedSlot())
			if result.Verdict, err = w.verifyPreconditions(ctx, &operation, afterSlot, result.State); err != nil {
				return repolog.Result{}, err
			} else if !result.Verdict.IsAccepted() {
				return result, nil
			}
			verifiedSlot = result.Slot
		case observedSlot < verdict.ChangedSlot && verdict.ChangedSlot <= w.GetObservedSlot():
			// The attempt did not wait for the first head, and was rejected for a change that may precede the request.
		default:
			return result, nil
		}
	}
}

// prepareSubmission returns the submission of upload. previous is that of the last validation, or nil.
func (w *Write) prepareSubmission(upload Upload, previous *logwriter.Submission) *logwriter.Submission {
	if upload.KeepsPack {
		previous.KeepPack()
		return previous
	}
	return w.log.Writer.NewSubmission(logwriter.SubmissionOptions{
		StoredPack: upload.StoredPack, IsDurable: upload.IsDurable, CheckAccess: w.request.CheckAccess, OnAccepted: w.request.OnAccepted,
	})
}

// CommitOnce is Commit for a write that cannot be validated again. Its verdict may be Revalidate.
func (w *Write) CommitOnce(ctx context.Context, upload Upload) (repolog.Result, error) {
	upload.isFinal = true
	return w.Commit(ctx, func(context.Context, *repostate.State) (Upload, error) { return upload, nil })
}

// CommitUpload is CommitOnce with NewRequest, for a write that no client waits for.
func (c *Committer) CommitUpload(ctx context.Context, upload Upload) (repolog.Result, error) {
	return c.StartWrite(ctx, NewRequest(&upload.Operation)).CommitOnce(ctx, upload)
}

// CommitOperation is Commit for an operation that relies on no git object, and so is valid on any later state.
func (w *Write) CommitOperation(ctx context.Context, operation repostate.Operation) (repolog.Result, error) {
	return w.Commit(ctx, func(_ context.Context, minState *repostate.State) (Upload, error) {
		if minState != nil {
			operation.ValidatedAt = minState.Slot
		}
		return Upload{Operation: operation}, nil
	})
}

// checkRequest rejects what the log cannot: a slot that does not exist, a name that the store does not list, and what the Gate refuses.
func (w *Write) checkRequest(ctx context.Context, operation *repostate.Operation) (repostate.Verdict, error) {
	if _, err := w.log.Reader.ReadRecentHead(ctx); err != nil { // The upload needs it too.
		return repostate.Verdict{}, err
	}
	verdict, err := w.CheckStatedSlot(ctx)
	if err == nil && verdict.IsAccepted() && (operation.Push != nil || operation.Create != nil) {
		verdict, err = w.log.CheckNameIsListed(ctx)
	}
	if err != nil || !verdict.IsAccepted() {
		return verdict, err
	}
	return w.passGate(ctx, operation)
}

// verifyPreconditions accepts if nothing that operation depends on changed after afterSlot and up to state.
// An Unverified verdict does not show that, because it precedes the later operations of its slot.
func (w *Write) verifyPreconditions(ctx context.Context, operation *repostate.Operation, afterSlot uint64, state *repostate.State) (repostate.Verdict, error) {
	var verdict repostate.Verdict
	err := w.log.ReadRefs(ctx, state, func(refs repostate.RefView) { verdict = refs.CheckPreconditionsAfter(operation, afterSlot) })
	if err != nil || verdict.Code != repostate.Unverified {
		return verdict, err
	}
	return w.findConflict(ctx, operation, afterSlot, state.Slot)
}

// findConflict returns the rejection of operation by the first conflicting slot after afterSlot and up to lastSlot.
func (w *Write) findConflict(ctx context.Context, operation *repostate.Operation, afterSlot, lastSlot uint64) (repostate.Verdict, error) {
	for record, err := range w.log.History.ReadRecords(ctx, afterSlot+1, lastSlot) {
		if err != nil {
			return repostate.Verdict{}, err
		}
		if record.IsLost && w.request.Precondition.ObservedSlot == nil { // No conflict is known, and a repetition observes a later slot.
			return repostate.Verdict{}, w.refuseLateWrite(ctx)
		}
		if verdict := operation.CheckRecord(record); !verdict.IsAccepted() {
			return verdict, nil
		}
	}
	return repostate.Verdict{}, nil
}
