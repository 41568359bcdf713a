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
func (p *pendingPush) waitForReservedRefs(ctx context.Context) error {
	var previous repostate.Reservation
	for startedAt, deadline := time.Now(), time.Now(); ; {
		current := p.findReservation()
		if current != previous {
			previous, deadline = current, time.Now().Add(current.ExpiresAt.ToTime().Sub(p.repo.Log.Reader.GetState().Time.ToTime()))
		}
		// The expiry may come from a fast clock, so a reservation without renewals also ends on the monotonic one.
		if current.Ref == "" || time.Now().After(deadline) {
			return nil
		}
		if time.Since(startedAt) >= reservationTimeout {
			message := fmt.Sprintf("a merge into the ref is still in progress after %s", reservationTimeout)
			return &rejectionError{repostate.Verdict{Code: repostate.Stale, Ref: current.Ref, Message: message}}
		}
		p.reservation.ReleaseCount() // The merge may need this admission.
		ctxtime.Sleep(ctx, reservationPollInterval)
		state, err := p.repo.Log.ReadState(ctx, repolog.Fresh)
		if err != nil {
			return err
		}
		p.basis.setState(state)
		if err := p.evaluateOnBasis(); err != nil {
			return err
		}
	}
}

// findReservation returns an unexpired reservation of a ref of the push in the cached state, or the zero value.
func (p *pendingPush) findReservation() repostate.Reservation {
	if p.request.Merges != nil { // Their queue orders merges.
		return repostate.Reservation{}
	}
	for _, reservation := range p.repo.Log.NewCursor().State.Reservations {
		isUpdated := func(update repostate.RefUpdate) bool { return update.Name == reservation.Ref }
		if p.options.Clock.ReadTime().Before(reservation.ExpiresAt.ToTime()) && slices.ContainsFunc(p.request.Updates, isUpdated) {
			return reservation
		}
	}
	return repostate.Reservation{}
}
