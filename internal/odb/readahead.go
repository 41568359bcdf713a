package odb

import (
	"context"
	"slices"

	"github.com/veltrane/packlog/internal/odb/blockcache"
	"github.com/veltrane/packlog/internal/odb/storedpack"
)

// The limits trade bytes for round trips: see journal/cold-reads.md.
const (
	// maxWholePackBytes is the largest first pack that is read whole.
	maxWholePackBytes = 2 * blockcache.ChunkSize
	// maxSmallPackBytes is the largest other pack that is read whole.
	maxSmallPackBytes = 256 << 10
	// maxTrailerBytes is the largest trailer that is read whole. It covers 130,000 objects.
	maxTrailerBytes = 7 << 20
	// maxSectionBytes limits what is read ahead of one section of a larger pack.
	maxSectionBytes = 4 << 20
	// maxWindowBytes and maxRoundBytes limit the read-ahead of one miss, and of all misses of a round.
	maxWindowBytes = blockcache.ChunkSize
	maxRoundBytes  = 16 << 20
	// maxSmallPackCount limits the small packs that one round reads ahead.
	maxSmallPackCount = 512
	// maxSeededBytes is the largest pack that Cache.Seed copies whole.
	maxSeededBytes = 64 << 20
)

// ReadAhead starts to load what most requests need, and returns at once: the
// index of the first pack, and the default branch's tree at its start.
func (s *Snapshot) ReadAhead(ctx context.Context) {
	v := s.current.Load()
	if len(v.packs.ordered) == 0 {
		return
	}
	if stored, err := v.openPack(0); err == nil && !stored.GetLookupSpan().Slice(0, maxSectionBytes).IsLoaded() {
		blockcache.StartLoads(ctx, listFirstSpans(stored)...)
	}
}

// listFirstSpans returns what to load on the first use of the first pack.
func listFirstSpans(stored *storedpack.Pack) []blockcache.Span {
	if file := stored.GetFileSpan(); file.Length <= maxWholePackBytes {
		return []blockcache.Span{file}
	}
	return append(listIndexSpans(stored), getPrefixSpan(stored))
}

// listIndexSpans returns the trailer or, if that is large, its most used parts.
func listIndexSpans(stored *storedpack.Pack) []blockcache.Span {
	if trailer := stored.GetTrailerSpan(); trailer.Length <= maxTrailerBytes {
		return []blockcache.Span{trailer}
	}
	var spans []blockcache.Span
	for _, span := range []blockcache.Span{stored.GetLookupSpan(), stored.GetGraphSpan()} {
		if span.Length <= maxSectionBytes {
			spans = append(spans, span)
		}
	}
	if stored.Graph != nil {
		spans = append(spans, stored.GetRowsSpan(0, uint32(stored.Graph.PrefixCount)).Slice(0, maxSectionBytes))
	}
	return spans
}

// getPrefixSpan returns the prefix or, if that is large, its end, where the trees are.
func getPrefixSpan(stored *storedpack.Pack) blockcache.Span {
	if stored.Graph == nil {
		return stored.GetPackSpan().Slice(0, 0)
	}
	prefix := stored.GetPackSpan().Slice(0, stored.Graph.PrefixSize)
	return prefix.Slice(max(prefix.Length-maxSectionBytes, 0), maxSectionBytes)
}

// planReadAhead is the view's blockcache.ReadAheadFunc.
func (v *view) planReadAhead(misses []blockcache.Span, roundCount int) (spans []blockcache.Span) {
	window := getWindowBytes(len(misses), roundCount)
	isPlanned := map[int]bool{}
	newestSmallPack := -1
	for _, miss := range misses {
		ordinal := miss.File.Tag
		stored := v.opened[ordinal].Load()
		spans = append(spans, miss.File.GetSpan(miss.Offset/window*window, window))
		if miss.Overlaps(stored.GetLookupSpan()) {
			// The interpolation search may end in an adjacent block.
			spans = append(spans, miss.File.GetSpan(miss.Offset-blockcache.BlockSize, 3*blockcache.BlockSize))
		}
		if !isPlanned[ordinal] {
			isPlanned[ordinal] = true
			spans = append(spans, listPackSpans(stored, ordinal, miss)...)
		}
		if stored.Filter != nil {
			newestSmallPack = max(newestSmallPack, ordinal)
		}
	}
	return append(spans, v.listOlderSmallPacks(newestSmallPack)...)
}

// getWindowBytes returns the aligned range that each miss is extended to. It
// grows with every round trip that the request has already waited for.
func getWindowBytes(missCount, roundCount int) int64 {
	window := int64(blockcache.BlockSize)
	for step := 2; step < 2*roundCount && window < maxWindowBytes && 2*window*int64(missCount) <= maxRoundBytes; step++ {
		window *= 2
	}
	return window
}

// listPackSpans returns what to load of a pack together with miss.
func listPackSpans(stored *storedpack.Pack, ordinal int, miss blockcache.Span) []blockcache.Span {
	switch {
	case stored.GetFileSpan().Length <= maxSmallPackBytes:
		return []blockcache.Span{stored.GetFileSpan()}
	case !miss.Overlaps(stored.GetLookupSpan()):
		return nil
	case ordinal == 0:
		return listFirstSpans(stored)
	}
	return listIndexSpans(stored)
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
	limit, byteCount := min(maxSmallPackCount, 32<<min(2*(roundCount-3), 4)), int64(0)
	for older, listed := range slices.Backward(v.packs.ordered[:ordinal]) {
		if len(spans) == limit || byteCount > maxRoundBytes || !isFilteredPack(listed) {
			break
		}
		if stored, err := v.openPack(older); err == nil && listed.Size <= maxSmallPackBytes && !stored.GetFileSpan().IsLoaded() {
			spans, byteCount = append(spans, stored.GetFileSpan()), byteCount+listed.Size
		}
	}
	return spans
}
