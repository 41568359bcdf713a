package readahead

import (
	"math"
	"slices"

	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// The limits trade bytes for round trips: see journal/snapshot.md.
const (
	// MaxSmallLayerBytes is the size up to which every request reads the current objects of a layer.
	MaxSmallLayerBytes = 512 << 10
	// maxLayerIndexBytes covers the lookup tables of 2 million objects.
	maxLayerIndexBytes = 16 << 20
	// maxFormerObjectBytes covers about 500 updates of the default branch.
	maxFormerObjectBytes = 16 << 20
	// maxBusyFormerObjectBytes replaces it beside a warm index of uploads. The layers then change between two merges on one instance.
	maxBusyFormerObjectBytes = 1 << 20
	// maxLayerTreeBytes covers the trees of a million files.
	maxLayerTreeBytes = 96 << 20
)

// LayerPack is an opened pack of a repostate.Layer.
type LayerPack struct {
	*storedpack.Pack
	*repostate.LayerSections
}

// getCurrentSpan returns the entries of the layer's commit.
func (p LayerPack) getCurrentSpan() blockcache.Span {
	return p.GetPackSpan().Slice(p.BlobOffset, p.PackSize)
}

// getIndexSpan returns the lookup table, with the rows unless they are many.
func (p LayerPack) getIndexSpan() blockcache.Span {
	if trailer := p.GetTrailerSpan(); trailer.Length <= maxMergedTrailerBytes {
		return trailer
	}
	return p.GetLookupSpan()
}

// ListLayerSpans returns what to load on the first use of the tree cache. A push knows all the IDs that it needs, so
// the lookup tables let it read them in one round trip. Other requests find them one directory level at a time.
func ListLayerSpans(packs []LayerPack, expected Scope, hasWarmIndex bool) (spans []blockcache.Span) {
	var tables, trees, contents []blockcache.Span
	remainingBytes := int64(maxFormerObjectBytes)
	if hasWarmIndex {
		remainingBytes = maxBusyFormerObjectBytes
	}
	for _, layer := range packs {
		if expected == ScopeFormerTrees { // The newest of those objects come first.
			former := layer.GetPackSpan().Slice(0, min(layer.BlobOffset, remainingBytes))
			spans, remainingBytes = append(spans, former), remainingBytes-former.Length
		}
		if current := layer.getCurrentSpan(); current.Length <= MaxSmallLayerBytes {
			spans = append(spans, current, layer.GetTrailerSpan())
			if expected <= ScopeTree { // The base of a push is often a former value of the default branch.
				spans = append(spans, layer.GetPackSpan().Slice(0, MaxSmallLayerBytes))
			}
			continue
		}
		firstTree := layer.CountEntriesBefore(layer.TreeOffset)
		tables, contents = append(tables, layer.getIndexSpan()), append(contents, layer.GetFileSpan().Slice(layer.BlobOffset, math.MaxInt64))
		trees = append(trees, layer.GetPackSpan().Slice(layer.TreeOffset, layer.PackSize), layer.GetRowsSpan(firstTree, layer.ObjectCount-firstTree))
	}
	if SumLengths(tables) <= maxLayerIndexBytes {
		spans = append(spans, tables...)
	}
	switch {
	case expected == ScopeIndex:
	case expected == ScopeTree && !slices.ContainsFunc(tables, func(table blockcache.Span) bool { return !table.IsLoaded() }):
	case SumLengths(contents) <= maxWholePrefixBytes:
		return append(spans, contents...)
	case expected > ScopeTree && SumLengths(trees) <= maxLayerTreeBytes:
		return append(spans, trees...)
	}
	return spans
}

// ListPreferredSpans returns what to load of a preferred pack that is neither a layer nor the largest pack.
func ListPreferredSpans(stored *storedpack.Pack, expected Scope) []blockcache.Span {
	switch file := stored.GetFileSpan(); {
	case stored.Filter != nil && expected <= ScopeTree: // The first lookup tells whether the push needs it.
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
