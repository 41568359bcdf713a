package ingest

import (
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// pendingPush is what the steps of a transaction share: the request, its objects and the state that it is validated against.
type pendingPush struct {
	options     *Options
	repo        *repository.Repository
	request     Request
	basis       *validationBasis
	reservation admission.Reservation
	// endedLeases is that of the Service.
	endedLeases *leaseSet
	// trustedBranches and keptHead are those of the repostate.Push after the last validation.
	trustedBranches *repostate.TrustedBranches
	keptHead        object.ID
	indexedPack
}

// indexedPack is the output of a packIndexer.
type indexedPack struct {
	// received is the client's pack, or nil.
	received *spooledPack
	// receivedSize is the size of that pack before its completion.
	receivedSize int64
	graph        *objectGraph
	// externalReferences holds what the received objects refer to outside their pack.
	externalReferences []typedID
	// thinBases holds the commits, trees and tags that completed the pack. Their
	// references are unchecked, because a live pack that holds them is closed.
	thinBases []pack.Entry
}

// isProbableCreation reports whether the push creates a usual default branch with a small pack that needs no stored object.
func (p *pendingPush) isProbableCreation() bool {
	request := &p.request
	if p.received == nil || p.received.size > admission.MaxSmallRequestSize || len(p.externalReferences) > 0 || request.RequiresRepository || len(request.Policy.DeniedPaths) > 0 {
		return false
	}
	return slices.ContainsFunc(request.Updates, func(update repostate.RefUpdate) bool {
		return update.Old.IsZero() && (update.Name == "refs/heads/main" || update.Name == "refs/heads/master")
	})
}

// evaluateOnBasis rejects the push if the log would do so as the next operation after the basis.
// It does not wait for unloaded refs: the log decides the push again.
func (p *pendingPush) evaluateOnBasis() error {
	state, operation := p.basis.state, p.buildOperation()
	if err := p.checkCreation(state); err != nil {
		return err
	}
	var verdict repostate.Verdict
	missing := state.ReadRefs(func(refs repostate.RefView) { verdict = refs.EvaluateOperation(&operation) })
	p.repo.Log.History.Checkpoints.PrefetchRefs(missing)
	if len(missing) == 0 && !verdict.IsAccepted() && verdict.Code != repostate.Revalidate {
		return &rejectionError{verdict}
	}
	return nil
}

func (p *pendingPush) buildOperation() repostate.Operation {
	return repostate.Operation{
		Actor:        p.request.Actor,
		IsRefLimited: p.request.IsRefLimited || p.mayPromoteUncheckedBranch(),
		Merges:       p.request.Merges,
		MergeAnswer:  p.request.MergeAnswer,
		QueueChange:  p.request.QueueChange,
		RequestID:    p.request.RequestID,
		ValidatedAt:  p.basis.state.Slot,
		Push: &repostate.Push{
			Format: p.request.Format, Updates: p.request.Updates, Options: p.request.Options, Configure: p.request.Configure,
			DependsOnSettings: p.request.DependsOnSettings, RefQuota: p.getRefQuota(), RetainedIDs: p.request.RetainedIDs,
			ChecksPeeledTags: p.mayNeedChecksOfTags(), TrustedBranches: p.trustedBranches, KeptHead: p.keptHead,
		},
	}
}
