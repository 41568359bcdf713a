package ingest

import (
	"context"
	"errors"
	"slices"

	"github.com/veltrane/packlog/internal/process/trace"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/commit"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// maxUnadmittedSize is the largest pack that waits for its verdict without an
// admission. Waiting costs no CPU, and more waiting pushes make larger batches.
const maxUnadmittedSize = 256 << 10

// transaction runs the steps of one push in order. Only one goroutine uses it at a time.
type transaction struct {
	*pendingPush
	phases  phaseTimer
	indexer packIndexer
	uploads uploadBuilder
	write   *commit.Write
	// isAdmitted is nil, or tells which received entries the admission hook has accepted.
	isAdmitted []bool
}

func (s *Service) newTransaction(ctx context.Context, repo *repository.Repository, request Request) *transaction {
	request.Updates = slices.Clone(request.Updates)
	if request.ConfirmAccess == nil {
		request.ConfirmAccess = func() error { return nil }
	}
	push := &pendingPush{options: &s.options, repo: repo, request: request, endedLeases: s.endedLeases}
	t := &transaction{pendingPush: push, phases: phaseTimer{onPhase: s.options.OnPhase}, uploads: uploadBuilder{pendingPush: push}}
	t.indexer = packIndexer{pendingPush: push, phases: &t.phases, uploads: &t.uploads}
	t.write = repo.Committer.StartWrite(ctx, commit.Request{
		Actor: request.Actor, ID: request.RequestID, Precondition: request.Precondition, CopyHints: copyFinder{push}.newCopyHints(),
		CheckAccess: func(context.Context) error { return request.ConfirmAccess() }, OnAccepted: request.OnAccepted,
	})
	t.basis = startValidationBasis(ctx, repo, request)
	return t
}

// commitPush indexes the pack once, and validates it as often as the commit requires.
func (t *transaction) commitPush(ctx context.Context) (repolog.Result, error) {
	defer t.reservation.Release()
	defer t.closePacks()
	defer t.phases.startPhase(ctx, trace.PhaseOther)
	if t.request.Pack != nil && t.request.Merges == nil { // A merge holds a lease on its ref.
		if err := t.repo.PackMerges.DelayPush(ctx); err != nil {
			return repolog.Result{}, err
		}
	}
	ctx, err := t.indexer.admitAndIndex(ctx)
	if err != nil {
		return repolog.Result{}, t.preferDeletion(err)
	}
	listsNewObjects := t.received != nil && t.repo.HasAdmissionHook()
	if t.isProbableCreation() && !listsNewObjects {
		t.basis.assumeAbsence()
	} else if listsNewObjects || t.mayHaveResentObjects() { // The cached state may lack the packs of other pushes of the same objects.
		if err := t.basis.cursor.Advance(ctx, repolog.Recent); err != nil {
			return repolog.Result{}, err
		}
	}
	result, err := t.write.Commit(ctx, t.preparePush)
	if err == nil && t.hasMissedFirstRule(result) {
		t.basis.setState(result.State)
		result, err = t.write.Commit(ctx, t.preparePush)
	}
	if err == nil && result.Verdict.IsAccepted() && result.Pack != nil {
		_, stored := t.uploads.upload.getStoredPack()
		t.repo.SeedCache(result.Pack, stored)
	}
	return result, err
}

// preparePush is the commit.PrepareFunc of the push.
func (t *transaction) preparePush(ctx context.Context, minState *repostate.State) (commit.Upload, error) {
	if minState == nil {
		t.uploads.storedSlot = 0
	} else {
		t.basis.setState(minState)
	}
	if err := t.runValidation(ctx); err != nil {
		return commit.Upload{}, err
	}
	validated := t.basis.state // The wait advances the basis, and validates nothing.
	if err := t.waitForReservedRefs(ctx); err != nil {
		return commit.Upload{}, err
	}
	t.phases.startPhase(ctx, trace.PhaseCommit)
	upload := commit.Upload{Operation: t.buildOperation(), KeepsPack: t.uploads.isStoredUploadValid(validated)}
	upload.Operation.ValidatedAt = validated.Slot
	// The log retains the operation, and another validation modifies the updates.
	upload.Operation.Push.Updates = slices.Clone(t.request.Updates)
	upload.Operation.Pack, upload.StoredPack = t.uploads.upload.getStoredPack()
	if t.uploads.storedSlot = 0; t.trustedBranches != nil {
		t.uploads.storedSlot = validated.Slot
	}
	return upload, t.request.ConfirmAccess()
}

// runValidation validates the push, and shows it to the admission hook.
func (t *transaction) runValidation(ctx context.Context) error {
	t.phases.startPhase(ctx, trace.PhaseValidate)
	if err := t.basis.runCheck(ctx, func() error { return t.validatePush(ctx) }); err != nil {
		return t.preferDeletion(err)
	}
	defer t.releaseIfSmall()
	return t.runAdmissionHook(ctx)
}

// releaseIfSmall lets a small push wait without its reservation.
func (t *transaction) releaseIfSmall() {
	if (t.uploads.upload == nil || t.uploads.upload.size <= maxUnadmittedSize) && len(t.request.Updates) <= maxSmallItemCount {
		t.reservation.Release()
	}
}

// preferDeletion returns err, unless it calls the push invalid in a repository that has replaced the observed one.
func (t *transaction) preferDeletion(err error) error {
	state := t.basis.state
	if rejection, found := errors.AsType[*rejectionError](err); found && rejection.verdict.Code == repostate.Invalid && state.DeletedSlot > t.write.GetObservedSlot() {
		return &rejectionError{state.CheckPreconditionsAfter(&repostate.Operation{Push: &repostate.Push{}}, t.write.GetObservedSlot())}
	}
	return err
}

// validatePush checks the push against the basis, completes t.request.Updates and prepares t.uploads.upload.
func (t *transaction) validatePush(ctx context.Context) error {
	earlyErr := t.evaluateOnBasis()
	if earlyErr != nil && !mayConcernAnnotatedTag(earlyErr) {
		return earlyErr
	}
	if err := t.indexer.checkBasesExist(ctx); err != nil {
		return err
	}
	if err := t.checkPushSize(ctx); err != nil {
		return err
	}
	if err := t.checkBlobSizes(ctx); err != nil {
		return err
	}
	closure := closureCheck{pendingPush: t.pendingPush}
	condemned, err := closure.checkClosure(ctx)
	if err != nil {
		return err
	}
	if err := (treeDepthCheck{t.pendingPush}).checkTreeDepth(ctx); err != nil {
		return err
	}
	if err := t.admitMalformed(gitmodulesCheck{t.pendingPush}.checkGitmodules(ctx)); err != nil {
		return err
	}
	if err := (updateDescriber{t.pendingPush, closure.tipTypes}).describeUpdates(ctx); err != nil {
		return err
	}
	t.keptHead = t.findKeptHead()
	if err := t.checkRefCount(ctx); err != nil {
		return err
	}
	if err := t.checkDeniedPaths(ctx); err != nil {
		return err
	}
	if len(t.basis.state.Protected) > 0 || earlyErr != nil {
		if err := t.evaluateOnBasis(); err != nil { // The ancestry and the peeled values of the updates are known now.
			return err
		}
	}
	// This check is the last one, so that PushWithLFSObjects fetches no object for a rejected push.
	if err := (lfsObjectCheck{t.pendingPush}).checkLFSObjects(ctx); err != nil {
		return err
	}
	return t.uploads.prepareUpload(ctx, condemned)
}

func (t *transaction) closePacks() {
	t.uploads.setUpload(nil)
	t.received.close()
	t.basis.objects.Close()
}
