package blockcache

import (
	"fmt"
	"iter"
)

// File is a store object, opened by one Reader.
type File struct {
	// Tag identifies the file to the Reader's ReadAheadFunc.
	Tag int
	// OwnerKey is set for an attachment. The errors of its reads then have that key, and nothing is read ahead in it.
	OwnerKey string
	// IsRebuildable makes a read report damage after about a second if the store fails it while it serves other keys.
	IsRebuildable bool

	reader    *Reader
	key       string
	size      int64
	checksums Checksums
	chunks    []chunkSlot
	// local, if set, supplies the bytes in place of the cache.
	local *localSource
}

// OpenFile returns the store object at key. It does no I/O.
func (r *Reader) OpenFile(key string, checksums Checksums) *File {
	size := checksums.GetFileSize()
	chunks := make([]chunkSlot, divideRoundingUp(size, ChunkSize))
	return &File{reader: r, key: key, size: size, checksums: checksums, chunks: chunks}
}

// GetKey returns the file's key in the store.
func (f *File) GetKey() string { return f.key }

// GetSpan returns length bytes of f from offset.
func (f *File) GetSpan(offset, length int64) Span {
	return Span{File: f, Offset: offset, Length: length}
}

func (f *File) getChunk(index int64) *chunk {
	slot := &f.chunks[index]
	if pinned := slot.pinned.Load(); pinned != nil {
		f.reader.markUsed(slot)
		return pinned
	}
	size := min(f.size-index*ChunkSize, ChunkSize)
	cached := f.reader.cache.getChunk(chunkKey{f.key, index}, size, f.reader, slot.usedAt.Load() == 0)
	f.reader.addPin(slot, cached)
	return cached
}

// restorePin pins a chunk of f again if it has been released.
func (f *File) restorePin(target *chunk) {
	if slot := &f.chunks[target.key.index]; slot.pinned.Load() == nil {
		f.reader.addPin(slot, target)
	}
}

// getBlock returns nil if the block is not in memory.
func (f *File) getBlock(index int64) []byte {
	return f.getChunk(index / blocksPerChunk).getBlock(int(index % blocksPerChunk))
}

// getTail returns the blocks that hold the checksum table.
func (f *File) getTail() Span {
	offset := f.checksums.getFirstTailBlock() * BlockSize
	return f.GetSpan(offset, f.size-offset)
}

// Span is a byte range of a File.
type Span struct {
	File           *File
	Offset, Length int64
}

// GetEnd returns the offset after the span's last byte.
func (s Span) GetEnd() int64 { return s.Offset + s.Length }

// Overlaps reports whether s and other, a span of the same file, share a byte.
func (s Span) Overlaps(other Span) bool {
	return s.Offset < other.GetEnd() && other.Offset < s.GetEnd()
}

// Slice returns the part of s that starts offset bytes into it and has at most length bytes.
func (s Span) Slice(offset, length int64) Span {
	offset = min(offset, s.Length)
	return Span{File: s.File, Offset: s.Offset + offset, Length: min(length, s.Length-offset)}
}

func (s Span) checkBounds() error {
	if s.Offset < 0 || s.Length < 0 || s.Length > s.File.size-s.Offset {
		return fmt.Errorf("%w: %s: %d bytes at offset %d exceed its size of %d",
			ErrDamaged, s.File.key, s.Length, s.Offset, s.File.size)
	}
	return nil
}

// getBlockRange returns the blocks [first, end) of the file that s touches.
func (s Span) getBlockRange() (first, end int64) {
	if s.Length <= 0 || s.File.local != nil {
		return 0, 0
	}
	return max(s.Offset, 0) / BlockSize, divideRoundingUp(min(s.GetEnd(), s.File.size), BlockSize)
}

// iterateChunks yields each chunk index that s touches, with the blocks that it touches there.
func (s Span) iterateChunks() iter.Seq2[int64, blockMask] {
	return func(yield func(int64, blockMask) bool) {
		for first, end := s.getBlockRange(); first < end; {
			index := first / blocksPerChunk
			chunkStart := index * blocksPerChunk
			if !yield(index, newBlockMask(int(first-chunkStart), int(min(end-chunkStart, blocksPerChunk)))) {
				return
			}
			first = chunkStart + blocksPerChunk
		}
	}
}

// Footprint counts the bytes that are loaded for a sequence of spans, which ascend within each file.
type Footprint struct {
	lastFile            *File
	endBlock, byteCount int64
}

// AddSpan returns the total size of the blocks of the spans so far, with the gaps that their loads include.
func (f *Footprint) AddSpan(span Span) int64 {
	first, end := span.getBlockRange()
	if span.File == f.lastFile && first >= f.endBlock-1 && first <= f.endBlock+maxGapBlocks {
		first = f.endBlock
	}
	f.lastFile, f.endBlock, f.byteCount = span.File, end, f.byteCount+max(end-first, 0)*BlockSize
	return f.byteCount
}
