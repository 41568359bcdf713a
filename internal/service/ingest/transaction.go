package ingest

import (
	"context"
	"slices"
	"time"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/process/trace"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/commit"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// maxUnadmittedSize is the largest pack that waits for its verdict without an
// admission. Waiting costs no CPU, and more waiting pushes make larger batches.
const maxUnadmittedSize = 256 << 10

// transaction is one push in progress. Only one goroutine uses it at a time.
type transaction struct {
	options     *Options
	repo        *repository.Repository
	request     Request
	write       *commit.Write
	basis       *validationBasis
	graph       *objectGraph
	reservation admission.Reservation
	// classMemory is the memory that the sizeClass of the push reserves.
	classMemory int64
	// received is the client's pack, and upload is received or a superset of it. Both may be nil.
	received, upload *spooledPack
	// externalReferences holds what the received objects refer to outside their pack.
	externalReferences []typedID
	// thinBases holds the commits, trees and tags that completed the pack. Their
	// references are unchecked, because a live pack that holds them is closed.
	thinBases []pack.Entry
	// baseIDs holds the thin bases of every type, and baseSlot the slot of the oldest state that supplied one.
	baseIDs  []object.ID
	baseSlot uint64
	// tipTypes holds the type of each new ref value.
	tipTypes   map[object.ID]object.Type
	phase      trace.Phase
	phaseStart time.Time
}

func (s *Service) newTransaction(ctx context.Context, repo *repository.Repository, request Request) *transaction {
	request.Updates = slices.Clone(request.Updates)
	if request.ConfirmAccess == nil {
		request.ConfirmAccess = func() error { return nil }
	}
	t := &transaction{
		options: s.limitOptions(request.Policy), repo: repo, request: request,
	}
	t.write = repo.Committer.StartWrite(ctx, commit.Request{
		Actor: request.Actor, ID: request.RequestID, Precondition: request.Precondition, CopyHints: t.newCopyHints(),
		CheckAccess: func(context.Context) error { return request.ConfirmAccess() },
	})
	t.basis = startValidationBasis(ctx, repo, request)
	return t
}

// commitPush indexes the pack once, and validates it as often as the commit requires.
func (t *transaction) commitPush(ctx context.Context) (repolog.Result, error) {
	defer t.reservation.Release()
	defer t.closePacks()
	defer t.startPhase(ctx, trace.PhaseOther)
	ctx, err := t.admitAndIndex(ctx)
	if err != nil {
		return repolog.Result{}, err
	}
	if t.isProbableCreation() {
		t.basis.assumeAbsence()
	}
	result, err := t.write.Commit(ctx, t.preparePush)
	if err == nil && result.Verdict.IsAccepted() && result.Pack != nil {
		_, stored := t.upload.getStoredPack()
		t.repo.SeedCache(result.Pack, stored)
	}
	return result, err
}

// isProbableCreation reports whether the push creates a usual default branch with a small pack that needs no stored object.
func (t *transaction) isProbableCreation() bool {
	request := &t.request
	if t.received == nil || t.received.size > admission.MaxSmallRequestSize || len(t.externalReferences) > 0 || request.RequiresRepository || len(request.Policy.DeniedPaths) > 0 {
		return false
	}
	return slices.ContainsFunc(request.Updates, func(update repostate.RefUpdate) bool {
		return update.Old.IsZero() && (update.Name == "refs/heads/main" || update.Name == "refs/heads/master")
	})
}

// preparePush is the commit.PrepareFunc of the push.
func (t *transaction) preparePush(ctx context.Context, minState *repostate.State) (commit.Upload, error) {
	if minState != nil {
		t.basis.setState(minState)
	}
	t.startPhase(ctx, trace.PhaseValidate)
	if err := t.basis.runCheck(ctx, func() error { return t.validatePush(ctx) }); err != nil {
		return commit.Upload{}, err
	}
	if (t.upload == nil || t.upload.size <= maxUnadmittedSize) && len(t.request.Updates) <= maxSmallItemCount {
		t.reservation.Release()
	}
	if err := t.waitForReservedRefs(ctx); err != nil {
		return commit.Upload{}, err
	}
	t.startPhase(ctx, trace.PhaseCommit)
	upload := commit.Upload{Operation: t.buildOperation()}
	// The log retains the operation, and another validation modifies the updates.
	upload.Operation.Push.Updates = slices.Clone(t.request.Updates)
	upload.Operation.Pack, upload.StoredPack = t.upload.getStoredPack()
	return upload, t.request.ConfirmAccess()
}

// validatePush checks the push against the basis, completes t.request.Updates and prepares t.upload.
func (t *transaction) validatePush(ctx context.Context) error {
	if err := t.evaluateOnBasis(); err != nil {
		return err
	}
	if err := t.checkBasesExist(ctx); err != nil {
		return err
	}
	if err := t.checkBlobSizes(ctx); err != nil {
		return err
	}
	condemned, err := t.checkClosure(ctx)
	if err != nil {
		return err
	}
	if err := t.checkTreeDepth(ctx); err != nil {
		return err
	}
	if err := t.admitMalformed(t.checkGitmodules(ctx)); err != nil {
		return err
	}
	if err := t.describeUpdates(ctx); err != nil {
		return err
	}
	if err := t.checkRefsAndPaths(ctx); err != nil {
		return err
	}
	if err := t.checkLargeObjects(ctx); err != nil {
		return err
	}
	if len(t.basis.state.Protected) > 0 {
		if err := t.evaluateOnBasis(); err != nil { // The ancestry of the updates is known now.
			return err
		}
	}
	return t.prepareUpload(ctx, condemned)
}

// evaluateOnBasis rejects the push if the log would do so as the next operation after the basis.
// It does not wait for unloaded refs: the log decides the push again.
func (t *transaction) evaluateOnBasis() error {
	state, operation := t.basis.state, t.buildOperation()
	if err := t.checkCreation(state); err != nil {
		return err
	}
	var verdict repostate.Verdict
	missing := state.ReadRefs(func(refs repostate.RefView) { verdict = refs.EvaluateOperation(&operation) })
	t.repo.Log.History.Checkpoints.PrefetchRefs(missing)
	if len(missing) == 0 && !verdict.IsAccepted() && verdict.Code != repostate.Revalidate {
		return &rejectionError{verdict}
	}
	return nil
}

func (t *transaction) buildOperation() repostate.Operation {
	return repostate.Operation{
		Actor:        t.request.Actor,
		IsRefLimited: t.request.IsRefLimited,
		Merges:       t.request.Merges,
		RequestID:    t.request.RequestID,
		ValidatedAt:  t.basis.state.Slot,
		Push: &repostate.Push{
			Format: t.request.Format, Updates: t.request.Updates, Options: t.request.Options, Configure: t.request.Configure,
			DependsOnSettings: t.request.DependsOnSettings, RefQuota: t.getRefQuota(), RetainedIDs: t.request.RetainedIDs,
		},
	}
}

func (t *transaction) startPhase(ctx context.Context, phase trace.Phase) {
	if t.phase != "" {
		t.options.OnPhase(t.phase, time.Since(t.phaseStart))
	}
	t.phase, t.phaseStart = phase, time.Now()
	trace.StartPhase(ctx, phase)
}

func (t *transaction) closePacks() {
	t.setUpload(nil)
	t.received.close()
	t.basis.objects.Close()
}

func (t *transaction) setUpload(upload *spooledPack) {
	if t.upload != t.received {
		t.upload.close()
	}
	t.upload = upload
}
