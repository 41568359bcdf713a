package repoadmin

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/commit"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/ingest"
)

// rename is one call of Service.Rename.
type rename struct {
	repositoryPair
	ingester *ingest.Service
	// requestID is that of the Freeze or JoinRename, and of the redirect.
	requestID repostate.RequestID
	// isRecorded means that the source's log binds requestID to one freeze, whose outcome every copy gets.
	isRecorded bool
	// frozen is the state of the source during the rename.
	frozen *repostate.State
	// startErr, unless nil, keeps the call from starting a rename. It may still join one.
	startErr error
}

// Rename freezes source, forks it to target, and replaces it with a redirect. The first creation in
// the target's log after the freeze decides the outcome, so repeating the call resumes an interrupted
// rename, and concurrent calls cooperate. A failure after the freeze wraps repolog.ErrOutcomeUnknown.
func (s *Service) Rename(ctx context.Context, actor string, source, target reponame.Name) (_ *Description, err error) {
	defer func() { err = attributeRejection(source, target, err) }()
	if err := checkNamesDiffer(source, target); err != nil {
		return nil, err
	}
	r := &rename{repositoryPair: repositoryPair{actor: actor}, ingester: s.ingester, requestID: s.request.ID}
	// In this order, the target's state includes every step that the source's state implies.
	if r.source, err = s.observeRepository(ctx, source); err != nil {
		return nil, err
	}
	if r.target, err = s.withoutStatedSlot().observeName(ctx, target); err != nil {
		return nil, err
	}
	if err := s.finishIncomingRename(ctx, r.source); err != nil {
		return nil, err
	}
	if r.source.state.IsImporting {
		r.startErr = CheckExistence(ctx, r.source.Repository, r.source.state)
	} else if r.source.state.Exists() && !r.target.state.Exists() {
		r.startErr = r.checkTarget(ctx)
	}
	initial := r.source.state
	state, err := r.runRename(ctx)
	if (isRejection(err) || s.isDelayedCopy(err)) && !r.isRecorded {
		earlierCopy, confirmErr := s.ConfirmRejection(ctx, actor, source, nil, err)
		if confirmErr != nil {
			return nil, confirmErr
		}
		if r.frozen == nil && initial.Status == repostate.Redirected && initial.FrozenSlot == earlierCopy.State.FrozenSlot {
			return nil, commit.ErrChangedAgain // The call would have joined that rename if the target still held the repository.
		}
		state, err = r.finishRename(ctx, earlierCopy.State) // A redirect keeps the fields of its freeze.
	}
	if err != nil && r.frozen != nil && !isRejection(err) && !errors.Is(err, repolog.ErrOutcomeUnknown) {
		err = fmt.Errorf("%w: rename is incomplete: %w", repolog.ErrOutcomeUnknown, err)
	}
	return describeResult(target, state, err)
}

// checkTarget returns the reason, if any, why the call may not take the free name of the target.
func (r *rename) checkTarget(ctx context.Context) error {
	if verdict, err := r.target.Log.CheckNameIsListed(ctx); err != nil || !verdict.IsAccepted() {
		return cmp.Or(err, CheckVerdict(r.target.Name, verdict))
	}
	if r.target.state.CreatedSlot > r.target.observedSlot {
		return r.newTargetChangedError(r.target.state)
	}
	return r.target.write.CheckOrder(ctx, &repostate.Operation{Create: &repostate.Create{Settings: repostate.Settings{RenamedFrom: r.source.Name}}})
}

