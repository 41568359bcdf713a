package job

import (
	"context"
	"time"

	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

// Deliverer sends the events of the logs to a receiver outside the bucket.
type Deliverer interface {
	// SendsEvents reports whether this process sends the events of name. Otherwise CatchUp only finds out whether any are undelivered.
	SendsEvents(ctx context.Context, name reponame.Name) bool
	// CatchUp sends the undelivered events of repo through head, and reports whether none is left.
	CatchUp(ctx context.Context, repo *repository.Repository, head uint64) (isComplete bool, _ error)
}

// DeliverEvents leaves a due marker for retryAt unless every event through head is delivered.
// A failed delivery is no error, so that it stops no collection.
func (e *Environment) DeliverEvents(ctx context.Context, repo *repository.Repository, head uint64, retryAt time.Time) error {
	if e.Deliverer == nil {
		return nil
	}
	isComplete, err := e.Deliverer.CatchUp(ctx, repo, head)
	if e.LogFailure(ctx, "delivery failed", repo.Name, err); isComplete {
		return nil
	}
	if retryAt.IsZero() {
		retryAt = e.Clock.ReadTime()
	}
	return e.PutDueMarker(ctx, repo, retryAt.Truncate(time.Minute))
}
