package readahead

import (
	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// The limits trade bytes for round trips: see journal/snapshot.md.
const (
	// maxLayerIndexBytes covers the rows and lookup tables of 800,000 objects.
	maxLayerIndexBytes = 32 << 20
	// maxLayerTreeBytes covers the trees of a million files.
	maxLayerTreeBytes = 32 << 20
)

// LayerPack is an opened pack of a repostate.Layer.
type LayerPack struct {
	*storedpack.Pack
	repostate.LayerSections
}

// ListLayerSpans returns what to load on the first use of the snapshot. A push knows all the IDs that it needs, so
// the index lets it read them in one more round trip. Other requests find them one directory level at a time.
func ListLayerSpans(packs []LayerPack, expected Scope) []blockcache.Span {
	var tables, indexes, trees, contents []blockcache.Span
	for _, layer := range packs {
		entries := layer.GetPackSpan()
		tables, indexes = append(tables, layer.GetLookupSpan()), append(indexes, layer.GetTrailerSpan())
		trees, contents = append(trees, entries.Slice(layer.TreeOffset, entries.Length)), append(contents, entries.Slice(layer.BlobOffset, entries.Length))
	}
	if SumLengths(indexes) > maxLayerIndexBytes {
		indexes = tables
	}
	switch {
	case SumLengths(indexes) > maxLayerIndexBytes:
		return nil
	case SumLengths(contents) <= maxWholePrefixBytes:
		return append(indexes, contents...)
	case expected > ScopeTree && SumLengths(trees) <= maxLayerTreeBytes:
		return append(indexes, trees...)
	}
	return indexes
}

// ListPreferredSpans returns what to load of a preferred pack that is neither a layer nor the largest pack.
func ListPreferredSpans(stored *storedpack.Pack, expected Scope) []blockcache.Span {
	switch file := stored.GetFileSpan(); {
	case stored.Filter != nil && expected == ScopeTree: // The first lookup tells whether the push needs it.
		return nil
	case file.Length <= MaxSmallPackBytes:
		return []blockcache.Span{file}
	}
	return removeLargeSpans(MaxSmallPackBytes, stored.GetTrailerSpan())
}

// SumLengths returns the total length of spans.
func SumLengths(spans []blockcache.Span) (length int64) {
	for _, span := range spans {
		length += span.Length
	}
	return length
}
