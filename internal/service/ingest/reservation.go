package ingest

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/process/panicguard"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

const (
	reservationPollInterval = 250 * time.Millisecond
	// maxContendedWait ends the wait of a push that holds memory which other requests need. The merge may be one of them.
	maxContendedWait = 45 * time.Second
	// takeoverDelay exceeds the reservation of a merge that has lost no race, and leaves 25 s until the timeout of deploy/haproxy.cfg.
	takeoverDelay = 65 * time.Second
)

// waitForReservedRefs delays the validated push until the reservations that its refs have now have ended. Later ones do not
// prolong the wait. It rejects the push only as the log would. Without a reservation it sends no store request.
func (p *pendingPush) waitForReservedRefs(ctx context.Context) error {
	awaited := p.listReservations()
	if len(awaited) == 0 {
		return nil
	}
	var decidedHolders sync.Map
	defer p.scheduleTakeover(ctx, slices.Clone(awaited), &decidedHolders)()
	var previous repostate.Reservation
	for startedAt, deadline := time.Now(), time.Now(); len(awaited) > 0; {
		if time.Since(startedAt) >= maxContendedWait && p.reservation.IsHeld() && admission.IsContended(ctx, admission.Memory) {
			break
		}
		if current := awaited[0]; current != previous {
			previous, deadline = current, time.Now().Add(current.ExpiresAt.ToTime().Sub(p.repo.Log.Reader.GetState().Time.ToTime()))
		}
		// The expiry may come from a fast clock, so a reservation without renewals also ends on the monotonic one.
		if _, isDecided := decidedHolders.Load(awaited[0].Holder); isDecided || time.Now().After(deadline) {
			awaited = awaited[1:]
			continue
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
		awaited = slices.DeleteFunc(p.listReservations(), func(renewed repostate.Reservation) bool {
			return !slices.ContainsFunc(awaited, func(other repostate.Reservation) bool {
				return other.Ref == renewed.Ref && other.Holder == renewed.Holder
			})
		})
	}
	return nil
}

// scheduleTakeover calls Options.MergeForHolder for each holder of awaited after takeoverDelay, and until stop returns. It fills decidedHolders.
func (p *pendingPush) scheduleTakeover(ctx context.Context, awaited []repostate.Reservation, decidedHolders *sync.Map) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var merging sync.WaitGroup
	merging.Go(func() {
		if p.options.MergeForHolder == nil || !ctxtime.Sleep(ctx, takeoverDelay) {
			return
		}
		for _, reservation := range p.repo.Log.NewCursor().State.Reservations { // The push may wait for a source, and the queue is that of the target.
			if slices.ContainsFunc(awaited, func(other repostate.Reservation) bool { return other.Holder == reservation.Holder }) {
				panicguard.RunPrefetch(func() {
					if isDecided, _ := p.options.MergeForHolder(ctx, p.repo, reservation); isDecided {
						decidedHolders.Store(reservation.Holder, true)
					}
				})
			}
		}
	})
	return func() {
		cancel()
		merging.Wait()
	}
}

// listReservations returns the unexpired reservations in the cached state that delay the push.
func (p *pendingPush) listReservations() (delaying []repostate.Reservation) {
	reservations := p.repo.Log.NewCursor().State.Reservations
	if p.request.SelectReservations != nil {
		reservations = p.request.SelectReservations(reservations)
	}
	for _, reservation := range reservations {
		isUpdated := func(update repostate.RefUpdate) bool { return update.Name == reservation.Ref }
		if p.options.Clock.ReadTime().Before(reservation.ExpiresAt.ToTime()) && slices.ContainsFunc(p.request.Updates, isUpdated) {
			delaying = append(delaying, reservation)
		}
	}
	return delaying
}
