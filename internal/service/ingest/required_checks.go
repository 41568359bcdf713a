package ingest

import (
	"errors"
	"slices"
	"strings"

	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// mayConcernAnnotatedTag reports whether err, a result of evaluateOnBasis, may name a missing check only because
// the Peeled of its update is not known yet. No branch can point to a tag.
func mayConcernAnnotatedTag(err error) bool {
	rejection, found := errors.AsType[*rejectionError](err)
	return found && rejection.verdict.Code == repostate.Protected && !strings.HasPrefix(rejection.verdict.Ref, "refs/heads/")
}

// mayNeedChecksOfTags is false for most pushes, which so keep their compact stored form.
func (p *pendingPush) mayNeedChecksOfTags() bool {
	return len(p.basis.state.RefRules) > 0 && p.hasAnnotatedTag()
}

// hasMissedFirstRule reports whether the log may have rejected an annotated tag only because the basis had no ref rule yet.
func (p *pendingPush) hasMissedFirstRule(result repolog.Result) bool {
	return result.Verdict.Code == repostate.Protected && result.Record != nil && !result.EndsRequest() &&
		len(p.basis.state.RefRules) == 0 && len(result.State.RefRules) > 0 && p.hasAnnotatedTag()
}

func (p *pendingPush) hasAnnotatedTag() bool {
	return slices.ContainsFunc(p.request.Updates, func(update repostate.RefUpdate) bool { return !update.Peeled.IsZero() })
}
