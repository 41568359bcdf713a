package advertise

import (
	"slices"
	"strings"

	"github.com/veltrane/packlog/internal/git/pktline"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// ListQuery holds the arguments of ls-refs.
type ListQuery struct {
	// Prefixes selects the refs whose name starts with one of them. Empty selects all.
	Prefixes              []string
	Symrefs, Peel, Unborn bool
	AcceptsGzip           bool
}

// PlanList returns the response to ls-refs.
func PlanList(refs repostate.RefView, query ListQuery) *Listing {
	listing := &Listing{style: styleUnpeeled, acceptsGzip: query.AcceptsGzip}
	if query.Peel {
		listing.style = stylePeeledAttribute
	}
	prefixes := getDisjointPrefixes(query.Prefixes)
	if slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix("HEAD", prefix) }) { //nolint:gocritic // The order is intended.
		listing.addListedHead(refs.State, query)
	}
	for _, prefix := range prefixes {
		listing.addRange(refs, repostate.NewPrefixRange(prefix))
	}
	return listing
}

// getDisjointPrefixes sorts prefixes and drops those that extend another one.
func getDisjointPrefixes(prefixes []string) []string {
	if len(prefixes) == 0 {
		return []string{""}
	}
	var disjoint []string
	for _, prefix := range slices.Sorted(slices.Values(prefixes)) {
		if len(disjoint) == 0 || !strings.HasPrefix(prefix, disjoint[len(disjoint)-1]) {
			disjoint = append(disjoint, prefix)
		}
	}
	return disjoint
}

func (l *Listing) addListedHead(state *repostate.State, query ListQuery) {
	var suffix string
	if query.Symrefs {
		suffix = " symref-target:" + state.Head
	}
	if headID := state.GetHeadID(); !headID.IsZero() {
		l.text = appendRefLine(l.text, headID.Bytes(), "HEAD", suffix)
	} else if query.Unborn && query.Symrefs && state.Head != "" {
		l.text = pktline.AppendLine(l.text, "unborn HEAD", suffix)
	}
}
