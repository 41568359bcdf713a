package maintenance

import (
	"context"
	"time"

	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/repolog"
)

// commitAllowance is the time after an upload in which sweeps look for its slot. A later one is delivered by collection.
const commitAllowance = 3 * time.Minute

// Deliverer sends the events of the logs to a receiver outside the bucket.
type Deliverer interface {
	// HasEndpoint reports whether this process sends events. Otherwise CatchUp only finds out whether any are undelivered.
	HasEndpoint() bool
	// CatchUp sends the undelivered events of repo through head, and reports whether none is left.
	CatchUp(ctx context.Context, repo *repository.Repository, head uint64) (isComplete bool, _ error)
}

// deliverEvents leaves a due marker for retryAt unless every event through head is delivered.
// A failed delivery is no error, so that it stops no collection.
func (m *Maintainer) deliverEvents(ctx context.Context, repo *repository.Repository, head uint64, retryAt time.Time) error {
	if m.options.Deliverer == nil {
		return nil
	}
	isComplete, err := m.options.Deliverer.CatchUp(ctx, repo, head)
	if m.logFailure(ctx, "delivery failed", repo.Name, err); isComplete {
		return nil
	}
	if retryAt.IsZero() {
		retryAt = m.readTime()
	}
	return m.putDueMarker(ctx, repo, retryAt.Truncate(time.Minute))
}

// visitForDelivery serves a repository that was written recently, and needs no collection yet.
func (m *Maintainer) visitForDelivery(ctx context.Context, visit visit) error {
	repo := m.options.OpenRepository(visit.name)
	state, err := repo.Log.ReadState(ctx, repolog.Fresh)
	if err != nil {
		return err
	}
	return m.deliverEvents(ctx, repo, state.Slot, visit.nextSweepAt)
}

// mayHaveNewEvents reports whether a slot may have been written after coveredTime.
func (v *visit) mayHaveNewEvents(coveredTime time.Time) bool {
	return v.isTruncated || v.newestUpload.Add(commitAllowance).After(coveredTime)
}
