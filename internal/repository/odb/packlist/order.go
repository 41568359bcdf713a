package packlist

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"weak"

	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

const (
	orderCacheSize = 64
	// MaxQuietPackCount is the number of packs up to which a request may read from all of them on speculation.
	MaxQuietPackCount = 64
	// NewestPackCount is the number of the newest merged packs that a search among more than MaxQuietPackCount reads
	// together. It covers the packs of every size class that await their next merge.
	NewestPackCount = 32
)

// Order holds the search orders of one state's live packs. It builds each on first use, and is otherwise immutable.
type Order struct {
	live []*repostate.Pack
	// The trusted packs are filtered, and segments and merged without a filter. merged includes the large pushes.
	trusted, condemned packClasses
	// covered has the trusted packs of each of runs. trusted lacks them.
	runs       repostate.RoutingRuns
	covered    [][]*repostate.Pack
	numbering  numbering
	runCache   FilterRunCache
	hasCohorts bool

	getCoveredGroups func() []packGroup
	// getBySize returns the order for a walk of history: the segments and the merged packs, each by descending size, and then the filtered packs.
	getBySize func() *liveSequence
	// getSegmentsFirst returns the order for objects that the preferred packs lack, which are old, or were pushed lately.
	getSegmentsFirst func() *liveSequence
	// getNewestFirst returns the order for recent objects beside several segments, each of which would cost a read.
	getNewestFirst func() *liveSequence
	// getSegments and getFiltered return the groups of those trusted packs.
	getSegments, getFiltered func() packGroup
	lastHorizon              atomic.Pointer[horizonSequence]
}

// packClasses holds packs in log order.
type packClasses struct{ segments, merged, filtered []*repostate.Pack }

func (c *packClasses) addPack(added *repostate.Pack) {
	switch {
	case IsFiltered(added):
		c.filtered = append(c.filtered, added)
	case storedpack.IsOptimized(added.Summary):
		c.segments = append(c.segments, added)
	default:
		c.merged = append(c.merged, added)
	}
}

// NewOrder returns the Order of live. runCache may be nil.
func NewOrder(live []*repostate.Pack, runs repostate.RoutingRuns, runCache FilterRunCache) *Order {
	return newOrder(live, runs, runCache, nil)
}

func newOrder(live []*repostate.Pack, runs repostate.RoutingRuns, runCache FilterRunCache, addedCounts map[string]uint32) *Order {
	o := &Order{live: live, runs: runs, covered: make([][]*repostate.Pack, len(runs)), runCache: runCache}
	o.numbering = newNumbering(live, o.classifyPacks(), addedCounts)
	o.getCoveredGroups = sync.OnceValue(o.newCoveredGroups)
	o.getSegments = sync.OnceValue(func() packGroup { return o.numbering.newUnfilteredGroup(sortBySize(o.trusted.segments)) })
	o.getFiltered = sync.OnceValue(func() packGroup { return newFilteredGroup(o.trusted.filtered, runCache) })
	o.getBySize = sync.OnceValue(func() *liveSequence {
		return o.newSequence(o.numbering.newUnfilteredGroup(sortBySize(o.trusted.segments, o.trusted.merged)), o.getFiltered())
	})
	o.getSegmentsFirst = sync.OnceValue(func() *liveSequence { return o.newSequenceByAge(o.listNewestMerged(), nil) })
	o.getNewestFirst = sync.OnceValue(func() *liveSequence {
		segments, merged := sortBySize(o.trusted.segments), o.listNewestMerged()
		if !o.hasManyMergedPacks() {
			return o.newSequence(o.getFiltered(), o.numbering.newUnfilteredGroup(slices.Concat(sortBySize(merged), segments)))
		}
		sequence := o.newSequence(o.getFiltered(), o.numbering.newUnfilteredGroup(slices.Concat(merged[:NewestPackCount], segments, merged[NewestPackCount:])))
		sequence.isByAge = true
		return sequence
	})
	return o
}

// classifyPacks returns the number of objects.
func (o *Order) classifyPacks() (objectCount int64) {
	runID, runIndex := uint64(0), -1
	for _, candidate := range o.live {
		if candidate.IsCohort() {
			o.hasCohorts = true
		} else {
			objectCount += int64(candidate.ObjectCount)
		}
		if candidate.Route.RunID != 0 && candidate.Route.RunID != runID {
			runID, runIndex = candidate.Route.RunID, o.runs.FindRun(candidate.Route.RunID)
		}
		switch {
		case candidate.Condemned:
			o.condemned.addPack(candidate)
		case candidate.Route.RunID != 0 && runIndex >= 0:
			o.covered[runIndex] = append(o.covered[runIndex], candidate)
		default:
			o.trusted.addPack(candidate)
		}
	}
	return objectCount
}

func (o *Order) hasDetachedPacks() bool {
	return o.hasCohorts || o.numbering.firstSlot > 0 || o.numbering.firstSegmentSlot > 0
}

func (o *Order) hasManyMergedPacks() bool { return len(o.trusted.merged) > MaxQuietPackCount }

