package repack

import (
	"context"
	"io"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/process/parallel"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

const (
	// subsetIndexConcurrency is the number of pack indexes that stageSubsets reads at once.
	subsetIndexConcurrency = 16
	// maxRangeBytes bounds a range of several entries, and rangePrefetchBytes the ranges that are loaded ahead of the copy.
	maxRangeBytes      = 4 << 20
	rangePrefetchBytes = 32 << 20
)

// stageSubsets is stagePacks for the entries of keptIDs and their delta bases. It reads no other entry.
func (s *stagingArea) stageSubsets(ctx context.Context, objects *odb.View, packs []*repostate.Pack, keptIDs []object.ID) ([]stagedPack, error) {
	isKept := make(map[object.ID]bool, len(keptIDs))
	for _, id := range keptIDs {
		isKept[id] = true
	}
	inputs, err := parallel.Map(ctx, parallel.NewPool(subsetIndexConcurrency), packs, func(ctx context.Context, stored *repostate.Pack) (stagedPack, error) {
		rows, err := objects.ReadEntries(ctx, stored)
		return stagedPack{key: stored.Key, rows: rows, entries: selectEntries(rows, isKept), wasSearched: odb.IsOptimized(stored)}, wrapReadError(stored, err)
	})
	if err == nil {
		_, err = s.appendBytes(pack.AppendHeader(nil, 0)) // No entry has the offset 0.
	}
	if err != nil {
		return nil, err
	}
	var ranges []blockcache.Span
	for index, listed := range packs {
		stored, _, err := objects.OpenWithoutReadAhead(ctx, listed)
		if err != nil {
			return nil, wrapReadError(listed, err)
		}
		ranges = appendRanges(ranges, stored.File, inputs[index].entries)
	}
	offset := s.spool.Size()
	for _, input := range inputs {
		offset = relocateEntries(input.entries, offset)
	}
	return inputs, s.stageRanges(ctx, ranges)
}

// selectEntries returns the kept ones of rows, and their delta bases, in their order.
func selectEntries(rows []pack.Entry, isKept map[object.ID]bool) (selected []pack.Entry) {
	isSelected := make([]bool, len(rows))
	for position := range rows {
		for index, isFound := position, isKept[rows[position].ID]; isFound && !isSelected[index]; {
			isSelected[index] = true
			index, isFound = pack.FindEntry(rows, rows[index].BaseOffset)
		}
	}
	for position := range rows {
		if isSelected[position] {
			selected = append(selected, rows[position])
		}
	}
	return selected
}

// appendRanges appends the spans of file that entries fill.
func appendRanges(ranges []blockcache.Span, file *blockcache.File, entries []pack.Entry) []blockcache.Span {
	for _, entry := range entries {
		if last := len(ranges) - 1; last >= 0 && ranges[last].File == file && ranges[last].GetEnd() == entry.Offset && ranges[last].Length+entry.Length <= maxRangeBytes {
			ranges[last].Length += entry.Length
		} else {
			ranges = append(ranges, file.GetSpan(entry.Offset, entry.Length))
		}
	}
	return ranges
}

// relocateEntries gives entries the offsets that they have if they are stored from start without gaps, and returns their end.
func relocateEntries(entries []pack.Entry, start int64) (end int64) {
	newOffsets := make(map[int64]int64, len(entries))
	for index := range entries {
		newOffsets[entries[index].Offset], entries[index].Offset = start, start
		start += entries[index].Length
	}
	for index := range entries {
		entries[index].BaseOffset = newOffsets[entries[index].BaseOffset]
	}
	return start
}

// stageRanges appends ranges in their order. It must be the only user of the staging area.
func (s *stagingArea) stageRanges(ctx context.Context, ranges []blockcache.Span) error {
	buffer, prefetchedCount, prefetchedBytes := make([]byte, smallPackSize), 0, int64(0)
	for _, span := range ranges {
		var prefetched []blockcache.Span
		for isLow := prefetchedBytes <= rangePrefetchBytes/2; isLow && prefetchedCount < len(ranges) && prefetchedBytes < rangePrefetchBytes; prefetchedCount++ {
			next := ranges[prefetchedCount]
			prefetched, prefetchedBytes = append(prefetched, next.Slice(0, min(next.Length, maxRangeBytes))), prefetchedBytes+estimateLoadedBytes(next)
		}
		blockcache.StartLoads(ctx, prefetched...)
		if _, err := io.CopyBuffer(s.spool, blockcache.NewStreamReader(ctx, span), buffer); err != nil {
			return err
		}
		prefetchedBytes -= estimateLoadedBytes(span)
	}
	return nil
}

// estimateLoadedBytes returns the bytes that stageRanges prefetches for span.
func estimateLoadedBytes(span blockcache.Span) int64 {
	return min(span.Length, maxRangeBytes) + blockcache.BlockSize
}
