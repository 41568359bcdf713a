package merge

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/process/panicguard"
	"github.com/veltrane/packlog/internal/repository/commit"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// A merge needs an unchanged ref for a whole attempt, so faster pushes could defeat every attempt. A call that has tried
// for reservationDelay therefore reserves the ref, and pushes wait. See journal/merge-reservations.md.
const (
	reservationDelay = 2 * time.Second
	// reservationLifetimeSeconds bounds the delay of pushes after a crash.
	reservationLifetimeSeconds = 10
	reservationRenewalInterval = 4 * time.Second
)

// startReservation keeps the ref reserved for holder from reservationDelay until stop. The push that decides holder
// ends the reservation by itself. Errors are ignored, because no answer depends on a reservation.
func (t *target) startReservation(ctx context.Context, holder repostate.MergeRequestID) (stop func()) {
	renewalContext, cancel := context.WithCancel(ctx)
	var renewals sync.WaitGroup
	renewals.Go(func() {
		ctxtime.Sleep(renewalContext, reservationDelay)
		for renewalContext.Err() == nil {
			renewals.Go(func() { // A slow renewal does not delay the next one.
				panicguard.RunPrefetch(func() { t.reserveRef(renewalContext, holder, reservationLifetimeSeconds) })
			})
			ctxtime.Sleep(renewalContext, reservationRenewalInterval)
		}
	})
	return func() {
		cancel()
		renewals.Wait()
		isOwn := func(reservation repostate.Reservation) bool { return reservation.Holder == holder }
		if slices.ContainsFunc(t.repo.Log.NewCursor().State.Reservations, isOwn) {
			t.reserveRef(ctx, holder, 0)
		}
	}
}

func (t *target) reserveRef(ctx context.Context, holder repostate.MergeRequestID, lifetimeSeconds uint16) {
	reserve := &repostate.ReserveRef{Ref: t.refName, Holder: holder, LifetimeSeconds: lifetimeSeconds}
	write := t.repo.Committer.StartWrite(ctx, commit.Request{Actor: t.actor, CheckAccess: t.checkAccess})
	_, _ = write.CommitOperation(ctx, repostate.Operation{ReserveRef: reserve})
}
