package repostate

import (
	"iter"
	"slices"
	"strings"

	"github.com/veltrane/packlog/internal/git/refname"
)

// SelectCopiedRefs yields, in name order, the refs that a fork with patterns copies: all without a pattern, but never that of a queue entry.
// It needs only the blocks that may hold a match.
func (v RefView) SelectCopiedRefs(patterns []string) iter.Seq[Ref] {
	ranges := []NameRange{NewPrefixRange("")}
	if len(patterns) > 0 {
		ranges = listPatternRanges(patterns)
	}
	return func(yield func(Ref) bool) {
		for _, names := range ranges {
			for ref := range v.Refs.iterateRange(names) {
				if (len(patterns) == 0 || matchesAnyPattern(patterns, ref.Name)) && !v.IsQueueRef(ref.Name) && !yield(ref) {
					return
				}
			}
		}
	}
}

func matchesAnyPattern(patterns []string, name string) bool {
	return slices.ContainsFunc(patterns, func(pattern string) bool { return refname.Match(pattern, name) })
}

// listPatternRanges returns sorted, disjoint ranges that hold every name that matches one of patterns.
func listPatternRanges(patterns []string) (disjoint []NameRange) {
	ranges := make([]NameRange, len(patterns))
	for index, pattern := range patterns {
		ranges[index] = NameRange{First: pattern, End: pattern + "\x00"}
		if prefix, _, hasWildcard := strings.Cut(pattern, "*"); hasWildcard {
			ranges[index] = NewPrefixRange(prefix)
		}
	}
	slices.SortFunc(ranges, func(left, right NameRange) int { return strings.Compare(left.First, right.First) })
	for _, names := range ranges {
		if last := len(disjoint) - 1; last >= 0 && names.First <= disjoint[last].End {
			disjoint[last].End = max(disjoint[last].End, names.End)
		} else {
			disjoint = append(disjoint, names)
		}
	}
	return disjoint
}
