package ingest

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

const (
	reservationPollInterval = 250 * time.Millisecond
	// reservationTimeout is below the usual timeouts of load balancers.
	reservationTimeout = 45 * time.Second
)

// waitForReservedRefs delays the validated push while a merge has reserved one of its refs. It rejects the push as stale
// once the merge has moved that ref, or after reservationTimeout. Without such a reservation it sends no store request.
func (t *transaction) waitForReservedRefs(ctx context.Context) error {
	for startedAt := time.Now(); ; {
		refName := t.findReservedRef()
		if refName == "" {
			return nil
		}
		if time.Since(startedAt) >= reservationTimeout {
			message := fmt.Sprintf("a merge into the ref is still in progress after %s", reservationTimeout)
			return &rejectionError{repostate.Verdict{Code: repostate.Stale, Ref: refName, Message: message}}
		}
		t.reservation.ReleaseCount() // The merge may need this admission.
		ctxtime.Sleep(ctx, reservationPollInterval)
		state, err := t.repo.Log.ReadState(ctx, repolog.Fresh)
		if err != nil {
			return err
		}
		t.basis.setState(state)
		if err := t.evaluateOnBasis(); err != nil {
			return err
		}
	}
}

// findReservedRef returns a ref of the push that has an unexpired reservation in the cached state, or "".
func (t *transaction) findReservedRef() string {
	if t.request.Merges != nil { // Their queue orders merges.
		return ""
	}
	for _, reservation := range t.repo.Log.NewCursor().State.Reservations {
		isUpdated := func(update repostate.RefUpdate) bool { return update.Name == reservation.Ref }
		if t.options.Clock.ReadTime().Before(reservation.ExpiresAt.ToTime()) && slices.ContainsFunc(t.request.Updates, isUpdated) {
			return reservation.Ref
		}
	}
	return ""
}
