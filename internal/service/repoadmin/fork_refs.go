package repoadmin

import (
	"context"

	"github.com/veltrane/packlog/internal/git/refname"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// maxRefPatternCount bounds the comparisons of each ref of the source.
const maxRefPatternCount = 100

// ForkOptions selects and limits the refs that a fork copies.
type ForkOptions struct {
	// RefPatterns has the syntax of a token's patterns. Nil selects all refs.
	RefPatterns []string
	// MaxRefCount, unless 0, rejects a fork that would copy more refs.
	MaxRefCount int64
}

// normalizePatterns returns the full form of RefPatterns.
func (o ForkOptions) normalizePatterns(source reponame.Name) (patterns []string, _ error) {
	if o.RefPatterns != nil && (len(o.RefPatterns) == 0 || len(o.RefPatterns) > maxRefPatternCount) {
		return nil, newRejection(source, repostate.Invalid, "refs must have 1 to %d patterns; omit it to copy all refs", maxRefPatternCount)
	}
	for _, pattern := range o.RefPatterns {
		normalized, err := refname.NormalizePattern(pattern)
		if err != nil {
			return nil, newRejection(source, repostate.Invalid, "%v", err)
		}
		patterns = append(patterns, normalized)
	}
	return patterns, nil
}

// countForkedRefs returns the number of refs that a fork with options, whose patterns are normalized, copies from the observed state.
// It rejects patterns that match none of the refs, which would silently yield an empty repository.
func (r observedRepository) countForkedRefs(ctx context.Context, options ForkOptions) (refCount int, err error) {
	if refCount = r.state.Refs.Len(); refCount > 0 && len(options.RefPatterns) > 0 {
		err = r.Log.Refs.ReadRefs(ctx, r.state, func(refs repostate.RefView) {
			refCount = 0
			for range refs.SelectCopiedRefs(options.RefPatterns) {
				refCount++
			}
		})
		if err == nil && refCount == 0 {
			err = newRejection(r.Name, repostate.Invalid, "no ref of %s matches %.200q", r.Name, options.RefPatterns)
		}
	}
	if err != nil || options.MaxRefCount == 0 {
		return refCount, err
	}
	return refCount, CheckVerdict(r.Name, (&repostate.RefQuota{MaxCount: options.MaxRefCount}).CheckCount(int64(refCount)))
}
