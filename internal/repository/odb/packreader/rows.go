package packreader

import (
	"context"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
	"github.com/veltrane/packlog/internal/repository/odb/packlist"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
)

// maxRangeRows keeps the rows of one range within a few blocks.
const maxRangeRows = 4096

// RowRange is Count consecutive entries of one pack.
type RowRange struct {
	Stored          *storedpack.Pack
	First           packlist.Location
	Position, Count uint32
	// row is shared by the ranges of one VisitRanges.
	row *storedpack.Row
}

// VisitRows calls visit for members in ascending order.
func (x *Index) VisitRows(ctx context.Context, members *roaring.Bitmap, visit func(at packlist.Location, row *storedpack.Row) error) error {
	access := x.Blocks.NewAccess(ctx)
	return x.VisitRanges(ctx, members, func(rows RowRange) error { return rows.VisitRows(access, visit) })
}

// ListIDs returns the IDs of members in ascending order of location.
func (x *Index) ListIDs(ctx context.Context, members *roaring.Bitmap) ([]object.ID, error) {
	ids := make([]object.ID, 0, members.GetCardinality())
	err := x.VisitRows(ctx, members, func(_ packlist.Location, row *storedpack.Row) error {
		ids = append(ids, row.GetID())
		return nil
	})
	return ids, err
}

// VisitRanges calls visit for members in ascending order, with their rows loaded.
func (x *Index) VisitRanges(ctx context.Context, members *roaring.Bitmap, visit func(RowRange) error) error {
	var batch []RowRange
	var batchBytes int64
	var row storedpack.Row
	var footprint blockcache.Footprint
	for first, end := range members.Ranges() {
		for uint64(first) < end {
			stored, position, err := x.OpenLocation(first)
			if err != nil {
				return err
			}
			count := min(packlist.Location(end)-first, stored.ObjectCount-position, maxRangeRows)
			added := RowRange{stored, first, position, count, &row}
			first += count
			if len(batch) == 0 && added.GetSpan().IsLoaded() {
				err = visit(added)
			} else {
				batch, batchBytes = append(batch, added), footprint.AddSpan(added.GetSpan())
			}
			if batchBytes >= x.Blocks.GetRoundBytes() {
				err = x.visitRangeBatch(ctx, batch, visit)
				batch, batchBytes, footprint = batch[:0], 0, blockcache.Footprint{}
			}
			if err != nil {
				return err
			}
		}
	}
	return x.visitRangeBatch(ctx, batch, visit)
}

func (x *Index) visitRangeBatch(ctx context.Context, batch []RowRange, visit func(RowRange) error) error {
	err := x.Blocks.RunBatch(ctx, len(batch), func(access *blockcache.Access, index int) error {
		return access.Require(batch[index].GetSpan())
	})
	for index := 0; err == nil && index < len(batch); index++ {
		err = visit(batch[index])
	}
	return err
}

func (r RowRange) GetSpan() blockcache.Span { return r.Stored.GetRowsSpan(r.Position, r.Count) }

// Split returns the first count rows of r, or all of them, and the rest.
func (r RowRange) Split(count uint32) (head, rest RowRange) {
	count = min(count, r.Count)
	return RowRange{r.Stored, r.First, r.Position, count, r.row}, RowRange{r.Stored, r.First + count, r.Position + count, r.Count - count, r.row}
}

func (r RowRange) VisitRows(access *blockcache.Access, visit func(at packlist.Location, row *storedpack.Row) error) error {
	return r.Stored.VisitRows(access, r.Position, r.Count, r.row, func(position uint32) error {
		return visit(r.First+position-r.Position, r.row)
	})
}
