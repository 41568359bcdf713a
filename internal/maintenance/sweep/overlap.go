package sweep

import (
	"context"
	"errors"

	"github.com/veltrane/packlog/internal/objstore"
)

// isVisitObsolete reports whether another collection has deleted the first mark of visit since the listing. It reads that key only
// after the next sweep has begun, which lists the same marks. That collection has left a mark for any remaining work.
func (s *Sweeper) isVisitObsolete(ctx context.Context, visit visit) bool {
	if visit.NextSweepAt.IsZero() || s.Clock.ReadTime().Before(visit.NextSweepAt) {
		return false
	}
	var byteRange objstore.Range
	if len(visit.DueMarkers) == 0 { // A marker is empty, so it has no first byte.
		byteRange.Length = 1
	}
	_, err := s.Store.Get(ctx, visit.firstMarkKey, byteRange)
	return errors.Is(err, objstore.ErrNotFound)
}
