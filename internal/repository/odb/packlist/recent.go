package packlist

import (
	"cmp"
	"slices"
)

// oldSegmentRatio is the ratio of object counts within which a segment counts as one of the largest.
const oldSegmentRatio = 4

// IsSegmented reports whether the list starts with several segments, each of which a search for a new object would read.
func (l *List) IsSegmented() bool { return l.PreferredCount == 0 && l.CountOptimizedPacks() >= 2 }

// ListRecentPacks returns the ordinals of the trusted packs without a filter, except the largest segments, the newest first.
func (l *List) ListRecentPacks() (ordinals []int) {
	var largestCount uint32
	segmentCount := l.CountOptimizedPacks()
	for _, segment := range l.Ordered[:segmentCount] {
		largestCount = max(largestCount, segment.ObjectCount)
	}
	for ordinal, listed := range l.Ordered[:l.CountUnfilteredPacks()] {
		if ordinal >= segmentCount || listed.ObjectCount < largestCount/oldSegmentRatio {
			ordinals = append(ordinals, ordinal)
		}
	}
	slices.SortStableFunc(ordinals, func(a, b int) int { return cmp.Compare(l.Ordered[b].Slot, l.Ordered[a].Slot) })
	return ordinals
}

// CountTrustedPacks returns the number of first packs that are neither condemned nor unreadable.
func (l *List) CountTrustedPacks() int { return l.groups[len(l.groups)-4].end }

// CountReadablePacks returns the number of packs before those of UnreadableKeys.
func (l *List) CountReadablePacks() int { return l.groups[len(l.groups)-2].first }

// ListFilterMatches returns the ordinals of the trusted packs whose filter has key.
func (l *List) ListFilterMatches(key uint32) (ordinals []int) {
	l.VisitCandidates(key, func(ordinal int, isFilterMatch bool) bool {
		isTrusted := ordinal < l.CountTrustedPacks()
		if isFilterMatch && isTrusted {
			ordinals = append(ordinals, ordinal)
		}
		return isTrusted
	})
	return ordinals
}
