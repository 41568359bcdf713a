package repack

import (
	"context"
	"encoding/binary"
	"io"
	"slices"
	"sync/atomic"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// GetIDPrefix abbreviates id in a map whose collisions only cost bytes.
func GetIDPrefix(id object.ID) uint64 { return binary.BigEndian.Uint64(id.Bytes()) }

// FindSortKeys sets each zero member of sortKeys whose blob is in a tree of segment to the sort key of its path
// there. The versions of one file get the same key. indexes maps the GetIDPrefix of each blob to its index in sortKeys.
func FindSortKeys(ctx context.Context, objects *odb.View, segment *repostate.Pack, indexes map[uint64]int32, sortKeys []uint64, options Options) error {
	options.applyDefaults()
	staging := &stagingArea{spool: pack.NewSpool(options.SpoolDirectory)}
	defer staging.spool.Close()
	trees, err := staging.stageTrees(ctx, objects, segment)
	if err != nil {
		return wrapReadError(segment, err)
	}
	c, err := newCatalog(staging, []stagedPack{trees}, options)
	if err != nil {
		return err
	}
	links := make([]atomic.Uint64, len(sortKeys))
	paths, err := c.findPaths(ctx, c.listFamilies(), func(id object.ID, link uint64) {
		if index, isFound := indexes[GetIDPrefix(id)]; isFound && sortKeys[index] == 0 {
			storeMinimum(&links[index], link)
		}
	})
	for index := range links {
		if link := links[index].Load(); link != 0 {
			sortKeys[index] = paths.hashPath(link)
		}
	}
	return err
}

// stageTrees downloads the range of segment that holds its trees, which are adjacent.
func (s *stagingArea) stageTrees(ctx context.Context, objects *odb.View, segment *repostate.Pack) (stagedPack, error) {
	entries, err := objects.ReadEntries(ctx, segment)
	if entries = slices.DeleteFunc(entries, func(entry pack.Entry) bool { return entry.Type != object.TypeTree }); len(entries) == 0 {
		return stagedPack{}, err
	}
	first, last := entries[0], entries[len(entries)-1]
	reader, err := objects.OpenPack(ctx, segment)
	if err == nil {
		_, err = io.CopyBuffer(s.spool, io.NewSectionReader(reader, first.Offset, last.Offset+last.Length-first.Offset), make([]byte, smallPackSize))
	}
	return stagedPack{offset: -first.Offset, entries: entries}, err
}