// freezeSource starts the rename, or joins the same one, and returns the frozen or redirected state.
func (r *rename) freezeSource(ctx context.Context) (*repostate.State, error) {
	if state := r.source.state; state.RenameTarget == r.target.Name &&
		(state.Status == repostate.Frozen || repository.GetRename(r.source.Name, state).IsOriginOf(r.target.state.Settings)) {
		return r.joinRename(ctx, state)
	}
	freeze := &repostate.Freeze{Target: r.target.Name, TargetSlot: r.target.state.Slot}
	operation := repostate.Operation{Actor: r.actor, RequestID: r.requestID, ValidatedAt: r.source.state.Slot, Freeze: freeze}
	rejection := cmp.Or(CheckVerdict(r.source.Name, r.source.state.EvaluateOperation(&operation)), r.checkTargetIsFree(), r.startErr)
	if rejection == nil {
		frozen, err := r.source.commitFirstStep(ctx, operation)
		if !isRejection(err) {
			r.isRecorded = r.isRecorded || err == nil
			return frozen, err
		}
		rejection = err
	}
	return r.joinConcurrentRename(ctx, rejection)
}

// joinRename binds the request to the rename that froze the source, and returns frozen.
// If an earlier copy was decided, it returns the rejection of that copy or the state of its rename.
func (r *rename) joinRename(ctx context.Context, frozen *repostate.State) (*repostate.State, error) {
	if r.requestID == 0 {
		return frozen, nil
	}
	if r.target.state.CreatedSlot > frozen.RenameTargetSlot {
		if _, err := r.findCreatedTarget(ctx, frozen, r.target.state); isRejection(err) {
			return frozen, nil // The request only cancels this rename, and then gets a verdict of its own.
		} else if err != nil {
			return nil, err
		}
	}
	join := repostate.Operation{Actor: r.actor, RequestID: r.requestID, ValidatedAt: frozen.Slot, JoinRename: &repostate.JoinRename{FrozenSlot: frozen.FrozenSlot}}
	result, err := r.source.startWrite(ctx, &join, nil).CommitOperation(ctx, join)
	if err := cmp.Or(err, CheckVerdict(r.source.Name, result.Verdict)); err != nil {
		return nil, err
	}
	r.isRecorded = true
	if result.IsReplayed() {
		return result.State, nil
	}
	return frozen, nil
}

// joinConcurrentRename joins a concurrent call that froze the observed repository for the same target, or else returns rejection.
func (r *rename) joinConcurrentRename(ctx context.Context, rejection error) (*repostate.State, error) {
	if _, err := r.source.Log.ReadState(ctx, repolog.Fresh); err != nil {
		return nil, err
	}
	state := r.source.state
	for record, err := range r.source.Log.History.ReadRecords(ctx, state.Slot+1, r.source.Log.NewCursor().State.Slot) {
		if err == nil {
			state, err = r.source.Log.Refs.ApplyRecord(ctx, state, record)
		}
		if err != nil {
			return nil, err
		}
		if state.Status == repostate.Frozen && state.RenameTarget == r.target.Name && state.CreatedSlot == r.source.state.CreatedSlot {
			return r.joinRename(ctx, state)
		}
	}
	return nil, rejection
}

func (r *rename) runRename(ctx context.Context) (*repostate.State, error) {
	frozen, err := r.freezeSource(ctx)
	if err != nil {
		return nil, err
	}
	return r.finishRename(ctx, frozen)
}

// finishRename ends the rename of frozen, and replaces it if it lost a name that was free again before this call.
func (r *rename) finishRename(ctx context.Context, frozen *repostate.State) (*repostate.State, error) {
	created, err := r.endRename(ctx, frozen)
	if isRejection(err) && r.source.state != nil && !r.target.state.Exists() && r.target.state.CreatedSlot > frozen.RenameTargetSlot {
		r.source.observedSlot = r.source.state.Slot
		return r.runRename(ctx)
	}
	return created, err
}

// endRename redirects the source if the target's name went to this rename, and unfreezes it otherwise.
// It sets r.source.state to the state after that step, or to nil if another call took it.
func (r *rename) endRename(ctx context.Context, frozen *repostate.State) (_ *repostate.State, err error) {
	r.frozen, r.source.state = frozen, frozen
	created, outcome := r.createTarget(ctx)
	lastStep := repostate.Operation{Actor: r.actor, RequestID: r.requestID, Delete: &repostate.Delete{RedirectTo: r.target.Name}}
	if isRejection(outcome) {
		lastStep = repostate.Operation{Actor: r.actor, Freeze: &repostate.Freeze{}}
	} else if outcome != nil {
		return nil, outcome
	}
	if r.source.state, err = r.source.commitOperation(ctx, lastStep); err != nil && !isRejection(err) {
		return nil, err
	}
	return created, outcome
}

