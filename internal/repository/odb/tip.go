package odb

import (
	"context"
	"slices"

	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
	"github.com/veltrane/packlog/internal/repository/odb/packreader"
	"github.com/veltrane/packlog/internal/repository/odb/readahead"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// TipBlocks is the blocks of one pack that a push on top of the default branch reads first.
type TipBlocks struct {
	reader *blockcache.Reader
	file   *blockcache.File
	spans  readahead.TipSpans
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
		if spans.Index != nil {
			selected = append(selected, &TipBlocks{reader, opened[index].File, spans})
		}
	}
	return selected
}

// GetPackKey returns the key of the pack.
func (t *TipBlocks) GetPackKey() string { return t.file.GetKey() }

// ReadExtents returns the blocks of the index and those of the entries, each in ascending order.
func (t *TipBlocks) ReadExtents(ctx context.Context) (index, entries []blockcache.Extent, err error) {
	access, spans := t.reader.NewAccess(ctx), slices.Concat(t.spans.Index, t.spans.Entries)
	if err := access.Require(spans...); err != nil {
		return nil, nil, err
	}
	var extents []blockcache.Extent
	for _, span := range spans {
		data, err := access.Read(span)
		if err != nil {
			return nil, nil, err
		}
		extents = append(extents, blockcache.Extent{Offset: span.Offset, Data: data})
	}
	return extents[:len(t.spans.Index)], extents[len(t.spans.Index):], nil
}

// GetLink returns the link of c to the store.
func (c *Cache) GetLink() *blockcache.Link { return c.blocks.GetLink() }

// CacheExtents adds copies of the blocks to the cache, as far as they pass the pack's checksums, and reports whether all do.
func (t *TipBlocks) CacheExtents(ctx context.Context, extents []blockcache.Extent) (isIntact bool) {
	return t.file.AddExtents(ctx, extents)
}
