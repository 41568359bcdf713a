package odb

import (
	"context"
	"io"
	"maps"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/veltrane/packlog/internal/process/parallel"
	"github.com/veltrane/packlog/internal/repository/odb/attachment"
	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
	"github.com/veltrane/packlog/internal/repository/odb/packlist"
	"github.com/veltrane/packlog/internal/repository/odb/packreader"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// maxConcurrentAttachmentChecks bounds the streams of CheckAttachedEntries, each of which reads up to 10 MiB ahead.
const maxConcurrentAttachmentChecks = 8

// OpenWithoutReadAhead returns a pack, and an Access that loads only the blocks that it is asked for. It does no I/O.
func (s *View) OpenWithoutReadAhead(ctx context.Context, listed *repostate.Pack) (*storedpack.Pack, *blockcache.Access, error) {
	reader := s.cache.blocks.NewReader(nil)
	stored, err := packreader.OpenStoredPack(reader, listed)
	return stored, reader.NewAccess(ctx), err
}

// OpenAttachedEntry returns the entry that pointer, an entry of the pack with ownerKey, locates. Its errors name that pack.
func (s *View) OpenAttachedEntry(ctx context.Context, ownerKey string, pointer *attachment.Pointer) io.Reader {
	file := pointer.OpenFile(s.cache.blocks.NewReader(nil), ownerKey)
	return blockcache.NewStreamReader(ctx, file.GetSpan(pointer.Offset, pointer.Length))
}

// ReadPointers returns the pointers of a pack by position.
func (s *View) ReadPointers(ctx context.Context, listed *repostate.Pack) (map[uint32]*attachment.Pointer, error) {
	if !attachment.IsOwner(listed) {
		return nil, nil //nolint:nilnil // A nil map is empty.
	}
	members := roaring.New()
	members.AddRange(0, uint64(listed.ObjectCount))
	return s.ReadSelectedPointers(ctx, listed, members)
}

// ReadSelectedPointers is ReadPointers for the entries at positions.
func (s *View) ReadSelectedPointers(ctx context.Context, listed *repostate.Pack, positions *roaring.Bitmap) (map[uint32]*attachment.Pointer, error) {
	return s.cache.newReader(packlist.New(s.GetFormat(), []*repostate.Pack{listed})).ReadPointers(ctx, positions)
}

// CheckAttachedEntries verifies the block checksums of the entries that the pointers of a pack locate.
func (s *View) CheckAttachedEntries(ctx context.Context, listed *repostate.Pack) error {
	pointers, err := s.ReadPointers(ctx, listed)
	if err != nil {
		return err
	}
	return parallel.ForEach(ctx, parallel.NewPool(maxConcurrentAttachmentChecks), slices.Sorted(maps.Keys(pointers)), func(ctx context.Context, position uint32) error {
		_, err := io.Copy(io.Discard, s.OpenAttachedEntry(ctx, listed.Key, pointers[position]))
		return err
	})
}
