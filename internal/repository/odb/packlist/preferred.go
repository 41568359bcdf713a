package packlist

import (
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// NewPreferring returns a list that searches preferred, in that order, before the other live packs of order. A
// preferred pack need not be live, but uncondemned live packs must hold all its objects. runCache may be nil.
func NewPreferring(format object.Format, preferred []*repostate.Pack, order *Order, runCache FilterRunCache) *List {
	list := &List{Format: format, Live: order.live, Ordered: make([]*repostate.Pack, 0, len(preferred)+len(order.live)), runCache: runCache, order: order}
	isPreferred := map[string]bool{}
	for _, candidate := range preferred {
		if !isPreferred[candidate.Key] {
			list.Ordered, isPreferred[candidate.Key] = append(list.Ordered, candidate), true
		}
	}
	list.PreferredCount = len(list.Ordered)
	list.groupPreferredPacks()
	list.computeStarts()
	isListed := func(candidate *repostate.Pack) bool { return isPreferred[candidate.Key] }
	if list.HasLayers() && len(slices.DeleteFunc(slices.Clone(order.oldPacks), isListed)) >= 2 {
		list.appendOtherPacks(order.getNewFirst())
	} else {
		list.appendOtherPacks(order.getUsual())
	}
	return list
}

// appendOtherPacks appends the groups of source without the preferred packs.
func (l *List) appendOtherPacks(source indexedList) {
	var skippedOrdinals []int
	for _, preferred := range l.ListPreferred() {
		if ordinal, isLive := source.ordinalByKey[preferred.Key]; isLive {
			skippedOrdinals = append(skippedOrdinals, ordinal)
		}
	}
	slices.Sort(skippedOrdinals)
	l.Starts = slices.Grow(l.Starts, len(source.Ordered))
	appendUnskipped := func(first, end int) (endOrdinal int) {
		for ; len(skippedOrdinals) > 0 && skippedOrdinals[0] < end; skippedOrdinals = skippedOrdinals[1:] {
			l.appendRange(source.List, first, skippedOrdinals[0])
			first = skippedOrdinals[0] + 1
		}
		l.appendRange(source.List, first, end)
		return len(l.Ordered)
	}
	for _, sourceGroup := range source.groups {
		group := packGroup{first: len(l.Ordered)}
		group.firstFiltered = appendUnskipped(sourceGroup.first, sourceGroup.firstFiltered)
		if group.filters = newFilterIndex(source.Ordered[sourceGroup.firstFiltered:sourceGroup.end], l.runCache); group.filters != nil {
			for _, ordinal := range skippedOrdinals {
				group.filters.skippedIndexes = append(group.filters.skippedIndexes, ordinal-sourceGroup.firstFiltered)
			}
		}
		group.end = appendUnskipped(sourceGroup.firstFiltered, sourceGroup.end)
		l.groups = append(l.groups, group)
	}
}

// appendRange appends the ordinals [first, end) of source to Ordered and Starts.
func (l *List) appendRange(source *List, first, end int) {
	offset := l.Starts[len(l.Ordered)] - source.Starts[first] // It may wrap around, and the sums then wrap back.
	l.Ordered = append(l.Ordered, source.Ordered[first:end]...)
	for _, start := range source.Starts[first+1 : end+1] {
		l.Starts = append(l.Starts, start+offset)
	}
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
