package layers

import (
	"context"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/packlist"
	"github.com/veltrane/packlog/internal/repository/odb/packreader"
	"github.com/veltrane/packlog/internal/repository/odb/reach"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
)

const (
	// A clone of a layer may exceed one with deltas by 1/maxWholeEntryOverhead, or by minOmittedBytes.
	maxWholeEntryOverhead = 8
	minOmittedBytes       = 64 << 10
	// maxBaseDistance is the number of stored deltas that a fetch follows in search of a base.
	maxBaseDistance = 64
)

// omitSimilarBlobs removes the staged blobs that source has as small deltas against other members, if a clone of depth 1 would
// otherwise be much larger. That clone then finds the deltas in the live packs, at the cost of loading their indexes.
func omitSimilarBlobs(ctx context.Context, source *odb.View, members []member) ([]member, error) {
	var blobIDs []object.ID
	var cloneBytes, savedBytes int64
	for _, next := range members {
		if next.section != sectionHistory {
			cloneBytes += next.length
		}
		if next.section == sectionBlobs {
			blobIDs = append(blobIDs, next.id)
		}
	}
	if cloneBytes <= minOmittedBytes {
		return members, nil
	}
	deltaLengths, err := odb.RetryWithResult(ctx, source, func(*packreader.Reader) (map[object.ID]int64, error) { return findRelatedDeltas(ctx, source, blobIDs) })
	if err != nil {
		return nil, err
	}
	hasSmallDelta := func(next member) bool {
		length, found := deltaLengths[next.id]
		return found && length < next.length/2
	}
	for _, next := range members {
		if hasSmallDelta(next) {
			savedBytes += next.length - deltaLengths[next.id]
		}
	}
	if savedBytes <= max(minOmittedBytes, (cloneBytes-savedBytes)/maxWholeEntryOverhead) {
		return members, nil
	}
	return slices.DeleteFunc(members, hasSmallDelta), nil
}

// findRelatedDeltas returns the stored length of each of ids whose chain of delta bases meets that of an earlier one.
func findRelatedDeltas(ctx context.Context, source *odb.View, ids []object.ID) (map[object.ID]int64, error) {
	set := reach.NewSet(source)
	if err := set.Add(ctx, ids...); err != nil {
		return nil, err
	}
	selection, err := set.GetSelection(nil)
	if err != nil {
		return nil, err
	}
	reader, lengths, visited := selection.Reader, map[object.ID]int64{}, roaring.New()
	access := reader.Blocks.NewAccess(ctx)
	return lengths, reader.VisitRows(ctx, selection.Members, func(at packlist.Location, row *storedpack.Row) error {
		visited.Add(at)
		_, position := selection.Source.Packs.SplitLocation(at)
		for distance, base := 0, *row; distance < maxBaseDistance && base.Base != storedpack.NoBase; distance++ {
			baseAt := at - position + base.Base
			if !visited.CheckedAdd(baseAt) {
				lengths[row.GetID()] = row.EstimateLength()
				break
			}
			if err := reader.ReadRow(access, baseAt, &base); err != nil {
				return err
			}
		}
		return nil
	})
}
