package odb

import (
	"context"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
)

const (
	// maxRangeRows keeps the rows of one range within a few blocks.
	maxRangeRows = 4096
	// maxCopiedRowBytes is the most that a rowList copies. A larger one shares the cache's blocks.
	maxCopiedRowBytes = 256 << 10
)

// rowRange is count consecutive entries of one pack.
type rowRange struct {
	stored          *storedpack.Pack
	first           location
	position, count uint32
}

// visitRows calls visit for members in ascending order.
func (v *view) visitRows(ctx context.Context, members *roaring.Bitmap, visit func(at location, row *storedpack.Row) error) error {
	access := v.reader.NewAccess(ctx)
	return v.visitRanges(ctx, members, func(rows rowRange) error { return rows.visitRows(access, visit) })
}

// listIDs returns the IDs of members in ascending order of location.
func (v *view) listIDs(ctx context.Context, members *roaring.Bitmap) ([]object.ID, error) {
	ids := make([]object.ID, 0, members.GetCardinality())
	err := v.visitRows(ctx, members, func(_ location, row *storedpack.Row) error {
		ids = append(ids, row.GetID())
		return nil
	})
	return ids, err
}

// visitRanges calls visit for members in ascending order, with their rows loaded.
func (v *view) visitRanges(ctx context.Context, members *roaring.Bitmap, visit func(rowRange) error) error {
	var batch []rowRange
	var footprint blockcache.Footprint
	for first, end := range members.Ranges() {
		for uint64(first) < end {
			stored, position, err := v.openLocation(first)
			if err != nil {
				return err
			}
			count := min(location(end)-first, stored.ObjectCount-position, maxRangeRows)
			added := rowRange{stored, first, position, count}
			batch, first = append(batch, added), first+count
			if footprint.AddSpan(added.getSpan()) >= v.reader.GetRoundBytes() {
				if err := v.visitRangeBatch(ctx, batch, visit); err != nil {
					return err
				}
				batch, footprint = batch[:0], blockcache.Footprint{}
			}
		}
	}
	return v.visitRangeBatch(ctx, batch, visit)
}

func (v *view) visitRangeBatch(ctx context.Context, batch []rowRange, visit func(rowRange) error) error {
	err := v.reader.RunBatch(ctx, len(batch), func(access *blockcache.Access, index int) error {
		return access.Require(batch[index].getSpan())
	})
	for index := 0; err == nil && index < len(batch); index++ {
		err = visit(batch[index])
	}
	return err
}

func (r rowRange) getSpan() blockcache.Span { return r.stored.GetRowsSpan(r.position, r.count) }

func (r rowRange) visitRows(access *blockcache.Access, visit func(at location, row *storedpack.Row) error) error {
	return r.stored.VisitRows(access, r.position, r.count, func(position uint32, row *storedpack.Row) error {
		return visit(r.first+position-r.position, row)
	})
}

// rowList holds stored rows, so that their IDs stay known after their packs are deleted.
type rowList struct {
	parts    [][]byte
	rowCount int
	// retainedBytes bounds the memory that parts keeps alive.
	retainedBytes int64
	lastPack      *storedpack.Pack
}

func (l *rowList) appendRange(access *blockcache.Access, added rowRange) (err error) {
	if l.lastPack != added.stored {
		l.lastPack = added.stored
		rowBytes := added.stored.GetRowsSpan(0, added.stored.ObjectCount).Length
		l.retainedBytes += min(rowBytes+2*blockcache.ChunkSize, added.stored.GetFileSpan().Length)
	}
	l.rowCount += int(added.count)
	span := added.getSpan().Slice(0, int64(added.count)*storedpack.GetRowSize(added.stored.Format))
	l.parts, err = access.AppendParts(l.parts, span)
	return err
}

// finish releases the view, and the cache's blocks if a copy is cheap.
func (l *rowList) finish(format object.Format) {
	l.lastPack = nil
	if byteCount := int64(l.rowCount) * storedpack.GetRowSize(format); byteCount <= maxCopiedRowBytes {
		l.parts, l.retainedBytes = [][]byte{slices.Concat(l.parts...)}, byteCount
	}
}

func (l *rowList) listIDs(format object.Format) []object.ID {
	ids := make([]object.ID, 0, l.rowCount)
	for row := range slices.Chunk(slices.Concat(l.parts...), int(storedpack.GetRowSize(format))) {
		ids = append(ids, object.NewID(row[len(row)-format.Size():]))
	}
	return ids
}
