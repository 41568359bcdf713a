package packlist

import (
	"encoding/binary"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
	"github.com/veltrane/packlog/internal/repository/odb/uploadindex"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// Preference selects what a list searches before the live packs, and how it searches those. The zero value is nothing.
type Preference struct {
	// Packs are searched first, in this order. One need not be live, but uncondemned live packs must hold all its objects.
	Packs []*repostate.Pack
	// Uploads, unless nil, is searched next. It must be a view for the state of the live packs.
	Uploads *uploadindex.View
	// IsBusy means that merges replace the live packs within seconds, and that few requests need a segment. Uploads implies it.
	IsBusy bool
}

// NewPreferring returns a list that searches preference before the live packs of order.
func NewPreferring(format object.Format, preference Preference, order *Order) *List {
	list := &List{Format: format, Live: order.live, uploads: preference.Uploads, isBusy: preference.IsBusy || preference.Uploads != nil}
	isPreferred := make(map[string]bool, len(preference.Packs))
	for _, candidate := range preference.Packs {
		if !isPreferred[candidate.Key] {
			list.preferred, isPreferred[candidate.Key] = append(list.preferred, candidate), true
		}
	}
	groups := groupByFilter(list.preferred)
	if list.uploads != nil {
		groups = append(groups, newUploadGroup(list.uploads))
	}
	list.groups = list.groups.appendGroups(groups...)
	otherSegments := slices.DeleteFunc(slices.Clone(order.trusted.segments), func(segment *repostate.Pack) bool { return isPreferred[segment.Key] })
	switch {
	case list.HasWarmIndex():
		list.appendLivePacks(order.getFromHorizon(list.uploads.GetHorizon()))
	case list.HasLayers() && len(otherSegments) >= 2:
		list.appendLivePacks(order.getNewestFirst())
	case list.CountPacks() > 0 && order.hasManyMergedPacks():
		list.appendLivePacks(order.getSegmentsFirst())
	default:
		list.appendLivePacks(order.getBySize())
	}
	return list
}

// groupByFilter keeps the order of packs.
func groupByFilter(packs []*repostate.Pack) (groups []packGroup) {
	for len(packs) > 0 {
		count, isFiltered := 1, IsFiltered(packs[0])
		for count < len(packs) && IsFiltered(packs[count]) == isFiltered {
			count++
		}
		if isFiltered {
			groups = append(groups, newFilteredGroup(packs[:count], nil))
		} else {
			groups = append(groups, new(numbering).newUnfilteredGroup(packs[:count]))
		}
		packs = packs[count:]
	}
	return groups
}

// ListPreferred returns the preferred packs, which callers must not modify. Their indexes are their ordinals.
func (l *List) ListPreferred() []*repostate.Pack { return l.preferred }

// GetFirstLiveOrdinal returns the number of preferred packs and indexed uploads.
func (l *List) GetFirstLiveOrdinal() int { return l.firstLiveOrdinal }

// IsIndexedUpload reports whether the pack at ordinal is one of Preference.Uploads.
func (l *List) IsIndexedUpload(ordinal int) bool {
	return l.uploads != nil && ordinal < l.firstLiveOrdinal && l.groups.findByOrdinal(ordinal).uploads != nil
}

// HasIndex reports whether the list searches Preference.Uploads.
func (l *List) HasIndex() bool { return l.uploads != nil }

// HasWarmIndex is uploadindex.View.IsWarm for the list's index.
func (l *List) HasWarmIndex() bool { return l.uploads != nil && l.uploads.IsWarm() }

// CountInterchangeablePacks returns the number of first packs in which a copy of an object is worth a search of the memory.
// Beside a warm index that excludes the merged packs, whose entries are rarely in memory if their tables are.
func (l *List) CountInterchangeablePacks() int {
	if l.HasWarmIndex() {
		return l.firstLiveOrdinal + len(l.live.order.trusted.segments)
	}
	return l.CountTrustedPacks()
}

// HasLayers reports whether the snapshot of the default branch is among the preferred packs.
func (l *List) HasLayers() bool { return slices.ContainsFunc(l.preferred, (*repostate.Pack).IsLayer) }

// FindMainPack returns the ordinal of the pack that holds most of the history: a preferred
// optimized one, or else the first live one. It may be CountPacks.
func (l *List) FindMainPack() int {
	for ordinal, listed := range l.preferred {
		if storedpack.IsOptimized(listed.Summary) {
			return ordinal
		}
	}
	return l.firstLiveOrdinal
}

// FindOrdinal returns the lowest ordinal of the pack with the key of searched.
func (l *List) FindOrdinal(searched *repostate.Pack) (ordinal int, isFound bool) {
	if ordinal = slices.IndexFunc(l.preferred, func(listed *repostate.Pack) bool { return listed.Key == searched.Key }); ordinal >= 0 {
		return ordinal, true
	}
	if filter, _ := storedpack.GetFilter(searched.Summary, searched.ObjectCount); l.uploads != nil {
		for key := range slices.Chunk(filter, storedpack.KeySize) {
			l.VisitCandidatesBelow(binary.BigEndian.Uint32(key), l.firstLiveOrdinal, func(candidate int, _ bool) bool {
				ordinal, isFound = candidate, l.GetPack(candidate).Key == searched.Key
				return !isFound
			})
			if isFound {
				return ordinal, true
			}
		}
	}
	if ordinal, isFound = l.findCoveredOrdinal(searched); isFound {
		return ordinal, true
	}
	ordinal, isFound = l.live.getOrdinalsByKey()[searched.Key]
	return l.firstLiveOrdinal + ordinal, isFound
}

// DetachIndex returns a list that does not keep the index in memory, and searches none of its uploads. Each location
// keeps its meaning, except in the uploads that are not at one of the ascending keptOrdinals. Ordinals may change.
func (l *List) DetachIndex(keptOrdinals []int) *List {
	list := *l
	list.uploads, list.groups = nil, nil
	for _, group := range l.groups {
		if group.uploads != nil {
			kept := packGroup{}
			for _, ordinal := range keptOrdinals {
				if l.IsIndexedUpload(ordinal) {
					kept.packs, kept.starts = append(kept.packs, l.GetPack(ordinal)), append(kept.starts, l.GetStart(ordinal))
				}
			}
			kept.starts = append(kept.starts, l.GetStart(group.getEndOrdinal()))
			list.firstLiveOrdinal -= len(group.packs) - len(kept.packs)
			group = kept
		}
		if group.firstOrdinal = list.CountPacks(); len(group.packs) > 0 {
			list.groups = append(list.groups, group)
		}
	}
	return &list
}
