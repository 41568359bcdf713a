package odb

import (
	"context"

	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
	"github.com/veltrane/packlog/internal/repository/odb/packreader"
	"github.com/veltrane/packlog/internal/repository/odb/readahead"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// The limits are measured in journal/tip-hint.md.
const (
	// maxTipBytes is what two requests transfer in a fraction of a round trip.
	maxTipBytes = 2 * blockcache.ChunkSize
	// minPackToTipRatio bounds the bytes that a copy of the blocks adds to an idle repository.
	minPackToTipRatio = 10
)

// TipBlocks is the blocks of an optimized pack that a push on top of the default branch most likely
// reads: the index of the prefix, and its end, which holds the trees and the smaller files.
type TipBlocks struct {
	reader *blockcache.Reader
	file   *blockcache.File
	spans  []blockcache.Span
}

// OpenTipBlocks returns nil unless listed has a prefix with its own lookup table, and is large enough. It does no I/O.
func (c *Cache) OpenTipBlocks(listed *repostate.Pack) *TipBlocks {
	if !storedpack.HasPrefixLookup(listed.Summary) {
		return nil
	}
	reader := c.blocks.NewReader(nil)
	stored, err := packreader.OpenStoredPack(reader, listed)
	if err != nil {
		return nil // The next read of the pack reports it.
	}
	stored.PrefersPrefix.Store(true)
	spans := readahead.ListFirstSpans(stored, readahead.ScopeTree)
	indexBytes := readahead.SumLengths(stored.File.AlignSpans(spans[1:]))
	entryBytes := min(maxTipBytes, listed.Size/minPackToTipRatio) - indexBytes
	if entryBytes < indexBytes { // That would not hold the trees.
		return nil
	}
	spans[0] = spans[0].Slice(max(spans[0].Length-entryBytes, 0), entryBytes)
	return &TipBlocks{reader, stored.File, stored.File.AlignSpans(spans)}
}

// GetPackKey returns the key of the pack.
func (t *TipBlocks) GetPackKey() string { return t.file.GetKey() }

// ReadExtents returns the blocks in ascending order.
func (t *TipBlocks) ReadExtents(ctx context.Context) ([]blockcache.Extent, error) {
	access := t.reader.NewAccess(ctx)
	if err := access.Require(t.spans...); err != nil {
		return nil, err
	}
	extents := make([]blockcache.Extent, len(t.spans))
	for index, span := range t.spans {
		data, err := access.Read(span)
		if err != nil {
			return nil, err
		}
		extents[index] = blockcache.Extent{Offset: span.Offset, Data: data}
	}
	return extents, nil
}

// CacheExtents adds copies of the blocks to the cache, as far as they pass the pack's checksums.
func (t *TipBlocks) CacheExtents(ctx context.Context, extents []blockcache.Extent) {
	t.file.AddExtents(ctx, extents)
}
