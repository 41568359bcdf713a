package odb

import (
	"cmp"
	"math"
	"slices"
	"sync"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// location numbers the entries of a packList, pack after pack. An object that
// is in several packs is always known by its lowest location.
type location = uint32

const noLocation location = math.MaxUint32

// packList is the live packs in their one fixed search order. It is immutable.
type packList struct {
	format object.Format
	// ordered has the trusted packs before the condemned ones. Each of these two
	// groups has the packs without a filter first, and then the packs with a
	// filter in log order. An index into it is an ordinal.
	ordered []*repostate.Pack
	// starts has the first location of each pack, and then the total count.
	starts []location
	groups [2]packGroup
}

// packGroup is the ordinals [first, end), of which [firstFiltered, end) have a filter.
type packGroup struct {
	first, firstFiltered, end int
	getFilters                func() filterTable
}

func newPackList(format object.Format, live []*repostate.Pack) *packList {
	list := &packList{format: format, ordered: make([]*repostate.Pack, 0, len(live))}
	list.groups[0] = list.appendGroup(live, false)
	list.groups[1] = list.appendGroup(live, true)
	list.computeStarts()
	return list
}

func (l *packList) appendGroup(live []*repostate.Pack, isCondemned bool) packGroup {
	appendPacks := func(isFiltered bool) int {
		for _, candidate := range live {
			if candidate.Condemned == isCondemned && isFilteredPack(candidate) == isFiltered {
				l.ordered = append(l.ordered, candidate)
			}
		}
		return len(l.ordered)
	}
	group := packGroup{first: len(l.ordered)}
	if group.first == len(live) {
		return packGroup{first: group.first, firstFiltered: group.first, end: group.first}
	}
	group.firstFiltered = appendPacks(false)
	group.end = appendPacks(true)
	slices.SortStableFunc(l.ordered[group.first:group.firstFiltered], compareUnfilteredPacks)
	filtered := l.ordered[group.firstFiltered:group.end]
	group.getFilters = sync.OnceValue(func() filterTable { return newFilterTable(filtered) })
	return group
}

// compareUnfilteredPacks puts first the packs that hold a whole tree of the default branch, then the other
// optimized ones, and within each kind the largest. Under load a merged pack can outgrow them all.
func compareUnfilteredPacks(a, b *repostate.Pack) int {
	getRank := func(listed *repostate.Pack) int {
		switch {
		case storedpack.HasPrefixLookup(listed.Summary):
			return 0
		case IsOptimized(listed):
			return 1
		}
		return 2
	}
	return cmp.Or(cmp.Compare(getRank(a), getRank(b)), cmp.Compare(b.ObjectCount, a.ObjectCount))
}

func isFilteredPack(candidate *repostate.Pack) bool {
	_, isFound := storedpack.GetFilter(candidate.Summary, candidate.ObjectCount)
	return isFound
}

func (l *packList) computeStarts() {
	l.starts = make([]location, len(l.ordered)+1)
	for ordinal, listed := range l.ordered {
		l.starts[ordinal+1] = l.starts[ordinal] + listed.ObjectCount
	}
}

// getMemorySize assumes that the filter tables have been built, for packs of a dozen objects.
func (l *packList) getMemorySize() int { return 200 * len(l.ordered) }

// prependPack returns a list in which first precedes the packs of l.
func (l *packList) prependPack(first *repostate.Pack) *packList {
	list := &packList{format: l.format, ordered: append([]*repostate.Pack{first}, l.ordered...), groups: l.groups}
	for index := range list.groups {
		group := &list.groups[index]
		group.first, group.firstFiltered, group.end = group.first+index, group.firstFiltered+1, group.end+1
	}
	list.computeStarts()
	return list
}

func (l *packList) splitLocation(at location) (ordinal int, position uint32) {
	if at < l.starts[1] {
		return 0, at
	}
	next, _ := slices.BinarySearch(l.starts, at+1)
	return next - 1, at - l.starts[next-1]
}

// joinLocation returns noLocation unless isFound is set.
func (l *packList) joinLocation(ordinal int, position uint32, isFound bool) location {
	if !isFound {
		return noLocation
	}
	return l.starts[ordinal] + position
}

// getLaterTableBytes returns the size of the lookup tables of all packs but the first.
func (l *packList) getLaterTableBytes() int64 {
	return int64(l.starts[len(l.ordered)]-l.starts[min(1, len(l.ordered))]) * storedpack.LookupBytesPerObject
}

// removeFirstPack returns the members of locations that are not in the first pack.
func (l *packList) removeFirstPack(locations *roaring.Bitmap) *roaring.Bitmap {
	later := locations.Clone()
	later.RemoveRange(0, uint64(l.starts[min(1, len(l.ordered))]))
	return later
}

// visitCandidates calls visit, until it returns false, with the ascending
// ordinals of the packs that may have an ID with the given key: those without
// a filter, and those whose filter matches.
func (l *packList) visitCandidates(key uint32, visit func(ordinal int, isFilterMatch bool) bool) {
	for index := range l.groups {
		group := &l.groups[index]
		for ordinal := group.first; ordinal < group.firstFiltered; ordinal++ {
			if !visit(ordinal, false) {
				return
			}
		}
		if group.firstFiltered == group.end {
			continue
		}
		filters := group.getFilters()
		for link := filters.heads[filters.getBucket(key)]; link != 0; link = filters.nodes[link].next {
			if node := filters.nodes[link]; node.key == key && !visit(group.firstFiltered+int(node.packIndex), true) {
				return
			}
		}
	}
}
