package ingest

import (
	"context"
	"math"

	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// newLimitRejection returns the rejection for limitErr, a result of package writelimit, or nil if that is nil.
func newLimitRejection(refName string, limitErr error) error {
	if limitErr == nil {
		return nil
	}
	return &rejectionError{repostate.Verdict{Code: repostate.Restricted, Ref: refName, Message: limitErr.Error()}}
}

// exceedsPushSizeLimit reports whether the credential may store only a part of the received pack.
func (p *pendingPush) exceedsPushSizeLimit() bool {
	return p.request.Policy.CheckPushSize(p.receivedSize) != nil
}

// checkPushSize applies the credential's limit to the received bytes that the upload must hold: the objects that the repository
// lacks, and their delta bases. The bases that completed a thin pack are exempt, because the server has encoded them.
func (p *pendingPush) checkPushSize(ctx context.Context) error {
	if p.received == nil || !p.exceedsPushSizeLimit() {
		return nil
	}
	newIDs, err := p.basis.selectNewObjects(ctx, listEntryIDs(p.received.Entries))
	if err != nil {
		return err
	}
	newEntries, thinBaseSize := selectEntries(p.received.Entries, newIDs), max(p.received.size-p.receivedSize, 0)
	size := max(sumLengths(newEntries), sumLengths(p.received.addDeltaBases(newEntries))-thinBaseSize)
	return newLimitRejection("", p.request.Policy.CheckPushSize(pack.HeaderSize+size+int64(p.request.Format.Size())))
}

// checkCreation rejects a push that would create the repository after state, and may not.
func (p *pendingPush) checkCreation(state *repostate.State) error {
	switch {
	case state.Status != repostate.Absent && state.Status != repostate.Deleted && !state.IsImporting:
		return nil
	case p.request.RequiresRepository:
		return &rejectionError{repostate.Verdict{Code: repostate.NotFound, Message: "repository does not exist"}}
	default:
		return newLimitRejection("", p.request.Policy.CheckCreation(string(p.repo.Name)))
	}
}

// getRefQuota returns nil unless the push creates more refs than it deletes, so that other pushes store no quota.
func (p *pendingPush) getRefQuota() *repostate.RefQuota {
	if repostate.CountAddedRefs(p.request.Updates) <= 0 {
		return nil
	}
	return p.request.Policy.GetRefQuota()
}

// checkRefCount counts every ref of a recent state. The log repeats the check.
func (p *pendingPush) checkRefCount(ctx context.Context) error {
	quota := p.getRefQuota()
	if quota == nil {
		return nil
	}
	if err := p.basis.cursor.Advance(ctx, repolog.Recent); err != nil {
		return err
	}
	var verdict repostate.Verdict
	err := p.repo.Log.ReadRefs(ctx, p.basis.cursor.State, func(refs repostate.RefView) { verdict = quota.CheckUpdates(refs, p.request.Updates, math.MaxInt) })
	if err != nil || verdict.IsAccepted() {
		return err
	}
	return &rejectionError{verdict}
}
