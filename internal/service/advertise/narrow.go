package advertise

import (
	"cmp"
	"slices"
	"strings"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/refname"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

const (
	// tagsPattern is advertised to every pusher: "git push --follow-tags" sends each tag that it does not see.
	tagsPattern = "refs/tags/*"
	// maxHavesPerPattern bounds the refs that are read for each protected pattern.
	maxHavesPerPattern = 64
)

// addNarrowedRefs adds the refs that match writablePatterns, the default branch and the tags.
// Other branches that a push may build on become ".have" lines. See journal/many-refs.md.
func (l *Listing) addNarrowedRefs(refs repostate.RefView, writablePatterns []string) {
	l.addMatchingRefs(refs, append([]string{tagsPattern, refs.Head}, writablePatterns...))
	isListed := map[object.ID]bool{refs.GetHeadID(): true}
	for _, ref := range append(listProtectedRefs(refs), refs.ListLikelyBases()...) {
		if !isListed[ref.ID] {
			isListed[ref.ID] = true
			l.addRef(repostate.Ref{Name: haveName, ID: ref.ID})
		}
	}
}

// addMatchingRefs adds, in name order, the refs that match one of patterns.
func (l *Listing) addMatchingRefs(refs repostate.RefView, patterns []string) {
	slices.SortFunc(patterns, comparePatterns)
	var covered repostate.NameRange
	for _, pattern := range slices.Compact(patterns) {
		switch prefix, _, hasWildcard := strings.Cut(pattern, "*"); {
		case prefix < covered.End:
		case !hasWildcard:
			if ref, found := refs.Get(pattern); found {
				l.addRef(ref)
			}
		case slices.Contains(patterns, prefix+"*"):
			covered = repostate.NewPrefixRange(prefix)
			l.addRange(refs, covered)
		default:
			covered = repostate.NewPrefixRange(prefix)
			for ref := range refs.WithPrefix(prefix) {
				if slices.ContainsFunc(patterns, func(pattern string) bool { return refname.Match(pattern, ref.Name) }) {
					l.addRef(ref)
				}
			}
		}
	}
}

// comparePatterns orders patterns by their literal prefix, and a wildcard before the exact name that it covers.
func comparePatterns(left, right string) int {
	leftPrefix, _, _ := strings.Cut(left, "*")
	rightPrefix, _, _ := strings.Cut(right, "*")
	return cmp.Or(strings.Compare(leftPrefix, rightPrefix), strings.Compare(right, left))
}

func listProtectedRefs(refs repostate.RefView) (protected []repostate.Ref) {
	for _, pattern := range refs.Protected {
		if prefix, _, hasWildcard := strings.Cut(pattern, "*"); hasWildcard {
			protected = append(protected, refs.ListFirst(repostate.NewPrefixRange(prefix), maxHavesPerPattern)...)
		} else if ref, found := refs.Get(pattern); found {
			protected = append(protected, ref)
		}
	}
	return slices.DeleteFunc(protected, func(ref repostate.Ref) bool { return !refs.IsProtected(ref.Name) })
}
