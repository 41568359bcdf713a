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
func (t *transaction) checkCreation(state *repostate.State) error {
	switch {
	case state.Status != repostate.Absent && state.Status != repostate.Deleted:
		return nil
	case t.request.RequiresRepository:
		return &rejectionError{repostate.Verdict{Code: repostate.NotFound, Message: "repository does not exist"}}
	default:
		return newLimitRejection("", t.request.Policy.CheckCreation(string(t.repo.Name)))
	}
}

func (t *transaction) checkRefsAndPaths(ctx context.Context) error {
	if err := t.checkRefCount(ctx); err != nil {
		return err
	}
	return t.checkDeniedPaths(ctx)
}

// getRefQuota returns nil unless the push creates more refs than it deletes, so that other pushes store no quota.
func (t *transaction) getRefQuota() *repostate.RefQuota {
	if repostate.CountAddedRefs(t.request.Updates) <= 0 {
		return nil
	}
	return t.request.Policy.GetRefQuota()
}

// checkRefCount counts every ref of a recent state. The log repeats the check with a bounded scan.
func (t *transaction) checkRefCount(ctx context.Context) error {
	quota := t.getRefQuota()
	if quota == nil {
		return nil
	}
	if err := t.basis.cursor.Advance(ctx, repolog.Recent); err != nil {
		return err
	}
	var verdict repostate.Verdict
	err := t.repo.Log.ReadRefs(ctx, t.basis.cursor.State, func(refs repostate.RefView) { verdict = quota.CheckUpdates(refs, t.request.Updates, math.MaxInt) })
	if err != nil || verdict.IsAccepted() {
		return err
	}
	return &rejectionError{verdict}
}
