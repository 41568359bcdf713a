package repolog

import (
	"context"
	"time"

	"github.com/veltrane/packlog/internal/repository/repostate"
)

// AwaitHeadAtArrival returns the first head that is read after the call or, if that takes longer than maxObservationDelay,
// an older one. A recent redirect ends the wait. It sends no store request that a push which arrives now does not need too.
func (r *Reader) AwaitHeadAtArrival(ctx context.Context) (uint64, error) {
	startedAt := time.Now()
	head, err := r.getRecentHead(ctx)
	if err != nil {
		return 0, err
	}
	for deadline := time.Now().Add(r.client.toDuration(maxObservationDelay)); ; {
		current, changed := r.watchPosition()
		if !time.Now().Before(deadline) {
			return head, nil
		}
		if head = current.head; !current.freshAt.Before(startedAt) || current.state.Status == repostate.Redirected {
			return head, nil
		}
		select {
		case <-changed:
		case <-time.After(time.Until(deadline)):
		case <-ctx.Done():
			return 0, context.Cause(ctx)
		}
	}
}
