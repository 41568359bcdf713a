package packgen

import (
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
	"github.com/veltrane/packlog/internal/repository/odb/packreader"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
)

// maxCopiedRowBytes is the most that a rowList copies. A larger one shares the cache's blocks.
const maxCopiedRowBytes = 256 << 10

// rowList holds stored rows, so that their IDs stay known after their packs are deleted.
type rowList struct {
	parts    [][]byte
	rowCount int
	// retainedBytes bounds the memory that parts keeps alive.
	retainedBytes int64
	lastPack      *storedpack.Pack
}

func (l *rowList) appendRange(access *blockcache.Access, added packreader.RowRange) (err error) {
	if l.lastPack != added.Stored {
		l.lastPack = added.Stored
		rowBytes := added.Stored.GetRowsSpan(0, added.Stored.ObjectCount).Length
		l.retainedBytes += min(rowBytes+2*blockcache.ChunkSize, added.Stored.GetFileSpan().Length)
	}
	l.rowCount += int(added.Count)
	span := added.GetSpan().Slice(0, int64(added.Count)*storedpack.GetRowSize(added.Stored.Format))
	l.parts, err = access.AppendParts(l.parts, span)
	return err
}

// finish releases the reader, and the cache's blocks if a copy is cheap.
func (l *rowList) finish(format object.Format) {
	l.lastPack = nil
	if byteCount := int64(l.rowCount) * storedpack.GetRowSize(format); byteCount <= maxCopiedRowBytes {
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
