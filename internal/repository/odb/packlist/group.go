package packlist

import (
	"slices"
	"sort"

	"github.com/veltrane/packlog/internal/repository/odb/uploadindex"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// packGroup is consecutive packs of a list, among which a key selects candidates in one way. Lists share its slices.
type packGroup struct {
	packs []*repostate.Pack
	// starts has the first location of each pack and then the end, less offset. The sums may wrap around.
	starts       []Location
	offset       Location
	firstOrdinal int
	isCondemned  bool

	// A key selects every pack if isUnfiltered, the matches of filters or uploads if one is set, and otherwise none.
	isUnfiltered bool
	filters      *filterIndex
	uploads      *uploadindex.View
	// run is set if it covers the packs, which are then ordered by their Route.
	run *repostate.RoutingRun
}

func (n *numbering) newUnfilteredGroup(packs []*repostate.Pack) packGroup {
	return packGroup{packs: packs, starts: n.computeStarts(packs), isUnfiltered: true}
}

// newFilteredGroup accepts a nil runCache.
func newFilteredGroup(packs []*repostate.Pack, runCache FilterRunCache) packGroup {
	return packGroup{packs: packs, starts: new(numbering).computeStarts(packs), filters: newFilterIndex(packs, runCache)}
}

func newUploadGroup(uploads *uploadindex.View) packGroup {
	packs, starts := uploads.ListUploads()
	return packGroup{packs: packs, starts: starts, uploads: uploads}
}

func (g *packGroup) getStart(index int) Location { return g.starts[index] + g.offset }

func (g *packGroup) getEndOrdinal() int { return g.firstOrdinal + len(g.packs) }

// findIndex returns the index of the pack that holds a location of the group.
func (g *packGroup) findIndex(at Location) int {
	if at < g.getStart(1) {
		return 0
	}
	return sort.Search(len(g.packs), func(index int) bool { return g.getStart(index+1) > at })
}

// visitCandidates is List.VisitCandidatesBelow. It reports whether the search continues after the group.
func (g *packGroup) visitCandidates(key uint32, endOrdinal int, visit func(ordinal int, isFilterMatch bool) bool) bool {
	visitMatch := func(index int) bool { return g.firstOrdinal+index < endOrdinal && visit(g.firstOrdinal+index, true) }
	switch {
	case g.isUnfiltered:
		for ordinal := g.firstOrdinal; ordinal < g.getEndOrdinal(); ordinal++ {
			if ordinal >= endOrdinal || !visit(ordinal, false) {
				return false
			}
		}
	case g.filters != nil:
		return g.filters.visitMatches(key, visitMatch)
	case g.uploads != nil:
		matches := g.uploads.FindMatches(key)
		for _, index := range matches.Indexes[:matches.Count] {
			if !visitMatch(index) {
				return false
			}
		}
	}
	return true
}

// groupList is a few groups with consecutive ordinals from 0 on.
type groupList []packGroup

// appendGroups returns a new list. It numbers the packs of added after those of l, and omits empty groups.
func (l groupList) appendGroups(added ...packGroup) groupList {
	l = slices.Grow(slices.Clip(l), len(added))
	for _, group := range added {
		if len(group.packs) > 0 {
			group.firstOrdinal, group.offset = l.countPacks(), l.countLocations()-group.starts[0]
			l = append(l, group)
		}
	}
	return l
}

func (l groupList) countPacks() int {
	if len(l) == 0 {
		return 0
	}
	return l[len(l)-1].getEndOrdinal()
}

func (l groupList) countLocations() Location {
	if len(l) == 0 {
		return 0
	}
	last := &l[len(l)-1]
	return last.getStart(len(last.packs))
}

// countUnfilteredPacks returns the number of packs before the first group that selects by key and, if mayBeDetached, the first pack without locations.
func (l groupList) countUnfilteredPacks(mayBeDetached bool) int {
	for groupIndex := range l {
		group := &l[groupIndex]
		if !group.isUnfiltered {
			return group.firstOrdinal
		}
		for index := 0; mayBeDetached && index < len(group.packs); index++ {
			if group.starts[index+1]-group.starts[index] != group.packs[index].ObjectCount {
				return group.firstOrdinal + index
			}
		}
	}
	return l.countPacks()
}

// findByOrdinal returns nil from countPacks on.
func (l groupList) findByOrdinal(ordinal int) *packGroup {
	for index := range l {
		if ordinal < l[index].getEndOrdinal() {
			return &l[index]
		}
	}
	return nil
}

// findByLocation returns the last group from countLocations on.
func (l groupList) findByLocation(at Location) *packGroup {
	index := 0
	for index+1 < len(l) && at >= l[index+1].getStart(0) {
		index++
	}
	return &l[index]
}
