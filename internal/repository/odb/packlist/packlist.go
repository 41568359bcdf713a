// Package packlist orders the live packs of a repository, and numbers their entries. It does no I/O.
package packlist

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// Location numbers the entries of a List, pack after pack. An object that
// is in several packs is always known by its lowest location.
type Location = uint32

// NoLocation stands for an absent object.
const NoLocation Location = math.MaxUint32

// List is the live packs in their one fixed search order. It is immutable.
type List struct {
	Format object.Format
	// Ordered has the trusted packs before the condemned ones. Each of these two
	// groups has the packs without a filter first, and then the packs with a
	// filter in log order. Two more such groups hold the packs of UnreadableKeys. An index into it is an ordinal.
	Ordered []*repostate.Pack
	// UnreadableKeys names lost or damaged packs. They stay in the list, so that their objects are never taken for absent.
	UnreadableKeys []string
	// Starts has the first location of each pack, and then the total count.
	Starts []Location
	// Live is the argument of the constructor. The first PreferredCount of Ordered precede the groups: see NewPreferring.
	Live           []*repostate.Pack
	PreferredCount int
	groups         []packGroup
	runCache       FilterRunCache
	// order keeps the argument of NewPreferring in its OrderCache.
	order *Order
}

// packGroup is the ordinals [first, end), of which [firstFiltered, end) have a filter.
type packGroup struct {
	first, firstFiltered, end int
	// filters is nil if no pack has a filter.
	filters *filterIndex
}

// New orders the live packs of a state.
func New(format object.Format, live []*repostate.Pack, unreadableKeys ...string) *List {
	list := &List{Format: format, Live: live, UnreadableKeys: unreadableKeys}
	list.appendLivePacks(live)
	return list
}

func (l *List) appendLivePacks(live []*repostate.Pack) {
	l.Ordered = slices.Grow(l.Ordered, len(live))
	end := len(l.Ordered) + len(live)
	for index := range 4 {
		if len(l.Ordered) == end {
			live = nil
		}
		l.groups = append(l.groups, l.appendGroup(live, index%2 == 1, index >= 2))
	}
	l.computeStarts()
}

func (l *List) appendGroup(live []*repostate.Pack, isCondemned, isUnreadable bool) packGroup {
	group := packGroup{first: len(l.Ordered)}
	var unfiltered []*repostate.Pack
	for _, candidate := range live {
		switch {
		case candidate.Condemned != isCondemned || slices.Contains(l.UnreadableKeys, candidate.Key) != isUnreadable:
		case IsFiltered(candidate):
			l.Ordered = append(l.Ordered, candidate)
		default:
			unfiltered = append(unfiltered, candidate)
		}
	}
	l.Ordered = slices.Insert(l.Ordered, group.first, unfiltered...)
	group.firstFiltered, group.end = group.first+len(unfiltered), len(l.Ordered)
	slices.SortStableFunc(l.Ordered[group.first:group.firstFiltered], compareUnfilteredPacks)
	group.filters = newFilterIndex(l.Ordered[group.firstFiltered:group.end], l.runCache)
	return group
}

// compareUnfilteredPacks puts first the packs that hold a whole tree of the default branch, then the other
// optimized ones, and within each kind the largest. Under load a merged pack can outgrow them all.
func compareUnfilteredPacks(a, b *repostate.Pack) int {
	GetRank := func(listed *repostate.Pack) int {
		switch {
		case storedpack.HasPrefixLookup(listed.Summary):
			return 0
		case storedpack.IsOptimized(listed.Summary):
			return 1
		}
		return 2
	}
	return cmp.Or(cmp.Compare(GetRank(a), GetRank(b)), cmp.Compare(b.ObjectCount, a.ObjectCount))
}

// IsFiltered reports whether the log holds a filter of the pack's IDs.
func IsFiltered(candidate *repostate.Pack) bool {
	_, isFound := storedpack.GetFilter(candidate.Summary, candidate.ObjectCount)
	return isFound
}

func (l *List) computeStarts() {
	l.Starts = make([]Location, len(l.Ordered)+1)
	for ordinal, listed := range l.Ordered {
		l.Starts[ordinal+1] = l.Starts[ordinal] + listed.ObjectCount
	}
}

// GetMemorySize assumes that the filter tables have been built, for packs of a dozen objects.
func (l *List) GetMemorySize() int { return 200 * len(l.Ordered) }

