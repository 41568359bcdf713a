package odb

import (
	"bytes"
	"context"
	"io"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/repository/odb/attachment"
	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
	"github.com/veltrane/packlog/internal/repository/odb/packlist"
	"github.com/veltrane/packlog/internal/repository/odb/packreader"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// OpenPack returns the git pack inside a stored pack, for mostly sequential
// reads. They fail with ErrPackMissing if the pack has been deleted.
func (s *View) OpenPack(ctx context.Context, listed *repostate.Pack) (*io.SectionReader, error) {
	stored, err := packreader.OpenStoredPack(s.current.Load().Blocks, listed)
	if err != nil {
		return nil, err
	}
	return blockcache.NewSectionReader(ctx, stored.GetPackSpan()), nil
}

// ReadEntries returns the entries of a pack in offset order, or ErrPackMissing.
func (s *View) ReadEntries(ctx context.Context, listed *repostate.Pack) ([]pack.Entry, error) {
	reader := s.cache.newReader(packlist.New(s.GetFormat(), []*repostate.Pack{listed}))
	if _, err := reader.OpenPack(0); err != nil {
		return nil, err
	}
	members := roaring.New()
	members.AddRange(0, uint64(listed.ObjectCount))
	entries := make([]pack.Entry, 0, listed.ObjectCount)
	bases := make([]uint32, 0, listed.ObjectCount)
	err := reader.VisitRows(ctx, members, func(_ packlist.Location, row *storedpack.Row) error {
		entries = append(entries, pack.Entry{ID: row.GetID(), Type: row.Type, Size: row.Size, Offset: row.Offset, Length: row.Length, IsPointer: row.IsPointer()})
		bases = append(bases, row.Base)
		return nil
	})
	if err != nil {
		return nil, err
	}
	for position, base := range bases {
		if base != storedpack.NoBase {
			entries[position].BaseOffset = entries[base].Offset
		}
	}
	return entries, nil
}

// IsOptimized reports whether a pack is the output of a delta search, with a commit graph and bitmaps. It does no I/O.
func IsOptimized(stored *repostate.Pack) bool { return storedpack.IsOptimized(stored.Summary) }

// IsSegment reports whether a pack is optimized, and was built within the size limit of a segment. It does no I/O.
func IsSegment(stored *repostate.Pack) bool { return storedpack.IsSegment(stored.Summary) }

// IsBlobSegment reports whether a pack has storedpack.RoleBlobs. It does no I/O.
func IsBlobSegment(stored *repostate.Pack) bool {
	return storedpack.GetRole(stored.Summary) == storedpack.RoleBlobs
}

// MatchesFilter reports whether the pack has a filter that holds the key of id. It does no I/O.
func MatchesFilter(stored *repostate.Pack, id object.ID) bool {
	filter, _ := storedpack.GetFilter(stored.Summary, stored.ObjectCount)
	for key := range slices.Chunk(filter, storedpack.KeySize) {
		if bytes.HasPrefix(id.Bytes(), key) {
			return true
		}
	}
	return false
}

// HasTreeInPrefix is storedpack.Summary.HasTreeInPrefix. It does no I/O.
func HasTreeInPrefix(stored *repostate.Pack, head object.ID) bool {
	if !storedpack.HasPrefixLookup(stored.Summary) {
		return false
	}
	summary, err := storedpack.ParseSummary(stored.Summary)
	return err == nil && summary.HasTreeInPrefix(head)
}

// SumUnoptimizedSizes returns the bytes of the repository's own live packs that no repack has optimized yet.
func SumUnoptimizedSizes(state *repostate.State) (size int64) {
	for _, stored := range state.Packs {
		if !IsOptimized(stored) && !state.IsInherited(stored) {
			size += attachment.GetContentSize(stored)
		}
	}
	return size
}
