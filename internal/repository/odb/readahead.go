package odb

import (
	"cmp"
	"context"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
)

// The limits trade bytes for round trips: see journal/cold-reads.md.
const (
	// maxSmallPackBytes is the largest pack, besides the first, that is read whole.
	maxSmallPackBytes = 256 << 10
	// maxMediumPackBytes replaces that limit while at most maxQuietPackCount packs are live. On a
	// busy repository every instance would load each merged pack whole, seconds before its replacement.
	maxMediumPackBytes = blockcache.ChunkSize
	maxQuietPackCount  = 64
	// maxTrailerBytes is the largest trailer that is read whole. It covers 130,000 objects.
	maxTrailerBytes = 7 << 20
	// maxMergedTrailerBytes replaces that limit for a merged pack, of whose rows most requests use few.
	maxMergedTrailerBytes = 1 << 20
	// maxWindowBytes limits the aligned range that a miss is extended to.
	maxWindowBytes = blockcache.ChunkSize
	// maxSmallPackCount limits the small packs that one round reads ahead.
	maxSmallPackCount = 512
	// maxSeededBytes is the largest pack that Cache.Seed copies whole.
	maxSeededBytes = 64 << 20
)

// planReadAhead is the view's blockcache.ReadAheadFunc.
func (v *view) planReadAhead(ctx context.Context, round blockcache.Round) (spans []blockcache.Span) {
	var sections, windows []blockcache.Span
	window, newestSmallPack := getWindowBytes(round), -1
	for _, miss := range round.Misses {
		ordinal := miss.File.Tag
		stored := v.opened[ordinal].Load()
		if miss.Overlaps(stored.GetLookupSpan()) {
			if ordinal == 0 && v.scope.Load() == noScope {
				v.readAhead(ctx, scopeHistory, object.ID{})
			}
			// The interpolation search may end in an adjacent block.
			spans = append(spans, miss.File.GetSpan(miss.Offset-blockcache.BlockSize, 3*blockcache.BlockSize))
		}
		if section := v.getEnclosingSpan(stored, miss, round.Index); !slices.Contains(sections, section) {
			sections = append(sections, section)
			if file := stored.GetFileSpan(); file.Length <= maxMediumPackBytes && len(v.packs.ordered) <= maxQuietPackCount {
				sections = append(sections, file)
			}
		}
		if !stored.IsMerged() { // In a merged pack the adjacent ranges belong to other branches.
			windows = append(windows, miss.File.GetSpan(miss.Offset/window*window, window))
		}
		if stored.Filter != nil {
			newestSmallPack = max(newestSmallPack, ordinal)
		}
	}
	slices.SortStableFunc(sections, func(a, b blockcache.Span) int { return cmp.Compare(a.Length, b.Length) })
	return slices.Concat(spans, sections, v.listOlderSmallPacks(newestSmallPack), windows)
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
func (v *view) getEnclosingSpan(stored *storedpack.Pack, miss blockcache.Span, roundIndex int) blockcache.Span {
	trailer, maxLength := stored.GetTrailerSpan(), int64(maxTrailerBytes)
	if stored.File.Tag > 0 {
		// The first lookups are speculative, and miss in every pack.
		maxLength = min(maxLength, maxSmallPackBytes<<min(2*roundIndex, 6))
	}
	if stored.IsMerged() {
		maxLength = min(maxLength, maxMergedTrailerBytes)
	}
	index := stored.GetGraphAndLookupSpan()
	switch {
	case stored.GetFileSpan().Length <= maxSmallPackBytes:
		return stored.GetFileSpan()
	case !miss.Overlaps(trailer):
	case trailer.Length <= maxLength:
		return trailer
	case roundIndex == 0:
	case miss.Overlaps(stored.GetLookupSpan()) && !v.reader.CanRetain(v.packs.getLaterTableBytes()):
		// A lookup misses in all tables, and each would be evicted before its next use.
	case stored.IsMerged() && miss.Overlaps(index) && index.Length <= maxSectionBytes:
		return index
	case miss.Overlaps(stored.GetLookupSpan()):
		return stored.GetLookupSpan()
	case miss.Overlaps(stored.GetGraphSpan()):
		return stored.GetGraphSpan()
	}
	return blockcache.Span{}
}

// listOlderSmallPacks returns the small packs before the one at ordinal, once
// the request has shown that it follows a history from upload to upload.
func (v *view) listOlderSmallPacks(ordinal int) (spans []blockcache.Span) {
	if ordinal < 0 {
		return nil
	}
	roundCount := v.smallPackRoundCount.Add(1)
	if roundCount < 3 {
		return nil
	}
	limit := min(maxSmallPackCount, 32<<min(2*(roundCount-3), 4))
	for older, listed := range slices.Backward(v.packs.ordered[:ordinal]) {
		if len(spans) == limit || !isFilteredPack(listed) {
			break
		}
		if stored, err := v.openPack(older); err == nil && listed.Size <= maxSmallPackBytes && !stored.GetFileSpan().IsLoaded() {
			spans = append(spans, stored.GetFileSpan())
		}
	}
	return spans
}
