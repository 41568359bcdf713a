package packgen

import (
	"slices"
	"unsafe"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
	"github.com/veltrane/packlog/internal/repository/odb/packreader"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
)

// A rowList above maxCopiedRowBytes shares the cache's blocks, unless they are minCopyGain times as large as a copy.
const (
	maxCopiedRowBytes = 256 << 10
	minCopyGain       = 4
)

// rowList holds stored rows, so that their IDs stay known after their packs are deleted.
type rowList struct {
	parts    [][]byte
	rowCount int
	// retainedBytes bounds the memory that parts keeps alive.
	retainedBytes int64
	// isRetained holds the chunks that parts refer to.
	isRetained map[blockcache.Span]bool
}

func (l *rowList) appendRange(access *blockcache.Access, added packreader.RowRange) (err error) {
	if l.isRetained == nil {
		l.isRetained = map[blockcache.Span]bool{}
	}
	l.rowCount += int(added.Count)
	span := added.GetSpan().Slice(0, int64(added.Count)*storedpack.GetRowSize(added.Stored.Format))
	// A block keeps alive the load that it came from, which lies within its chunk.
	for offset := span.Offset - span.Offset%blockcache.ChunkSize; offset < span.GetEnd(); offset += blockcache.ChunkSize {
		if chunk := added.Stored.GetFileSpan().Slice(offset, blockcache.ChunkSize); !l.isRetained[chunk] {
			l.isRetained[chunk], l.retainedBytes = true, l.retainedBytes+chunk.Length
		}
	}
	l.parts, err = access.AppendParts(l.parts, span)
	return err
}

// finish releases the reader, and the cache's blocks if a copy is cheap.
func (l *rowList) finish(format object.Format) {
	l.isRetained, l.retainedBytes = nil, l.retainedBytes+int64(cap(l.parts))*int64(unsafe.Sizeof(l.parts))
	if byteCount := int64(l.rowCount) * storedpack.GetRowSize(format); byteCount <= max(maxCopiedRowBytes, l.retainedBytes/minCopyGain) {
		l.parts, l.retainedBytes = [][]byte{slices.Concat(l.parts...)}, byteCount
	}
}

func (l *rowList) decodeIDs(format object.Format) []object.ID {
	ids := make([]object.ID, 0, l.rowCount)
	for row := range slices.Chunk(slices.Concat(l.parts...), int(storedpack.GetRowSize(format))) {
		ids = append(ids, object.NewID(row[len(row)-format.Size():]))
	}
	return ids
}
