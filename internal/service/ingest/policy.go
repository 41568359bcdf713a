package ingest

import (
	"context"
	"errors"
	"math"

	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/writelimit"
)

// newLimitRejection returns the rejection for limitErr, a result of package writelimit, or nil if that is nil.
func newLimitRejection(refName string, limitErr error) error {
	if limitErr == nil {
		return nil
	}
	return &rejectionError{repostate.Verdict{Code: repostate.Restricted, Ref: refName, Message: limitErr.Error()}}
}

// limitOptions returns the options for a push with policy.
func (s *Service) limitOptions(policy writelimit.Policy) *Options {
	if policy.MaxPushSize == 0 {
		return &s.options
	}
	options := s.options
	options.Limits.MaxPackSize = policy.LimitPackSize(options.Limits.MaxPackSize)
	return &options
}

// attributePackSizeError returns err, or a rejection if it reports the limit that limitOptions took from policy.
func attributePackSizeError(err error, policy writelimit.Policy) error {
	if exceeded, found := errors.AsType[*pack.LimitError](err); found && exceeded.Name == pack.LimitPackSize && exceeded.Limit == policy.MaxPushSize {
		return newLimitRejection("", policy.NewPushSizeError())
	}
	return err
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
