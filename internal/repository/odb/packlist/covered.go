package packlist

import (
	"cmp"
	"iter"
	"slices"
	"sort"

	"github.com/veltrane/packlog/internal/repository/repostate"
)

// CoveredPacks is the trusted packs of a list that one routing run covers. No key selects them: a search reads the run.
type CoveredPacks struct{ group *packGroup }

// GetRun returns the run.
func (c CoveredPacks) GetRun() *repostate.RoutingRun { return c.group.run }

// SplitPosition returns the pack at a position of the run, and the position in that pack. It fails if the list lacks that pack, or does not trust it.
func (c CoveredPacks) SplitPosition(runPosition uint32) (ordinal int, position uint32, isFound bool) {
	packs := c.group.packs
	index := sort.Search(len(packs), func(index int) bool { return packs[index].Route.Offset > runPosition }) - 1
	if index < 0 {
		return 0, 0, false
	}
	position = runPosition - packs[index].Route.Offset
	return c.group.firstOrdinal + index, position, position < packs[index].ObjectCount
}

// GetOrdinals returns the range of the packs' ordinals.
func (c CoveredPacks) GetOrdinals() (first, end int) {
	return c.group.firstOrdinal, c.group.getEndOrdinal()
}

// IterateCovered yields the packs of each run, in search order: the newest run first.
func (l *List) IterateCovered() iter.Seq[CoveredPacks] {
	return func(yield func(CoveredPacks) bool) {
		for index := range l.groups {
			if l.groups[index].run != nil && !yield(CoveredPacks{&l.groups[index]}) {
				return
			}
		}
	}
}

// GetRuns returns the routing runs that the list may use.
func (l *List) GetRuns() repostate.RoutingRuns { return l.live.order.runs }

// HasCoveredPacks reports whether a search of the list may need a routing run.
func (l *List) HasCoveredPacks() bool { return l.live.uncoveredCount < l.live.coveredEnd }

// CountUncoveredPacks returns the number of first packs that are trusted, and that no run covers.
func (l *List) CountUncoveredPacks() int { return l.firstLiveOrdinal + l.live.uncoveredCount }

// IsCovered reports whether a run covers the pack at ordinal.
func (l *List) IsCovered(ordinal int) bool {
	return ordinal >= l.CountUncoveredPacks() && ordinal < l.getCoveredEnd()
}

// getCoveredEnd returns the ordinal after the last covered pack.
func (l *List) getCoveredEnd() int { return l.firstLiveOrdinal + l.live.coveredEnd }

// findCoveredOrdinal needs no map of all keys.
func (l *List) findCoveredOrdinal(searched *repostate.Pack) (ordinal int, isFound bool) {
	for covered := range l.IterateCovered() {
		if covered.GetRun().ID == searched.Route.RunID {
			ordinal, _, isFound = covered.SplitPosition(searched.Route.Offset)
			return ordinal, isFound && l.GetPack(ordinal).Key == searched.Key
		}
	}
	return 0, false
}

// newCoveredGroups returns a group for each run, the newest first.
func (o *Order) newCoveredGroups() (groups []packGroup) {
	compareOffsets := func(a, b *repostate.Pack) int { return cmp.Compare(a.Route.Offset, b.Route.Offset) }
	for index, packs := range slices.Backward(o.covered) {
		slices.SortStableFunc(packs, compareOffsets)
		groups = append(groups, packGroup{packs: packs, starts: o.numbering.computeStarts(packs), run: o.runs[index]})
	}
	return groups
}
