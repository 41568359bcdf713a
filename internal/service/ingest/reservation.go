package ingest

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/maypok86/otter/v2"

	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/process/panicguard"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

const (
	reservationPollInterval = 250 * time.Millisecond
	// maxContendedWait ends the wait of a push that holds memory which other requests need. The merge may be one of them.
	maxContendedWait = 45 * time.Second
	// takeoverDelay exceeds the reservation of a merge that has lost no race, and leaves 25 s until the timeout of deploy/haproxy.cfg.
	takeoverDelay = 65 * time.Second
	// usualLifetime is that of a reservation whose holder is neither slow nor ignored. Only a longer wait reads the lifetime from the log.
	usualLifetime = 10 * time.Second
	// assumedLifetime applies to a reservation that none of the last maxSearchedSlotCount slots has renewed. It is that of a holder that has stalled.
	assumedLifetime      = 30 * time.Second
	maxSearchedSlotCount = 64
	// maxEndedReservationCount bounds Service.endedReservations. A push waits again for an evicted one.
	maxEndedReservationCount = 1024
)

// reservationKey identifies one renewal of a reservation.
type reservationKey struct {
	repository reponame.Name
	repostate.Reservation
}

type reservationSet = otter.Cache[reservationKey, struct{}]

// reservationTimer measures the lifetime of one renewal on the monotonic clock, from the time at which a push found it in slot.
// Its expiry may come from a fast clock, or precede a backward step of the store's.
type reservationTimer struct {
	reservation repostate.Reservation
	slot        uint64
	startedAt   time.Time
	// maxLifetime counts from the time of slot, so it includes any step before that, until hasReadLifetime.
	maxLifetime     time.Duration
	hasReadLifetime bool
}

func (t *reservationTimer) hasExpired(ctx context.Context, log *repolog.Log) bool {
	if age := time.Since(t.startedAt); !t.hasReadLifetime && age > usualLifetime && age <= t.maxLifetime {
		t.maxLifetime, t.hasReadLifetime = min(t.maxLifetime, t.readLifetime(ctx, log)), true
	}
	return time.Since(t.startedAt) > t.maxLifetime
}

// readLifetime returns assumedLifetime if it cannot read the renewal, since no verdict depends on a reservation.
func (t *reservationTimer) readLifetime(ctx context.Context, log *repolog.Log) time.Duration {
	for record, err := range log.History.ReadRecordsBackward(ctx, t.slot-min(t.slot, maxSearchedSlotCount-1), t.slot) {
		if err != nil {
			break
		}
		for _, decision := range slices.Backward(record.Decisions) {
			renewal := decision.Operation.ReserveRef
			if renewal != nil && decision.Verdict.IsAccepted() && renewal.Ref == t.reservation.Ref && renewal.Holder == t.reservation.Holder {
				return time.Duration(renewal.LifetimeSeconds) * time.Second
			}
		}
	}
	return assumedLifetime
}

// waitForReservedRefs delays the validated push until the reservations that its refs have now have ended. Later ones do not
// prolong the wait. It rejects the push only as the log would. Without a reservation it sends no store request.
func (p *pendingPush) waitForReservedRefs(ctx context.Context) error {
	awaited := p.listReservations()
	if len(awaited) == 0 {
		return nil
	}
	var decidedHolders sync.Map
	defer p.scheduleTakeover(ctx, slices.Clone(awaited), &decidedHolders)()
	var timer reservationTimer
	for startedAt := time.Now(); len(awaited) > 0; {
		if time.Since(startedAt) >= maxContendedWait && p.reservation.IsHeld() && admission.IsContended(ctx, admission.Memory) {
			break
		}
		if current := awaited[0]; current != timer.reservation {
			state := p.repo.Log.Reader.GetState()
			timer = reservationTimer{reservation: current, slot: state.Slot, startedAt: time.Now(), maxLifetime: current.ExpiresAt.ToTime().Sub(state.Time.ToTime())}
		}
		hasExpired := timer.hasExpired(ctx, p.repo.Log)
		if hasExpired {
			p.endedReservations.Set(reservationKey{p.repo.Name, timer.reservation}, struct{}{})
		}
		if _, isDecided := decidedHolders.Load(awaited[0].Holder); isDecided || hasExpired {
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
			if _, hasEnded := p.endedReservations.GetIfPresent(reservationKey{p.repo.Name, reservation}); !hasEnded {
				delaying = append(delaying, reservation)
			}
		}
	}
	return delaying
}
