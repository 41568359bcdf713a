// Package packlist orders the packs that a request searches, and numbers their entries. It does no I/O.
package packlist

import (
	"iter"
	"math"
	"slices"
	"strings"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
	"github.com/veltrane/packlog/internal/repository/odb/uploadindex"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// Location numbers the entries of a List, pack after pack. An object that is in several packs is
// always known by its lowest location: that in the first pack that a search finds it in.
type Location = uint32

// NoLocation stands for an absent object.
const NoLocation Location = math.MaxUint32

// List is packs in one fixed search order, in which the index of a pack is its ordinal. It is immutable.
//
// It has three parts: the preferred packs, the uploads of an index, and the live packs. The first two only
// save reads, and may repeat live packs. Lists share the last two, so a new list costs no time per pack of those.
type List struct {
	Format object.Format
	// Live is the live packs in log order.
	Live []*repostate.Pack
	// UnreadableKeys names lost or damaged packs. They come last, so that their objects are never taken for absent.
	UnreadableKeys []string

	preferred []*repostate.Pack
	isBusy    bool
	// uploads is nil unless the list searches an index.
	uploads *uploadindex.View
	live    *liveSequence
	// groups holds all three parts. No group is empty.
	groups groupList
	// firstLiveOrdinal is the number of packs in the first two parts, and unfilteredCount the result of CountUnfilteredPacks.
	firstLiveOrdinal, unfilteredCount int
}

// New returns the live packs of a state, in the order of Order.getBySize.
func New(format object.Format, live []*repostate.Pack, unreadableKeys ...string) *List {
	return newList(format, live, nil, unreadableKeys, nil)
}

// Reopen is New for a request that has failed on l. It uses runs, and the packs that the request has located stay so.
func (l *List) Reopen(format object.Format, live []*repostate.Pack, runs repostate.RoutingRuns, unreadableKeys []string) *List {
	return newList(format, live, runs, unreadableKeys, l.live.order.numbering.addedCounts)
}

func newList(format object.Format, live []*repostate.Pack, runs repostate.RoutingRuns, unreadableKeys []string, addedCounts map[string]uint32) *List {
	var readable, unreadable []*repostate.Pack
	for _, candidate := range live {
		if slices.Contains(unreadableKeys, candidate.Key) {
			unreadable = append(unreadable, candidate)
		} else {
			readable = append(readable, candidate)
		}
	}
	sequence := newOrder(readable, runs, nil, addedCounts).getBySize()
	sequence.groups = sequence.groups.appendGroups(NewOrder(unreadable, nil, nil).getBySize().groups...)
	list := &List{Format: format, Live: live, UnreadableKeys: unreadableKeys}
	list.appendLivePacks(sequence)
	return list
}

func (l *List) appendLivePacks(sequence *liveSequence) {
	l.live, l.firstLiveOrdinal = sequence, l.CountPacks()
	l.groups = l.groups.appendGroups(sequence.groups...)
	l.unfilteredCount = min(l.groups.countUnfilteredPacks(sequence.order.hasDetachedPacks()), l.CountTrustedPacks())
	if l.firstLiveOrdinal > 0 {
		l.unfilteredCount = min(l.unfilteredCount, len(l.preferred))
	}
}

// IsFiltered reports whether the log holds a filter of the pack's IDs.
func IsFiltered(candidate *repostate.Pack) bool {
	_, isFound := storedpack.GetFilter(candidate.Summary, candidate.ObjectCount)
	return isFound
}

// GetMemorySize assumes that the filter tables have been built, for packs of a dozen objects.
func (l *List) GetMemorySize() int { return 200 * l.CountPacks() }

// PrependPack returns a list in which first precedes the packs of l. It has no preferred packs, although it searches those of l.
func (l *List) PrependPack(format object.Format, first *repostate.Pack) *List {
	list := *l
	list.Format, list.preferred = format, nil
	list.groups = groupList{}.appendGroups(new(numbering).newUnfilteredGroup([]*repostate.Pack{first})).appendGroups(l.groups...)
	list.firstLiveOrdinal, list.unfilteredCount = l.firstLiveOrdinal+1, l.unfilteredCount+1
	return &list
}

// CountPacks returns the number of ordinals.
func (l *List) CountPacks() int { return l.groups.countPacks() }

// GetPack returns the pack at ordinal.
func (l *List) GetPack(ordinal int) *repostate.Pack {
	group := l.groups.findByOrdinal(ordinal)
	return group.packs[ordinal-group.firstOrdinal]
}

// All yields each ordinal with its pack.
func (l *List) All() iter.Seq2[int, *repostate.Pack] {
	return func(yield func(int, *repostate.Pack) bool) {
		for _, group := range l.groups {
			for index, listed := range group.packs {
				if !yield(group.firstOrdinal+index, listed) {
					return
				}
			}
		}
	}
}

// HasSamePacks reports whether each location means the same entry in l and in other.
func (l *List) HasSamePacks(other *List) bool {
	return l == other || slices.EqualFunc(l.groups, other.groups, func(a, b packGroup) bool {
		return a.uploads == b.uploads && slices.Equal(a.packs, b.packs) && (a.uploads != nil || slices.Equal(a.starts, b.starts))
	})
}

// GetStart returns the first location of the pack at ordinal or, from CountPacks on, the number of locations.
func (l *List) GetStart(ordinal int) Location {
	if group := l.groups.findByOrdinal(ordinal); group != nil {
		return group.getStart(ordinal - group.firstOrdinal)
	}
	return l.groups.countLocations()
}

// SplitLocation returns the pack of a location, and the position in that pack.
func (l *List) SplitLocation(at Location) (ordinal int, position uint32) {
	group := l.groups.findByLocation(at)
	index := group.findIndex(at)
	return group.firstOrdinal + index, at - group.getStart(index)
}

// JoinLocation returns NoLocation unless isFound is set.
func (l *List) JoinLocation(ordinal int, position uint32, isFound bool) Location {
	if !isFound {
		return NoLocation
	}
	return l.GetStart(ordinal) + position
}

// GetLaterTableBytes returns the size of the lookup tables of all live packs but the first and the covered ones.
func (l *List) GetLaterTableBytes() int64 {
	coveredCount := l.GetStart(l.getCoveredEnd()) - l.GetStart(l.CountUncoveredPacks())
	return max(int64(l.groups.countLocations()-l.GetStart(max(l.firstLiveOrdinal, 1)))-int64(coveredCount), 0) * storedpack.LookupBytesPerObject
}

// RemoveFirstPack returns the members of locations that are not in the first pack.
func (l *List) RemoveFirstPack(locations *roaring.Bitmap) *roaring.Bitmap {
	later := locations.Clone()
	later.RemoveRange(0, uint64(l.GetStart(1)))
	return later
}

// VisitCandidates calls visit, until it returns false, with the ascending
// ordinals of the packs that may have an ID with the given key: those without
// a filter, and those whose filter matches. It omits those of IterateCovered.
func (l *List) VisitCandidates(key uint32, visit func(ordinal int, isFilterMatch bool) bool) {
	l.VisitCandidatesBelow(key, math.MaxInt, visit)
}

// VisitCandidatesBelow is VisitCandidates for the ordinals below endOrdinal.
func (l *List) VisitCandidatesBelow(key uint32, endOrdinal int, visit func(ordinal int, isFilterMatch bool) bool) {
	for index := range l.groups {
		if group := &l.groups[index]; group.firstOrdinal >= endOrdinal || !group.visitCandidates(key, endOrdinal, visit) {
			return
		}
	}
}

// VisitCandidatesAfterCovered is VisitCandidates for the ordinals after the covered packs.
func (l *List) VisitCandidatesAfterCovered(key uint32, visit func(ordinal int, isFilterMatch bool) bool) {
	for index := range l.groups {
		if group := &l.groups[index]; group.firstOrdinal >= l.getCoveredEnd() && !group.visitCandidates(key, math.MaxInt, visit) {
			return
		}
	}
}

// ListFilterMatches returns the ordinals of the trusted packs whose filter has key.
func (l *List) ListFilterMatches(key uint32) (ordinals []int) {
	for index := range l.groups {
		if group := &l.groups[index]; !group.isUnfiltered {
			group.visitCandidates(key, l.CountTrustedPacks(), func(ordinal int, _ bool) bool {
				ordinals = append(ordinals, ordinal)
				return true
			})
		}
	}
	return ordinals
}

// CountUnfilteredPacks returns the number of first packs that are trusted and have no filter. They are all preferred, or all live.
func (l *List) CountUnfilteredPacks() int { return l.unfilteredCount }

// CountOptimizedPacks returns the number of first packs that are trusted, optimized and have no filter.
func (l *List) CountOptimizedPacks() (count int) {
	for count < l.unfilteredCount && storedpack.IsOptimized(l.GetPack(count).Summary) {
		count++
	}
	return count
}

// JoinOptimizedKeys identifies the packs that CountOptimizedPacks counts, and their order.
func (l *List) JoinOptimizedKeys() string {
	var packKeys strings.Builder
	for ordinal := range l.CountOptimizedPacks() {
		packKeys.WriteString(l.GetPack(ordinal).Key)
	}
	return packKeys.String()
}

// CountTrustedPacks returns the number of first packs that are neither condemned nor unreadable.
func (l *List) CountTrustedPacks() int { return l.firstLiveOrdinal + l.live.trustedCount }

// CountReadablePacks returns the number of packs before those of UnreadableKeys.
func (l *List) CountReadablePacks() int { return l.firstLiveOrdinal + l.live.readableCount }

// IsCondemned reports whether a location is in a condemned pack.
func (l *List) IsCondemned(at Location) bool { return l.groups.findByLocation(at).isCondemned }
