package readahead

import (
	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// The limits are measured in journal/snapshot.md.
const (
	// maxTipIndexBytes is what one request transfers in about a round trip. It covers the lookup tables of 600,000 objects.
	maxTipIndexBytes = 5 << 20
	// maxTipBytes limits a hint that also holds entries.
	maxTipBytes = 2 * blockcache.ChunkSize
	// minLiveToTipRatio bounds the bytes that such a hint adds to an idle repository.
	minLiveToTipRatio = 10
)

// TreeCachePack is an opened pack that holds objects of the default branch's tree.
type TreeCachePack struct {
	Listed *repostate.Pack
	*storedpack.Pack
}

// splitSpans returns what a push reads of the pack. The trees and the smaller files are at the end of entries.
func (p TreeCachePack) splitSpans() (entries blockcache.Span, index []blockcache.Span) {
	switch {
	case p.Listed.IsLayer():
		return p.GetPackSpan(), []blockcache.Span{LayerPack{p.Pack, p.Listed.Sections}.getIndexSpan()}
	case p.Listed.Size <= MaxSmallPackBytes && !storedpack.IsOptimized(p.Listed.Summary): // A copy would add a PUT to each settling.
		return entries, []blockcache.Span{p.GetFileSpan()}
	case storedpack.HasPrefixLookup(p.Listed.Summary):
		p.PrefersPrefix.Store(true)
		spans := ListFirstSpans(p.Pack, ScopeTree)
		return spans[0], spans[1:]
	}
	return entries, nil
}

// TipSpans holds whole blocks of one pack, in ascending order.
type TipSpans struct{ Index, Entries []blockcache.Span }

// PlanTipSpans returns for each of packs the whole blocks that a cold instance should read beside the log: the
// indexes that fit, and then the ends of the entries. Earlier packs come first. liveBytes is the size of the repository.
func PlanTipSpans(packs []TreeCachePack, liveBytes int64) []TipSpans {
	planned, indexBytes := make([]TipSpans, len(packs)), int64(0)
	for ordinal, pack := range packs {
		_, index := pack.splitSpans()
		if aligned := pack.File.AlignSpans(index); index != nil && indexBytes+SumLengths(aligned) <= maxTipIndexBytes {
			planned[ordinal].Index, indexBytes = aligned, indexBytes+SumLengths(aligned)
		}
	}
	remainingBytes := min(maxTipBytes, liveBytes/minLiveToTipRatio) - indexBytes
	for ordinal, pack := range packs {
		switch entries, _ := pack.splitSpans(); {
		case planned[ordinal].Index == nil || entries.Length == 0:
		case remainingBytes >= min(entries.Length, SumLengths(planned[ordinal].Index)): // Less than the index would not hold the trees.
			entries = entries.Slice(max(entries.Length-remainingBytes, 0), remainingBytes)
			planned[ordinal].Entries, remainingBytes = entries.AlignBefore(planned[ordinal].Index[0].Offset), remainingBytes-entries.Length
		case !pack.Listed.IsLayer(): // One round reads a prefix with its index.
			planned[ordinal].Index = nil
		}
	}
	return planned
}
