package packlist

import (
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// NewPreferring returns a list that searches preferred, in that order, before the other packs of live. A
// preferred pack need not be live, but uncondemned live packs must hold all its objects. runCache may be nil.
func NewPreferring(format object.Format, preferred, live []*repostate.Pack, runCache FilterRunCache) *List {
	list := &List{Format: format, Live: live, Ordered: make([]*repostate.Pack, 0, len(preferred)+len(live)), runCache: runCache}
	if len(preferred) == 0 {
		list.appendLivePacks(live)
		return list
	}
	sizes := map[int64]bool{} // Most of thousands of live packs need no comparison of keys.
	isListed := func(candidate *repostate.Pack) bool {
		return sizes[candidate.Size] && slices.ContainsFunc(list.Ordered, func(listed *repostate.Pack) bool { return listed.Key == candidate.Key })
	}
	for _, candidate := range preferred {
		if !isListed(candidate) {
			list.Ordered, sizes[candidate.Size] = append(list.Ordered, candidate), true
		}
	}
	list.PreferredCount = len(list.Ordered)
	list.groupPreferredPacks()
	list.appendLivePacks(list.appendNewPacks(slices.DeleteFunc(slices.Clone(live), isListed)))
	return list
}

// appendNewPacks puts the trusted uploads and merged packs before the segments, if there are several. It returns the rest of live.
func (l *List) appendNewPacks(live []*repostate.Pack) (rest []*repostate.Pack) {
	if !l.HasLayers() {
		return live
	}
	uploads := make([]*repostate.Pack, 0, len(live))
	var merged []*repostate.Pack
	for _, candidate := range live {
		switch {
		case candidate.Condemned || storedpack.IsOptimized(candidate.Summary):
			rest = append(rest, candidate)
		case IsFiltered(candidate):
			uploads = append(uploads, candidate)
		default:
			merged = append(merged, candidate)
		}
	}
	if len(rest) < 2 {
		return live
	}
	l.groups = append(l.groups, l.appendGroup(uploads, false, false), l.appendGroup(merged, false, false))
	return rest
}

// groupPreferredPacks keeps their order: each group is a run without filters, and then a run with filters.
func (l *List) groupPreferredPacks() {
	skipPacks := func(ordinal int, isFiltered bool) int {
		for ordinal < l.PreferredCount && IsFiltered(l.Ordered[ordinal]) == isFiltered {
			ordinal++
		}
		return ordinal
	}
	for first := 0; first < l.PreferredCount; first = l.groups[len(l.groups)-1].end {
		group := packGroup{first: first, firstFiltered: skipPacks(first, false)}
		group.end = skipPacks(group.firstFiltered, true)
		group.filters = newFilterIndex(l.Ordered[group.firstFiltered:group.end], nil)
		l.groups = append(l.groups, group)
	}
}

// ListPreferred returns the preferred packs, which callers must not modify.
func (l *List) ListPreferred() []*repostate.Pack { return l.Ordered[:l.PreferredCount] }

// HasLayers reports whether the snapshot of the default branch is among the preferred packs.
func (l *List) HasLayers() bool {
	return slices.ContainsFunc(l.ListPreferred(), (*repostate.Pack).IsLayer)
}

// FindMainPack returns the ordinal of the pack that holds most of the history: a preferred
// optimized one, or else the first that is not preferred. It may be len(l.Ordered).
func (l *List) FindMainPack() int {
	for ordinal, listed := range l.ListPreferred() {
		if storedpack.IsOptimized(listed.Summary) {
			return ordinal
		}
	}
	return l.PreferredCount
}