// createTarget returns a state of the renamed repository, or a rejection if that can never be created.
func (r *rename) createTarget(ctx context.Context) (*repostate.State, error) {
	if r.target.state.CreatedSlot > r.frozen.RenameTargetSlot {
		return r.findCreatedTarget(ctx, r.frozen, r.target.state)
	}
	if r.target.state.Slot < r.frozen.RenameTargetSlot { // An older state may hold a repository that was gone before the freeze.
		if _, err := r.target.Log.ReadState(ctx, repolog.Fresh); err != nil {
			return nil, err
		}
	}
	// The next attempt of each merge follows the rename. A fault of the merge's repository must not keep this one frozen.
	_ = r.ingester.FenceWithdrawnSources(ctx, r.source.Repository, r.frozen, nil)
	created, err := r.createCopy(ctx, copyPlan{
		freeSlot: r.frozen.RenameTargetSlot, refCount: r.frozen.Refs.Len(), commitPin: r.source.commitOperation, buildCreation: r.buildCreation,
	})
	if !isRejection(err) {
		return created, err
	}
	state, err := r.target.Log.ReadState(ctx, repolog.Fresh)
	if err != nil {
		return nil, err
	}
	return r.findCreatedTarget(ctx, r.frozen, state)
}

// buildCreation returns the operation that creates the target from the pinned state of the source.
func (r *rename) buildCreation(ctx context.Context, pinned *repostate.State) (*repostate.Create, error) {
	refs, err := r.source.Log.Refs.LoadAllRefs(ctx, pinned)
	if err != nil {
		return nil, err
	}
	create := refs.NewCopy(r.source.Name)
	create.Settings = pinned.Settings
	create.Settings.RenamedFrom, create.Settings.OriginSlot = r.source.Name, r.frozen.FrozenSlot
	create.InheritedHeads = pinned.NewInheritedHeads(r.source.ReadInheritedHeads(ctx, pinned))
	create.OlderHeads = pinned.SampleFormerHeads()
	create.InheritQueues(refs)
	return create, nil
}

// findCreatedTarget searches the target's log up to state for the renamed repository, which may have been deleted or renamed since.
func (r *rename) findCreatedTarget(ctx context.Context, frozen, state *repostate.State) (*repostate.State, error) {
	created, err := repository.GetRename(r.source.Name, frozen).FindCreation(ctx, r.target.Log, state)
	if err != nil || created == nil {
		return nil, cmp.Or(err, r.newTargetChangedError(state))
	}
	if isLastCopy, err := r.isSourceLastCopy(ctx, frozen); err != nil || isLastCopy {
		return nil, cmp.Or(err, r.newTargetTakenError())
	}
	return created, nil
}

// isSourceLastCopy reports whether the source is still frozen although its created target is deleted or lacks a pin.
func (r *rename) isSourceLastCopy(ctx context.Context, frozen *repostate.State) (bool, error) {
	isStillFrozen := func(state *repostate.State) bool {
		return state.Status == repostate.Frozen && state.FrozenSlot == frozen.FrozenSlot
	}
	state, err := r.source.Log.ReadState(ctx, repolog.Fresh)
	if err != nil || !isStillFrozen(state) {
		return false, err
	}
	if successor, err := r.source.FindSuccessor(ctx, state); err != nil || successor.Repository != nil {
		return false, err
	}
	state, err = r.source.Log.ReadState(ctx, repolog.Fresh) // A deletion of the target redirects the source first.
	return err == nil && isStillFrozen(state), err
}
