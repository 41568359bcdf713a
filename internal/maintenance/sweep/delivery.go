package sweep

import (
	"context"
	"errors"
	"time"

	"github.com/veltrane/packlog/internal/repository/repolog"
)

// commitAllowance is the time after an upload in which sweeps look for its slot. A later one is delivered by collection.
const commitAllowance = 3 * time.Minute

// visitForDelivery serves a repository that was written recently, and needs no collection yet.
func (s *Sweeper) visitForDelivery(ctx context.Context, visit visit) error {
	repo := s.OpenRepository(visit.Name)
	state, err := repo.Log.ReadState(ctx, repolog.Fresh)
	if err != nil { // Only the next two sweeps would look for this write again.
		return errors.Join(err, s.PutDueMarker(ctx, repo, visit.NextSweepAt.Truncate(time.Minute)))
	}
	return s.DeliverEvents(ctx, repo, state.Slot, visit.NextSweepAt)
}

// mayHaveNewEvents reports whether a slot may have been written after coveredTime.
func (v *visit) mayHaveNewEvents(coveredTime time.Time) bool {
	return v.isTruncated || v.newestUpload.Add(commitAllowance).After(coveredTime)
}
