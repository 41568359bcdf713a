package ingest

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/git/refname"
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

// checkRefCount applies MaxRefCount to a push that creates more refs than it deletes. The log does
// not repeat this check, so it does not count the pushes after a Recent state.
func (t *transaction) checkRefCount(ctx context.Context) error {
	policy := t.request.Policy
	if policy.MaxRefCount == 0 {
		return nil
	}
	var addedCount, storedCount int64
	for _, update := range t.request.Updates {
		if update.Old.IsZero() {
			addedCount++
		}
		if update.New.IsZero() {
			addedCount--
		}
	}
	if addedCount <= 0 {
		return nil
	}
	if err := t.basis.cursor.Advance(ctx, repolog.Recent); err != nil {
		return err
	}
	if err := t.repo.Log.ReadRefs(ctx, t.basis.cursor.State, func(refs repostate.RefView) { storedCount = countWritableRefs(refs, policy) }); err != nil {
		return err
	}
	return newLimitRejection("", policy.CheckRefCount(storedCount+addedCount))
}

// countWritableRefs may stop counting at policy.MaxRefCount.
func countWritableRefs(refs repostate.RefView, policy writelimit.Policy) (count int64) {
	if len(policy.RefPatterns) == 0 {
		return int64(refs.Refs.Len())
	}
	for index, pattern := range policy.RefPatterns {
		prefix, _, _ := strings.Cut(pattern, "*")
		for ref := range refs.WithPrefix(prefix) {
			if slices.IndexFunc(policy.RefPatterns, func(other string) bool { return refname.Match(other, ref.Name) }) != index {
				continue
			}
			if count++; count >= policy.MaxRefCount {
				return count
			}
		}
	}
	return count
}
