package odb

import (
	"context"

	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
	"github.com/veltrane/packlog/internal/repository/odb/packreader"
	"github.com/veltrane/packlog/internal/repository/odb/readahead"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// TipBlocks is the blocks of one pack that a push on top of the default branch reads first.
type TipBlocks struct {
	reader *blockcache.Reader
	file   *blockcache.File
	spans  []blockcache.Span
}

// OpenTipBlocks returns the blocks of those of packs that are worth a copy, up to readahead.MaxTipBytes. It does no I/O.
func (c *Cache) OpenTipBlocks(packs ...*repostate.Pack) (selected []*TipBlocks) {
	reader, remainingBytes := c.blocks.NewReader(nil), int64(readahead.MaxTipBytes)
	for _, listed := range packs {
		stored, err := packreader.OpenStoredPack(reader, listed)
		if err != nil {
			continue // The next read of the pack reports it.
		}
		spans := readahead.ListTipSpans(listed, stored)
		if byteCount := readahead.SumLengths(spans); byteCount > 0 && byteCount <= remainingBytes {
			selected, remainingBytes = append(selected, &TipBlocks{reader, stored.File, spans}), remainingBytes-byteCount
		}
	}
	return selected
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
