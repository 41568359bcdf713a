package odb

import (
	"context"

	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
	"github.com/veltrane/packlog/internal/repository/odb/packreader"
	"github.com/veltrane/packlog/internal/repository/odb/readahead"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// TipBlocks is the blocks of an optimized pack that a push on top of the default branch, or a depth-1 clone, reads.
type TipBlocks struct {
	reader *blockcache.Reader
	file   *blockcache.File
	spans  []blockcache.Span
}

// OpenTipBlocks returns nil unless listed has a prefix with its own lookup table. It does no I/O.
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
	return &TipBlocks{reader, stored.File, stored.File.AlignSpans(readahead.ListFirstSpans(stored, readahead.ScopeCommit))}
}

// GetPackKey returns the key of the pack.
func (t *TipBlocks) GetPackKey() string { return t.file.GetKey() }

// GetSize returns the bytes of the blocks.
func (t *TipBlocks) GetSize() (size int64) {
	for _, span := range t.spans {
		size += span.Length
	}
	return size
}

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