// listNewestMerged returns the trusted merged packs, the last added first. An object is in one that was added after its push.
func (o *Order) listNewestMerged() []*repostate.Pack {
	newest := slices.Clone(o.trusted.merged)
	slices.Reverse(newest)
	return newest
}

// sortBySize returns a new slice of the packs of classes. First come those that hold a whole tree of the default
// branch, then the other optimized ones, and within each kind the largest. Under load a merged pack can outgrow them all.
func sortBySize(classes ...[]*repostate.Pack) []*repostate.Pack {
	packs := slices.Concat(classes...)
	type rankedPack struct {
		rank  uint64
		index int
	}
	ranked := make([]rankedPack, len(packs))
	for index, listed := range packs {
		kind := uint64(2)
		if storedpack.HasPrefixLookup(listed.Summary) {
			kind = 0
		} else if storedpack.IsOptimized(listed.Summary) {
			kind = 1
		}
		ranked[index] = rankedPack{kind<<32 | uint64(^listed.ObjectCount), index}
	}
	slices.SortFunc(ranked, func(a, b rankedPack) int { return cmp.Or(cmp.Compare(a.rank, b.rank), a.index-b.index) })
	sorted := make([]*repostate.Pack, len(packs))
	for index, member := range ranked {
		sorted[index] = packs[member.index]
	}
	return sorted
}

// liveSequence is the live packs in one search order, numbered from 0. The covered ones follow the uncovered ones,
// except those of Order.getFromHorizon. The condemned ones come last.
type liveSequence struct {
	// order stays in its OrderCache while a list uses the sequence.
	order                                                   *Order
	groups                                                  groupList
	uncoveredCount, coveredEnd, trustedCount, readableCount int
	// isByAge means that the merged packs are ordered newest first.
	isByAge          bool
	getOrdinalsByKey func() map[string]int
	// getRecentPacks is valid only in the result of getBySize.
	getRecentPacks func() recentPacks
}

func (o *Order) newSequence(trusted ...packGroup) *liveSequence {
	return o.newSplitSequence(trusted, nil)
}

// newSequenceByAge takes the merged packs that precede the covered ones and those that follow them, each newest first.
func (o *Order) newSequenceByAge(merged, unlikely []*repostate.Pack) *liveSequence {
	sequence := o.newSplitSequence([]packGroup{o.getSegments(), o.getFiltered(), o.numbering.newUnfilteredGroup(merged)}, unlikely)
	sequence.isByAge = true
	return sequence
}

// newSplitSequence puts the covered packs between trusted and unlikely, whose packs are trusted too and have no filter.
func (o *Order) newSplitSequence(trusted []packGroup, unlikely []*repostate.Pack) *liveSequence {
	s := &liveSequence{order: o, groups: groupList{}.appendGroups(trusted...)}
	s.uncoveredCount, s.groups = s.groups.countPacks(), s.groups.appendGroups(o.getCoveredGroups()...)
	s.coveredEnd, s.groups = s.groups.countPacks(), s.groups.appendGroups(o.numbering.newUnfilteredGroup(unlikely))
	s.trustedCount, s.readableCount = s.groups.countPacks(), len(o.live)
	for _, group := range []packGroup{o.numbering.newUnfilteredGroup(sortBySize(o.condemned.segments, o.condemned.merged)), newFilteredGroup(o.condemned.filtered, o.runCache)} {
		group.isCondemned = true
		s.groups = s.groups.appendGroups(group)
	}
	s.getOrdinalsByKey = sync.OnceValue(func() map[string]int {
		ordinalsByKey := make(map[string]int, s.readableCount)
		for _, group := range s.groups {
			for index, listed := range group.packs {
				ordinalsByKey[listed.Key] = group.firstOrdinal + index
			}
		}
		return ordinalsByKey
	})
	s.getRecentPacks = sync.OnceValue(func() recentPacks { return newRecentPacks(trusted[0].packs, len(o.trusted.segments)) })
	return s
}

// OrderCache shares an Order among the concurrent requests on a state with many packs. It keeps
// none in memory. The zero value is empty, and it is safe for concurrent use. See journal/mixed-workload.md.
type OrderCache struct {
	mutex  sync.Mutex
	orders [orderCacheSize]weak.Pointer[Order]
}

// GetOrder returns the Order of live, which must not change afterwards. runCache must be the same in every call.
func (c *OrderCache) GetOrder(live []*repostate.Pack, runs repostate.RoutingRuns, runCache FilterRunCache) *Order {
	if len(live) < minSharedPackCount {
		return NewOrder(live, runs, runCache)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	cached := &c.orders[live[len(live)-1].Slot%orderCacheSize]
	order := cached.Value()
	isSameArray := order != nil && len(order.live) == len(live) && &order.live[0] == &live[0]
	if order == nil || !isSameArray && !slices.Equal(order.live, live) || !slices.Equal(order.runs, runs) {
		order = NewOrder(live, runs, runCache)
		*cached = weak.Make(order)
	}
	return order
}
