package packlist

import (
	"cmp"
	"math"
	"slices"

	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

const (
	// oldSegmentRatio is the ratio of object counts within which a segment counts as one of the largest.
	oldSegmentRatio = 4
	// speculationRatio is the number of packs that a search reads together for each that it has searched in vain.
	speculationRatio = 3
)

// IsBusy returns Preference.IsBusy, which an index implies.
func (l *List) IsBusy() bool { return l.isBusy }

// IsQuiet reports whether the live packs are few and stable enough for speculative reads in any of them.
func (l *List) IsQuiet() bool {
	return !l.isBusy && !l.HasCoveredPacks() && len(l.Live) <= MaxQuietPackCount
}

// HasManyMergedPacks reports whether more than MaxQuietPackCount trusted packs are neither optimized nor filtered.
func (l *List) HasManyMergedPacks() bool { return l.live.order.hasManyMergedPacks() }

// PrefersRecentPacks reports whether the list has only live packs, of which the first probably lack a recent object:
// they are several segments, or many merged packs, or the repository is busy. Each would cost a read.
func (l *List) PrefersRecentPacks() bool {
	return l.firstLiveOrdinal == 0 && !l.live.isByAge && (l.isBusy || l.HasManyMergedPacks() || l.HasCoveredPacks() || l.CountOptimizedPacks() >= 2)
}

// recentPacks holds ordinals of the trusted packs without a filter.
type recentPacks struct {
	// newest is byAge without the largest segments.
	byAge, newest, searchOrder []int
}

// newRecentPacks orders unfiltered, of which the first segmentCount are segments.
func newRecentPacks(unfiltered []*repostate.Pack, segmentCount int) (recent recentPacks) {
	var largestCount uint32
	for _, segment := range unfiltered[:segmentCount] {
		largestCount = max(largestCount, segment.ObjectCount)
	}
	var largest []int
	isLargest := func(ordinal int) bool {
		return ordinal < segmentCount && unfiltered[ordinal].ObjectCount >= largestCount/oldSegmentRatio
	}
	slots := make([]uint64, len(unfiltered))
	for ordinal, listed := range unfiltered {
		if slots[ordinal], recent.byAge = listed.Slot, append(recent.byAge, ordinal); isLargest(ordinal) {
			largest = append(largest, ordinal)
		}
	}
	slices.SortFunc(recent.byAge, func(a, b int) int { return cmp.Or(cmp.Compare(slots[b], slots[a]), a-b) })
	recent.newest = slices.DeleteFunc(slices.Clone(recent.byAge), isLargest)
	if recent.searchOrder = recent.newest; len(unfiltered)-segmentCount > MaxQuietPackCount {
		recent.searchOrder = slices.Concat(recent.newest[:NewestPackCount], largest, recent.newest[NewestPackCount:])
	}
	return recent
}

// ListRecentPacks returns the ordinals of the trusted packs without a filter, except the largest segments, the
// newest first. Callers must not modify them. It is for a list with PrefersRecentPacks.
func (l *List) ListRecentPacks() []int { return l.live.getRecentPacks().newest }

// ListRecentSearchOrder is ListRecentPacks, except that among many merged packs the largest segments follow the first NewestPackCount.
func (l *List) ListRecentSearchOrder() []int { return l.live.getRecentPacks().searchOrder }

// ListPushHolders returns the ordinals of the uncovered packs without a filter that may have taken the objects of the push with sequence.
// It is for a list with PrefersRecentPacks.
func (l *List) ListPushHolders(sequence uint64) (ordinals []int) {
	var earlierSlot uint64
	for _, ordinal := range l.live.getRecentPacks().byAge {
		switch listed := l.GetPack(ordinal); {
		case listed.Slot < earlierSlot:
			return ordinals
		case listed.AddedAt < sequence: // So are all packs of earlier slots.
			earlierSlot = listed.Slot
		case listed.MayHoldPush(sequence) && !listed.IsPromoted:
			ordinals = append(ordinals, ordinal)
		}
	}
	return ordinals
}

// SearchesByAge reports whether the order of the list has its merged packs newest first.
func (l *List) SearchesByAge() bool { return l.live.isByAge }

// GetSpeculationLimit returns the number of packs without a filter that a search by age, after searchedCount of them,
// should read in one round. So the reads follow the age of the object, and the rounds its logarithm.
func (l *List) GetSpeculationLimit(searchedCount int) int {
	if l.HasWarmIndex() {
		return max(horizonPackCount, speculationRatio*(searchedCount-len(l.preferred)-len(l.live.order.trusted.segments)))
	}
	if !l.HasManyMergedPacks() {
		return math.MaxInt
	}
	return max(NewestPackCount, speculationRatio*searchedCount)
}

// ListNearestPacks returns up to MaxQuietPackCount packs without a filter, besides the
// one at origin, by their distance from that in the log. A larger pack spans more of the log.
// In a busy repository, a chain of recent commits rarely continues in a segment.
func (l *List) ListNearestPacks(origin int) (ordinals []int) {
	var distances []float64
	from := l.GetPack(origin)
	skipsSegments := l.isBusy && !storedpack.IsOptimized(from.Summary)
	for _, group := range l.groups {
		for index := 0; group.isUnfiltered && index < len(group.packs); index++ {
			to, ordinal := group.packs[index], group.firstOrdinal+index
			distance := math.Abs(float64(from.Slot)-float64(to.Slot)) / float64(from.Size+to.Size)
			isUnlikely := skipsSegments && storedpack.IsOptimized(to.Summary)
			if ordinal == origin || isUnlikely || len(ordinals) == MaxQuietPackCount && distance >= distances[len(distances)-1] {
				continue
			}
			rank, _ := slices.BinarySearchFunc(distances, distance, func(known, added float64) int { return cmp.Or(cmp.Compare(known, added), -1) })
			count := min(len(ordinals)+1, MaxQuietPackCount)
			ordinals, distances = slices.Insert(ordinals, rank, ordinal)[:count], slices.Insert(distances, rank, distance)[:count]
		}
	}
	return ordinals
}
