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

// OpenTipBlocks returns the blocks of packs that readahead.PlanTipSpans selects. It does no I/O.
func (c *Cache) OpenTipBlocks(packs []*repostate.Pack, liveBytes int64) (selected []*TipBlocks) {
	reader := c.blocks.NewReader(nil)
	var opened []readahead.TreeCachePack
	for _, listed := range packs {
		if stored, err := packreader.OpenStoredPack(reader, listed); err == nil { // The next read of the pack reports an error.
			opened = append(opened, readahead.TreeCachePack{Listed: listed, Pack: stored})
		}
	}
	for index, spans := range readahead.PlanTipSpans(opened, liveBytes) {
		if spans != nil {
			selected = append(selected, &TipBlocks{reader, opened[index].File, spans})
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
