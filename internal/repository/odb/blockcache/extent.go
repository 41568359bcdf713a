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

// AddExtents caches the blocks of extents, which ascend, without copying them. It stops at the
// first extent that is not whole blocks of f or fails its checksums.
func (f *File) AddExtents(ctx context.Context, extents []Extent) {
	for _, extent := range slices.Backward(extents) { // The last blocks hold the checksums of the others.
		span := f.GetSpan(extent.Offset, int64(len(extent.Data)))
		if span.checkBounds() != nil || span.Offset%BlockSize != 0 || span.GetEnd()%BlockSize != 0 && span.GetEnd() != f.size {
			return
		}
		for end := span.GetEnd(); end > span.Offset; {
			start := max((end-1)/ChunkSize*ChunkSize, span.Offset)
			data := extent.Data[start-span.Offset : end-span.Offset]
			if f.addBlocks(ctx, f.getChunk(start/ChunkSize), int(start%ChunkSize/BlockSize), data) != nil {
				return
			}
			end = start
		}
	}
}