// PrependPack returns a list in which first precedes the packs of l.
func (l *List) PrependPack(format object.Format, first *repostate.Pack) *List {
	list := &List{Format: format, Ordered: []*repostate.Pack{first}, groups: slices.Clone(l.groups)}
	for index := range list.groups {
		group := &list.groups[index]
		group.first, group.firstFiltered, group.end = group.first+min(index, 1), group.firstFiltered+1, group.end+1
	}
	list.Starts = append(make([]Location, 1, len(l.Starts)+1), first.ObjectCount)
	list.appendRange(l, 0, len(l.Ordered))
	return list
}

func (l *List) SplitLocation(at Location) (ordinal int, position uint32) {
	if at < l.Starts[1] {
		return 0, at
	}
	next, _ := slices.BinarySearch(l.Starts, at+1)
	return next - 1, at - l.Starts[next-1]
}

// JoinLocation returns NoLocation unless isFound is set.
func (l *List) JoinLocation(ordinal int, position uint32, isFound bool) Location {
	if !isFound {
		return NoLocation
	}
	return l.Starts[ordinal] + position
}

// GetLaterTableBytes returns the size of the lookup tables of all packs but the first.
func (l *List) GetLaterTableBytes() int64 {
	return int64(l.Starts[len(l.Ordered)]-l.Starts[min(1, len(l.Ordered))]) * storedpack.LookupBytesPerObject
}

// RemoveFirstPack returns the members of locations that are not in the first pack.
func (l *List) RemoveFirstPack(locations *roaring.Bitmap) *roaring.Bitmap {
	later := locations.Clone()
	later.RemoveRange(0, uint64(l.Starts[min(1, len(l.Ordered))]))
	return later
}

// VisitCandidates calls visit, until it returns false, with the ascending
// ordinals of the packs that may have an ID with the given key: those without
// a filter, and those whose filter matches.
func (l *List) VisitCandidates(key uint32, visit func(ordinal int, isFilterMatch bool) bool) {
	for index := range l.groups {
		group := &l.groups[index]
		for ordinal := group.first; ordinal < group.firstFiltered; ordinal++ {
			if !visit(ordinal, false) {
				return
			}
		}
		if group.filters != nil && !group.filters.visitMatches(key, group.firstFiltered, visit) {
			return
		}
	}
}

// ListNearestCandidates returns the packs besides the one at origin that may have key: those whose
// filter matches, and then the others by their distance from it in the log. A larger pack spans more of the log.
func (l *List) ListNearestCandidates(key uint32, origin int) (ordinals []int) {
	l.VisitCandidates(key, func(ordinal int, _ bool) bool {
		if ordinal != origin {
			ordinals = append(ordinals, ordinal)
		}
		return true
	})
	getDistance := func(ordinal int) float64 {
		a, b := l.Ordered[origin], l.Ordered[ordinal]
		if IsFiltered(b) {
			return 0
		}
		return math.Abs(float64(a.Slot)-float64(b.Slot)) / float64(a.Size+b.Size)
	}
	slices.SortStableFunc(ordinals, func(a, b int) int { return cmp.Compare(getDistance(a), getDistance(b)) })
	return ordinals
}

// CountUnfilteredPacks returns the number of first packs that are trusted and have no filter.
func (l *List) CountUnfilteredPacks() int { return l.groups[0].firstFiltered }

// CountOptimizedPacks returns the number of first packs that are trusted, optimized and have no filter.
func (l *List) CountOptimizedPacks() (count int) {
	for count < l.CountUnfilteredPacks() && storedpack.IsOptimized(l.Ordered[count].Summary) {
		count++
	}
	return count
}

// JoinOptimizedKeys identifies the packs that CountOptimizedPacks counts, and their order.
func (l *List) JoinOptimizedKeys() string {
	var packKeys strings.Builder
	for _, listed := range l.Ordered[:l.CountOptimizedPacks()] {
		packKeys.WriteString(listed.Key)
	}
	return packKeys.String()
}

// IsCondemned reports whether a location is in a condemned pack.
func (l *List) IsCondemned(at Location) bool {
	live := l.groups[len(l.groups)-4:]
	return at >= l.Starts[live[1].first] && (at < l.Starts[live[2].first] || at >= l.Starts[live[3].first])
}
