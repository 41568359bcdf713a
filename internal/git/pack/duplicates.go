package pack

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
)

// hasDuplicateIDs may also report IDs that only share their first 8 bytes.
func hasDuplicateIDs(entries []Entry) bool {
	prefixes := make([]uint64, len(entries))
	for i := range entries {
		prefixes[i] = binary.BigEndian.Uint64(entries[i].ID.Bytes())
	}
	slices.Sort(prefixes)
	return len(slices.Compact(prefixes)) < len(entries)
}

// removeDuplicates rewrites the pack with one entry for each object. Git accepts
// duplicates, but a reader that picks an arbitrary copy can follow deltas in a
// cycle. The copy with the shortest delta chain is kept, so the copy that is
// kept of a delta's base is always shallower than the delta.
func (ix *indexer) removeDuplicates(ctx context.Context) error {
	order := make([]int, len(ix.entries))
	for i := range order {
		order[i] = i
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(ix.records[a].depth, ix.records[b].depth) })
	newOffsets := make(map[object.ID]int64, len(order))
	order = slices.DeleteFunc(order, func(index int) bool {
		_, isDuplicate := newOffsets[ix.entries[index].ID]
		newOffsets[ix.entries[index].ID] = 0
		return isDuplicate
	})
	oldSpool := ix.spool
	ix.spool = ix.newSpool(ctx)
	return errors.Join(ix.copyEntries(oldSpool, order, newOffsets), oldSpool.Close())
}

// copyEntries writes the entries with the indexes in order to the spool, as a pack.
func (ix *indexer) copyEntries(source *Spool, order []int, newOffsets map[object.ID]int64) error {
	writer, err := NewWriter(ix.spool, ix.Format, uint32(len(order)))
	if err != nil {
		return err
	}
	newEntries := make([]Entry, len(order))
	for i, index := range order {
		entry := ix.entries[index]
		if baseIndex, isDelta := FindEntry(ix.entries, entry.BaseOffset); isDelta {
			entry.BaseOffset = newOffsets[ix.entries[baseIndex].ID]
		}
		entry.Offset = writer.GetOffset()
		if err := writer.CopyEntry(source, &ix.entries[index], entry.BaseOffset); err != nil {
			return err
		}
		entry.Length = writer.GetOffset() - entry.Offset
		newEntries[i], newOffsets[entry.ID] = entry, entry.Offset
	}
	ix.entries = newEntries
	_, err = writer.WriteTrailer()
	return err
}
