package blockcache

import (
	"context"
	"slices"
)

// Extent is consecutive whole blocks of a file.
type Extent struct {
	Offset int64
	Data   []byte
}

// AlignSpans returns the blocks of spans and of the checksum table, as ascending spans that do not touch.
func (f *File) AlignSpans(spans []Span) (aligned []Span) {
	var blocks []int64
	for _, span := range append([]Span{f.getTail()}, spans...) {
		for index, end := span.getBlockRange(); index < end; index++ {
			blocks = append(blocks, index)
		}
	}
	slices.Sort(blocks)
	for _, index := range slices.Compact(blocks) {
		block := f.GetSpan(0, f.size).Slice(index*BlockSize, BlockSize)
		if last := len(aligned) - 1; last >= 0 && aligned[last].GetEnd() == block.Offset {
			aligned[last].Length += block.Length
		} else {
			aligned = append(aligned, block)
		}
	}
	return aligned
}

// AlignBefore returns the blocks of s that precede the block at limitOffset, as at most one span.
func (s Span) AlignBefore(limitOffset int64) []Span {
	first, end := s.getBlockRange()
	if length := min(end*BlockSize, limitOffset) - first*BlockSize; length > 0 {
		return []Span{s.File.GetSpan(first*BlockSize, length)}
	}
	return nil
}

// AddExtents caches the blocks of extents, which ascend, without copying them. It stops at the
// first extent that is not whole blocks of f or fails its checksums, and reports whether there was none.
func (f *File) AddExtents(ctx context.Context, extents []Extent) (isIntact bool) {
	for _, extent := range slices.Backward(extents) { // The last blocks hold the checksums of the others.
		span := f.GetSpan(extent.Offset, int64(len(extent.Data)))
		if span.checkBounds() != nil || span.Offset%BlockSize != 0 || span.GetEnd()%BlockSize != 0 && span.GetEnd() != f.size {
			return false
		}
		for end := span.GetEnd(); end > span.Offset; {
			start := max((end-1)/ChunkSize*ChunkSize, span.Offset)
			data := extent.Data[start-span.Offset : end-span.Offset]
			target := f.getChunk(start / ChunkSize)
			if f.addBlocks(ctx, target, int(start%ChunkSize/BlockSize), data) != nil {
				return false
			}
			target.supersedeLoads()
			end = start
		}
	}
	return true
}

// supersedeLoads wakes the waiters of each load in flight whose blocks are all in memory.
func (c *chunk) supersedeLoads() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	absent := ^c.getLoadedMask()
	for index, pending := range c.loads {
		if pending == nil || absent&newBlockMask(pending.first, pending.end) != 0 {
			continue
		}
		c.loads[index] = nil
		if !slices.Contains(c.loads, pending) {
			close(pending.superseded)
		}
	}
}
