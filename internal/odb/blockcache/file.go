package blockcache

import (
	"fmt"
	"iter"
	"sync"
	"sync/atomic"
)

const (
	minPinnedBytes = 12 * ChunkSize
	maxPinnedBytes = 32 * ChunkSize
)

// ReadAheadFunc returns the spans to load together with missed blocks.
// roundCount is the number of sequential loads that the Reader has waited for.
type ReadAheadFunc func(misses []Span, roundCount int) []Span

// Reader is one request's view of a Cache, safe for concurrent use. It pins the
// chunks that it used last. That makes a repeated read an array access, and
// keeps prefetched blocks until their use even if the cache does not admit them.
type Reader struct {
	cache      *Cache
	readAhead  ReadAheadFunc
	roundCount atomic.Int64
	// readAheadBytes is the total length of the spans that readAhead has added.
	readAheadBytes atomic.Int64

	mutex sync.Mutex
	pins  []*atomic.Pointer[chunk] // oldest first
	// pinnedBytes estimates the size of the pinned chunks.
	pinnedBytes int64
}

// NewReader returns a Reader. readAhead may be nil.
func (c *Cache) NewReader(readAhead ReadAheadFunc) *Reader {
	return &Reader{cache: c, readAhead: readAhead}
}

// planReadAhead stops once the Reader has read ahead more than the cache and its
// pins hold: from then on each added block would evict one that is still needed.
func (r *Reader) planReadAhead(misses []Span, roundCount int) []Span {
	if r.readAheadBytes.Load() > r.cache.memoryBytes+maxPinnedBytes {
		return nil
	}
	spans := r.readAhead(misses, roundCount)
	for _, span := range spans {
		if !span.IsLoaded() {
			r.readAheadBytes.Add(span.Length)
		}
	}
	return spans
}

func (r *Reader) addPin(slot *atomic.Pointer[chunk], pinned *chunk) {
	r.addPinnedBytes(pinned.byteCount.Load())
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if slot.CompareAndSwap(nil, pinned) {
		r.pins = append(r.pins, slot)
	}
}

// addPinnedBytes makes room for byteCount bytes by releasing the oldest pins.
func (r *Reader) addPinnedBytes(byteCount int64) {
	limit := min(max(r.cache.memoryBytes/2, minPinnedBytes), maxPinnedBytes)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.pinnedBytes += byteCount; r.pinnedBytes <= limit {
		return
	}
	r.pinnedBytes = byteCount
	for _, slot := range r.pins {
		r.pinnedBytes += slot.Load().byteCount.Load()
	}
	for len(r.pins) > 0 && r.pinnedBytes > limit*3/4 {
		r.pinnedBytes -= r.pins[0].Swap(nil).byteCount.Load()
		r.pins = r.pins[1:]
	}
}

// File is a store object, opened by one Reader.
type File struct {
	// Tag identifies the file to the Reader's ReadAheadFunc.
	Tag int

	reader    *Reader
	key       string
	size      int64
	checksums Checksums
	chunks    []atomic.Pointer[chunk]
	// local, if set, supplies the bytes in place of the cache.
	local *localSource
}

// OpenFile returns the store object at key. It does no I/O.
func (r *Reader) OpenFile(key string, checksums Checksums) *File {
	size := checksums.GetFileSize()
	chunks := make([]atomic.Pointer[chunk], divideRoundingUp(size, ChunkSize))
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
	if pinned := slot.Load(); pinned != nil {
		return pinned
	}
	size := min(f.size-index*ChunkSize, ChunkSize)
	cached := f.reader.cache.getChunk(chunkKey{f.key, index}, int(divideRoundingUp(size, BlockSize)))
	f.reader.addPin(slot, cached)
	return cached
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
