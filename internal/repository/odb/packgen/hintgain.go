package packgen

import (
	"context"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb/packlist"
	"github.com/veltrane/packlog/internal/repository/odb/reach"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
)

// minGainShare is the reciprocal of the share of a pack's bytes for which DeltaHints are worth finding.
const minGainShare = 10

// CanGainFromHints reports whether the entries of set that DeltaHints could replace are a
// significant share of its bytes. It reads only rows. clientObjects may be nil.
func CanGainFromHints(ctx context.Context, set, clientObjects *reach.Set) (bool, error) {
	selection, err := set.GetSelection(clientObjects)
	if err != nil {
		return false, err
	}
	var totalBytes, replaceableBytes int64
	err = selection.Reader.VisitRows(ctx, selection.Members, func(at packlist.Location, row *storedpack.Row) error {
		_, position := selection.Source.Packs.SplitLocation(at)
		switch base := at - position + row.Base; {
		case row.Type == object.TypeCommit || row.Type == object.TypeTag:
		case row.Base != storedpack.NoBase && !selection.Members.Contains(base) && !selection.Others.Contains(base):
			replaceableBytes += row.Size
		case row.Base == storedpack.NoBase || isLargeDelta(row):
			replaceableBytes += row.EstimateLength()
		}
		totalBytes += row.EstimateLength()
		return nil
	})
	return replaceableBytes*minGainShare > totalBytes, err
}
