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
	leasePollInterval = 250 * time.Millisecond
	// maxContendedWait ends the wait of a push that holds memory which other requests need. The merge may be one of them.
	maxContendedWait = 45 * time.Second
	// takeoverDelay exceeds the lease of a merge that has lost no race, and leaves 25 s until the timeout of deploy/haproxy.cfg.
	takeoverDelay = 65 * time.Second
	// usualLifetime is that of a lease whose holder is neither slow nor ignored. Only a longer wait reads the lifetime from the log.
	usualLifetime = 10 * time.Second
	// assumedLifetime applies to a lease that none of the last maxSearchedSlotCount slots has renewed. It is that of a holder that has stalled.
	assumedLifetime      = 30 * time.Second
	maxSearchedSlotCount = 64
	// maxEndedLeaseCount bounds Service.endedLeases. A push waits again for an evicted one.
	maxEndedLeaseCount = 1024
)

// leaseKey identifies one renewal of a lease.
type leaseKey struct {
	repository reponame.Name
	repostate.RefLease
}

type leaseSet = otter.Cache[leaseKey, struct{}]

// leaseTimer measures the lifetime of one renewal on the monotonic clock, from the time at which a push found it in slot.
// Its expiry may come from a fast clock, or precede a backward step of the store's.
type leaseTimer struct {
	lease     repostate.RefLease
	slot      uint64
	startedAt time.Time
	// maxLifetime counts from the time of slot, so it includes any step before that, until hasReadLifetime.
	maxLifetime     time.Duration
	hasReadLifetime bool
}

func (t *leaseTimer) hasExpired(ctx context.Context, log *repolog.Log) bool {
	if age := time.Since(t.startedAt); !t.hasReadLifetime && age > usualLifetime && age <= t.maxLifetime {
		t.maxLifetime, t.hasReadLifetime = min(t.maxLifetime, t.readLifetime(ctx, log)), true
	}
	return time.Since(t.startedAt) > t.maxLifetime
}

// readLifetime returns assumedLifetime if it cannot read the renewal, since no verdict depends on a lease.
func (t *leaseTimer) readLifetime(ctx context.Context, log *repolog.Log) time.Duration {
	for record, err := range log.History.ReadRecordsBackward(ctx, t.slot-min(t.slot, maxSearchedSlotCount-1), t.slot) {
		if err != nil {
			break
		}
		for _, decision := range slices.Backward(record.Decisions) {
			renewal := decision.Operation.ReserveRef
			if renewal != nil && decision.Verdict.IsAccepted() && renewal.Ref == t.lease.Ref && renewal.Holder == t.lease.Holder {
				return time.Duration(renewal.LifetimeSeconds) * time.Second
			}
		}
	}
	return assumedLifetime
}

// waitForReservedRefs delays the validated push until the leases that its refs have now have ended. Later ones do not
// prolong the wait. It rejects the push only as the log would. Without a lease it sends no store request.
func (p *pendingPush) waitForReservedRefs(ctx context.Context) error {
	awaited := p.listLeases()
	if len(awaited) == 0 {
		return nil
	}
	var decidedHolders sync.Map
	defer p.scheduleTakeover(ctx, slices.Clone(awaited), &decidedHolders)()
	var timer leaseTimer
	for startedAt := time.Now(); len(awaited) > 0; {
		if time.Since(startedAt) >= maxContendedWait && p.reservation.IsHeld() && admission.IsContended(ctx, admission.Memory) {
			break
		}
		if current := awaited[0]; current != timer.lease {
			state := p.repo.Log.Reader.GetState()
			timer = leaseTimer{lease: current, slot: state.Slot, startedAt: time.Now(), maxLifetime: current.ExpiresAt.ToTime().Sub(state.Time.ToTime())}
		}
		hasExpired := timer.hasExpired(ctx, p.repo.Log)
		if hasExpired {
			p.endedLeases.Set(leaseKey{p.repo.Name, timer.lease}, struct{}{})
		}
		if _, isDecided := decidedHolders.Load(awaited[0].Holder); isDecided || hasExpired {
			awaited = awaited[1:]
			continue
		}
		p.reservation.ReleaseCount() // The merge may need this admission.
		ctxtime.Sleep(ctx, leasePollInterval)
		state, err := p.repo.Log.ReadState(ctx, repolog.Fresh)
		if err != nil {
			return err
		}
		p.basis.setState(state)
		if err := p.evaluateOnBasis(); err != nil {
			return err
		}
		awaited = slices.DeleteFunc(p.listLeases(), func(renewed repostate.RefLease) bool {
			return !slices.ContainsFunc(awaited, func(other repostate.RefLease) bool {
				return other.Ref == renewed.Ref && other.Holder == renewed.Holder
			})
		})
	}
	return nil
}

// scheduleTakeover calls Options.MergeForHolder for each holder of awaited after takeoverDelay, and until stop returns. It fills decidedHolders.
func (p *pendingPush) scheduleTakeover(ctx context.Context, awaited []repostate.RefLease, decidedHolders *sync.Map) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var merging sync.WaitGroup
	merging.Go(func() {
		if p.options.MergeForHolder == nil || !ctxtime.Sleep(ctx, takeoverDelay) {
			return
		}
		for _, lease := range p.repo.Log.NewCursor().State.RefLeases { // The push may wait for a source, and the queue is that of the target.
			if slices.ContainsFunc(awaited, func(other repostate.RefLease) bool { return other.Holder == lease.Holder }) {
				panicguard.RunPrefetch(func() {
					if isDecided, _ := p.options.MergeForHolder(ctx, p.repo, lease); isDecided {
						decidedHolders.Store(lease.Holder, true)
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

// listLeases returns the unexpired leases in the cached state that delay the push.
func (p *pendingPush) listLeases() (delaying []repostate.RefLease) {
	leases := p.repo.Log.NewCursor().State.RefLeases
	if p.request.SelectLeases != nil {
		leases = p.request.SelectLeases(leases)
	}
	for _, lease := range leases {
		isUpdated := func(update repostate.RefUpdate) bool { return update.Name == lease.Ref }
		if p.options.Clock.ReadTime().Before(lease.ExpiresAt.ToTime()) && slices.ContainsFunc(p.request.Updates, isUpdated) {
			if _, hasEnded := p.endedLeases.GetIfPresent(leaseKey{p.repo.Name, lease}); !hasEnded {
				delaying = append(delaying, lease)
			}
		}
	}
	return delaying
}
