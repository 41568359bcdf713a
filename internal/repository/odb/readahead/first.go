// Package readahead decides what to load before a request asks for it. Its
// functions do no I/O and keep no state.
package readahead

import (
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
	"github.com/veltrane/packlog/internal/repository/odb/packlist"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
)

// The limits trade bytes for round trips: see journal/cold-reads.md and journal/recent-history.md.
const (
	// maxWholePackBytes is the largest first pack that is read whole.
	maxWholePackBytes = 2 * blockcache.ChunkSize
	// maxSectionBytes limits what is read of one section of a larger one.
	maxSectionBytes = 4 << 20
	// maxWholePrefixBytes is the largest prefix that is read whole. Any one blob outside a part costs a push a round trip.
	maxWholePrefixBytes = 16 << 20
	// maxLookupBytes replaces maxSectionBytes for the lookup table, whose absence costs a round trip per batch of lookups.
	maxLookupBytes = 8 << 20
	// newestForwardBytes is the part of the forward deltas that is read with their table.
	newestForwardBytes = 128 << 10
	// maxHeadUploadCount limits the packs that ListHeadUploads returns. A merge replaces as many.
	maxHeadUploadCount = 8
)

// Scope is the part of a repository that a request is expected to read. Each includes the ones before it.
type Scope = int32

// The scopes.
const (
	NoScope Scope = iota
	// ScopeUploads is nothing but the uploads that the caller loads itself.
	ScopeUploads
	// ScopeIndex is what locates the objects of the default branch's tree, without their entries.
	ScopeIndex
	ScopeTree
	ScopeCommit
	ScopeFormerTrees
	ScopeHistory
)

// ListHeadUploads returns the ordinals of the small pack that holds head and those just before it. They hold
// the newest trees of the default branch, which a request would otherwise discover one level at a time.
func ListHeadUploads(packs *packlist.List, head object.ID) (ordinals []int) {
	if !packs.IsQuiet() {
		return nil
	}
	headOrdinal := -1
	packs.VisitCandidates(storedpack.GetKey(&head), func(ordinal int, isFilterMatch bool) bool {
		if isFilterMatch {
			headOrdinal = ordinal
		}
		return !isFilterMatch
	})
	remainingBytes := int64(maxSectionBytes)
	for ordinal := headOrdinal; ordinal >= max(headOrdinal+1-maxHeadUploadCount, packs.CountUnfilteredPacks()); ordinal-- {
		if size := packs.GetPack(ordinal).Size; size <= min(remainingBytes, maxMediumPackBytes) {
			ordinals, remainingBytes = append(ordinals, ordinal), remainingBytes-size
		}
	}
	return ordinals
}

// ListFirstSpans returns what to load on the first use of the first pack.
func ListFirstSpans(stored *storedpack.Pack, expected Scope) []blockcache.Span {
	if file := stored.GetFileSpan(); file.Length <= maxWholePackBytes {
		return []blockcache.Span{file}
	}
	if stored.Graph == nil || stored.Graph.PrefixCount == 0 {
		return listIndexSpans(stored)
	}
	prefix := stored.GetPackSpan().Slice(0, stored.Graph.PrefixSize)
	if prefix.Length > maxWholePrefixBytes {
		prefix = prefix.Slice(prefix.Length-maxSectionBytes, maxSectionBytes) // The trees are at its end.
	}
	spans := []blockcache.Span{prefix, stored.GetRowsSpan(0, uint32(stored.Graph.PrefixCount)).Slice(0, maxSectionBytes)}
	if expected == ScopeIndex {
		spans = spans[1:]
	} else if expected >= ScopeCommit {
		spans = append(spans, removeLargeSpans(maxSectionBytes, stored.ListDefaultCommitSpans()...)...)
	}
	switch {
	case expected == ScopeHistory:
		return append(append(spans, stored.GetPrefixLookupSpan(), stored.GetNewestForwardSpan(newestForwardBytes)), listIndexSpans(stored)...)
	case stored.PrefersPrefix.Load():
		return append(spans, stored.GetPrefixLookupSpan())
	}
	return append(spans, removeLargeSpans(maxLookupBytes, stored.GetLookupSpan())...)
}

// ListRecentSpans returns the trailers of the first of packs, up to maxLookupBytes in all.
func ListRecentSpans(packs []*storedpack.Pack) (spans []blockcache.Span) {
	remainingBytes := int64(maxLookupBytes)
	for _, stored := range packs {
		if trailer := stored.GetTrailerSpan(); trailer.Length <= remainingBytes {
			spans, remainingBytes = append(spans, trailer), remainingBytes-trailer.Length
		}
	}
	return spans
}

// listIndexSpans returns the trailer or, if that is large, its most used parts.
func listIndexSpans(stored *storedpack.Pack) []blockcache.Span {
	if trailer := stored.GetTrailerSpan(); trailer.Length <= maxTrailerBytes {
		return []blockcache.Span{trailer}
	}
	return append(removeLargeSpans(maxLookupBytes, stored.GetLookupSpan()), removeLargeSpans(maxSectionBytes, stored.GetGraphSpan())...)
}

func removeLargeSpans(maxLength int64, spans ...blockcache.Span) []blockcache.Span {
	return slices.DeleteFunc(spans, func(span blockcache.Span) bool { return span.Length > maxLength })
}
