package readahead

import (
	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// The limits are measured in journal/tip-hint.md.
const (
	// MaxTipBytes is what two requests transfer in a fraction of a round trip. It covers the lookup tables of 600,000 objects.
	MaxTipBytes = 5 << 20
	// maxPrefixTipBytes replaces it for an optimized pack.
	maxPrefixTipBytes = 2 * blockcache.ChunkSize
	// minPackToTipRatio bounds the bytes that the copy of a prefix adds to an idle repository.
	minPackToTipRatio = 10
)

// ListTipSpans returns the whole blocks of a pack that a cold instance should read beside the log, or nil.
func ListTipSpans(listed *repostate.Pack, stored *storedpack.Pack) []blockcache.Span {
	switch {
	case listed.IsLayer() && (LayerPack{stored, listed.Sections}).getCurrentSpan().Length <= maxSmallLayerBytes:
		return nil // The next refreshes replace it.
	case listed.IsLayer():
		return stored.File.AlignSpans([]blockcache.Span{LayerPack{stored, listed.Sections}.getIndexSpan()})
	case listed.Size <= MaxSmallPackBytes && !storedpack.IsOptimized(listed.Summary): // A copy would add a PUT to each settling.
		return []blockcache.Span{stored.GetFileSpan()}
	case !storedpack.HasPrefixLookup(listed.Summary):
		return nil
	}
	stored.PrefersPrefix.Store(true)
	spans := ListFirstSpans(stored, ScopeTree)
	indexBytes := SumLengths(stored.File.AlignSpans(spans[1:]))
	entryBytes := min(maxPrefixTipBytes, listed.Size/minPackToTipRatio) - indexBytes
	if entryBytes < indexBytes { // That would not hold the trees.
		return nil
	}
	spans[0] = spans[0].Slice(max(spans[0].Length-entryBytes, 0), entryBytes) // The trees and the smaller files.
	return stored.File.AlignSpans(spans)
}
