package readahead

import (
	"cmp"
	"iter"
	"slices"

	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
	"github.com/veltrane/packlog/internal/repository/odb/packlist"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
)

// The limits trade bytes for round trips: see journal/cold-reads.md.
const (
	// MaxSmallPackBytes is the largest pack, besides the first, that is read whole.
	MaxSmallPackBytes = 256 << 10
	// maxMediumPackBytes replaces that limit in a quiet repository. On a
	// busy repository every instance would load each merged pack whole, seconds before its replacement.
	maxMediumPackBytes = blockcache.ChunkSize
	// uploadEndBytes is read of each end of a larger upload. Its commits and trees come first, and its thin bases last.
	uploadEndBytes = 64 << 10
	// busyUploadEndBytes replaces it with Round.ReadsUploadEnds.
	busyUploadEndBytes = 24 << 10
	// maxTrailerBytes is the largest trailer that is read whole. It covers 130,000 objects.
	maxTrailerBytes = 7 << 20
	// maxMergedTrailerBytes replaces that limit for a merged pack, of whose rows most requests use few.
	maxMergedTrailerBytes = 1 << 20
	// maxWindowBytes limits the aligned range that a miss is extended to.
	maxWindowBytes = blockcache.ChunkSize
	// maxSmallPackCount limits the small packs that one round reads ahead.
	maxSmallPackCount = 512
)

// Round is the input of PlanRound.
type Round struct {
	blockcache.Round
	// MissedPacks has the pack of each of Misses.
	MissedPacks []*storedpack.Pack
	// IsQuiet reports that few packs are live, and that they are rarely replaced.
	IsQuiet bool
	// IsCovered, unless nil, is packlist.List.IsCovered. A search needs no lookup table of such a pack.
	IsCovered func(ordinal int) bool
	// HasRoute, unless nil, is also true of a preferred copy of a covered pack.
	HasRoute func(ordinal int) bool
	// ReadsUploadEnds omits the middle of an upload, which holds its blobs, unless that is missed.
	ReadsUploadEnds bool
	// UnrelatedRoundCount is the number of earlier rounds that say nothing about the use of a segment.
	UnrelatedRoundCount int
	// CanRetainTables reports that the cache can hold the lookup tables of all packs but the first.
	CanRetainTables bool
	// OlderSmallPacks holds the files of IterateOlderSmallPacks that are worth loading.
	OlderSmallPacks []blockcache.Span
}

// PlanRound returns the spans to load together with the misses of round, the most useful first.
func PlanRound(round *Round) []blockcache.Span {
	var neighbors, sections, windows []blockcache.Span
	segmentRound := *round
	segmentRound.Index = max(round.Index-round.UnrelatedRoundCount, 0)
	for index, miss := range round.Misses {
		stored, round := round.MissedPacks[index], round
		if stored.IsOptimized() {
			round = &segmentRound
		}
		if round.ReadsUploadEnds && stored.Filter != nil {
			if miss.Overlaps(stored.GetTrailerSpan()) {
				sections = append(sections, listEndSpans(stored, busyUploadEndBytes)...)
			}
			continue
		}
		if miss.Overlaps(stored.GetLookupSpan()) { // The interpolation search may end in an adjacent block.
			neighbors = append(neighbors, miss.File.GetSpan(miss.Offset-blockcache.BlockSize, 3*blockcache.BlockSize))
		}
		if miss.Overlaps(stored.GetPackSpan()) && round.HasRoute != nil && round.HasRoute(stored.File.Tag) { // The other objects of its push follow an entry.
			neighbors = append(neighbors, miss.File.GetSpan(miss.Offset, miss.Length+blockcache.BlockSize))
		}
		if section := getEnclosingSpan(round, stored, miss); !slices.Contains(sections, section) {
			sections = append(sections, section)
			if file := stored.GetFileSpan(); file.Length <= maxMediumPackBytes && round.IsQuiet {
				sections = append(sections, file)
			} else if stored.Filter != nil && miss.Overlaps(stored.GetTrailerSpan()) {
				sections = append(sections, listEndSpans(stored, uploadEndBytes)...)
			}
		}
		if window := getWindowBytes(round.Round); !stored.IsMerged() { // In a merged pack the adjacent ranges belong to other branches.
			windows = append(windows, miss.File.GetSpan(miss.Offset/window*window, window))
		}
	}
	slices.SortStableFunc(sections, func(a, b blockcache.Span) int { return cmp.Compare(a.Length, b.Length) })
	return slices.Concat(neighbors, sections, round.OlderSmallPacks, windows)
}

func listEndSpans(stored *storedpack.Pack, length int64) []blockcache.Span {
	file := stored.GetFileSpan()
	return []blockcache.Span{file.Slice(0, length), file.Slice(max(file.Length-length, 0), length)}
}

// getWindowBytes returns the aligned range that each miss is extended to. It
// grows with every round trip that the request has already waited for.
func getWindowBytes(round blockcache.Round) int64 {
	window := int64(blockcache.BlockSize)
	for step := 2; step < 2*round.Index && window < maxWindowBytes && 2*window*int64(len(round.Misses)) <= round.Budget; step++ {
		window *= 2
	}
	return window
}

// getEnclosingSpan returns the part of a pack that is worth loading whole for a miss in it. It may be empty.
func getEnclosingSpan(round *Round, stored *storedpack.Pack, miss blockcache.Span) blockcache.Span {
	trailer, maxLength := stored.GetTrailerSpan(), int64(maxTrailerBytes)
	if stored.File.Tag > 0 {
		// The first lookups are speculative, and miss in every pack.
		maxLength = min(maxLength, MaxSmallPackBytes<<min(2*round.Index, 6))
	}
	if stored.IsMerged() {
		maxLength = min(maxLength, maxMergedTrailerBytes)
	}
	index := stored.GetGraphAndLookupSpan()
	switch {
	case stored.GetFileSpan().Length <= MaxSmallPackBytes:
		return stored.GetFileSpan()
	case !miss.Overlaps(trailer):
	case trailer.Length <= maxLength:
		return trailer
	case round.Index == 0:
	case miss.Overlaps(stored.GetLookupSpan()) && !round.CanRetainTables:
		// A lookup misses in all tables, and each would be evicted before its next use.
	case stored.IsMerged() && miss.Overlaps(index) && index.Length <= maxSectionBytes && (round.IsCovered == nil || !round.IsCovered(stored.File.Tag)):
		return index
	case miss.Overlaps(stored.GetLookupSpan()):
		return stored.GetLookupSpan()
	case miss.Overlaps(stored.GetGraphSpan()):
		return stored.GetGraphSpan()
	}
	return blockcache.Span{}
}

// GetSmallPackLimit returns the number of older small packs to load in the roundCount-th round that
// misses a small pack. It is 0 until the request has shown that it follows a history from upload to upload.
func GetSmallPackLimit(roundCount int) int {
	if roundCount < 3 {
		return 0
	}
	return min(maxSmallPackCount, 32<<min(2*(roundCount-3), 4))
}

// IterateOlderSmallPacks yields the ordinals of the small packs before the one at ordinal, the newest first.
func IterateOlderSmallPacks(packs *packlist.List, ordinal int) iter.Seq[int] {
	return func(yield func(int) bool) {
		for older := ordinal - 1; older >= 0 && !packs.IsIndexedUpload(older); older-- {
			if listed := packs.GetPack(older); !packlist.IsFiltered(listed) || listed.Size <= MaxSmallPackBytes && !yield(older) {
				return
			}
		}
	}
}
