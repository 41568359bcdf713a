package merge

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/process/panicguard"
	"github.com/veltrane/packlog/internal/repository/commit"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// A merge needs an unchanged ref for a whole attempt, so faster pushes could defeat every attempt. A call that has tried
// for leaseDelay therefore reserves the ref, and pushes wait. See journal/merge-reservations.md.
const (
	leaseDelay = 2 * time.Second
	// maxUncontestedDuration ends the renewals of a holder that has lost no race, and so may be slow because its own uploads fail.
	maxUncontestedDuration = 45 * time.Second
	// The lifetime of a lease bounds the delay of pushes after a crash.
	minLeaseLifetime   = 10 * time.Second
	maxLeaseLifetime   = 10 * time.Minute
	minRenewalInterval = 4 * time.Second
	// maxRenewalsPerUpload limits the slots that renewals add during a slow upload, which expires after a number of slots.
	maxRenewalsPerUpload = 8
	// A renewal counts as at most maxLatencyRatio times the fastest one, plus maxStallLatency. After a single
	// stall or pause, the lease of a crashed merge therefore expires before it makes a push fail.
	maxLatencyRatio = 4
	maxStallLatency = 20 * time.Second
)

// deletionHolder is the holder for every deletion of sources, which no batch decides.
var deletionHolder repostate.MergeRequestID

func ignoreLeases([]repostate.RefLease) []repostate.RefLease { return nil }

// selectLeases returns the leases that delay the call's push. The queue orders the calls that share batches, which
// wait only for the holders that no batch may serve. Those wait for no call. Any other call waits for the leases before its own.
func (c *queuedCall) selectLeases(leases []repostate.RefLease) (selected []repostate.RefLease) {
	isUnserved := c.history.precedesPruning(c.own.MergeRequestHeader)
	for _, lease := range leases {
		if lease.Holder == c.own.ID {
			break
		}
		if lease.Holder == deletionHolder || !isUnserved && (c.isUnbatched || slices.Contains(c.unservedIDs, lease.Holder)) {
			selected = append(selected, lease)
		}
	}
	return selected
}

// countPrecedingLeases returns the number of other calls that have reserved the ref in state before this one.
// It omits a lease that has reached the log after the outcome of its holder. It may run during an attempt.
func (c *queuedCall) countPrecedingLeases(state *repostate.State) (leaseCount int) {
	now := c.queue.clock.ReadTime()
	for _, lease := range state.RefLeases {
		switch {
		case lease.Ref != c.target.refName:
		case lease.Holder == c.own.ID:
			return leaseCount
		case lease.Holder != deletionHolder && len(c.history.outcomes[lease.Holder]) == 0 && now.Before(lease.ExpiresAt.ToTime()):
			leaseCount++
		}
	}
	return leaseCount
}

// holdsLease reports whether the call, or a copy with its key, has reserved the ref in state. It may run during an attempt.
func (c *queuedCall) holdsLease(state *repostate.State) bool {
	return slices.ContainsFunc(state.RefLeases, func(lease repostate.RefLease) bool { return lease.Ref == c.target.refName && lease.Holder == c.own.ID })
}

// recordLoss reports that an update of refName, which may be "", has defeated the attempt that began at startedAt. From
// the second loss to a source, the call reserves each such source too, since forced updates could defeat every attempt.
func (c *queuedCall) recordLoss(ctx context.Context, refName string, startedAt time.Time) {
	c.lease.recordLoss(startedAt)
	if refName == "" || refName == c.target.refName {
		return
	}
	if c.sourceLeases == nil {
		c.sourceLeases = map[string]*refLease{}
		return
	}
	if c.sourceLeases[refName] == nil {
		c.sourceLeases[refName] = c.target.startLease(ctx, refName, c.own.ID, leaseDelay)
	}
	c.sourceLeases[refName].recordLoss(startedAt)
}

func (c *queuedCall) stopLeases() {
	var stopping sync.WaitGroup
	defer stopping.Wait()
	for _, lease := range c.sourceLeases {
		stopping.Go(lease.stop)
	}
	if c.lease != nil {
		c.lease.stop()
	}
}

// refLease controls the renewals of one lease.
type refLease struct {
	// recordLoss reports that another update of the ref has defeated the attempt that began at startedAt.
	recordLoss func(startedAt time.Time)
	// hasRenewed reports whether the first write of the lease has ended, also with an error.
	hasRenewed func() bool
	stop       func()
}

// startLease keeps refName reserved for holder from the end of delay until stop. The push that decides holder
// ends the lease by itself. Errors are ignored, because no answer depends on a lease.
func (t *target) startLease(ctx context.Context, refName string, holder repostate.MergeRequestID, delay time.Duration) *refLease {
	renewalContext, cancel := context.WithCancel(context.WithoutCancel(ctx)) // An attempt may outlast its call.
	// A canceled write can still apply, and would reserve the ref after its release.
	writeContext, cancelWrites := context.WithCancel(context.WithoutCancel(ctx))
	untilLoss, markContested := context.WithCancel(renewalContext)
	var renewals sync.WaitGroup
	var latencies latencyRange
	var margin skewMargin
	renewals.Go(func() {
		ctxtime.Sleep(renewalContext, delay)
		for firstSentAt := time.Now(); renewalContext.Err() == nil; {
			interval, lifetime := latencies.computeSchedule(time.Since(firstSentAt))
			renewals.Go(func() { // A slow renewal does not delay the next one.
				startedAt := time.Now()
				panicguard.RunPrefetch(func() { t.reserveRef(writeContext, refName, holder, lifetime+margin.getMargin()) })
				margin.firstRenewalAt.CompareAndSwap(nil, new(time.Now()))
				latencies.addLatency(time.Since(startedAt))
			})
			ctxtime.Sleep(renewalContext, interval)
			if reservedAt := margin.firstRenewalAt.Load(); reservedAt != nil && time.Since(*reservedAt) > maxUncontestedDuration {
				<-untilLoss.Done()
			}
		}
	})
	stop := func() {
		cancel()
		timeout := time.AfterFunc(minLeaseLifetime, cancelWrites)
		renewals.Wait()
		timeout.Stop()
		cancelWrites()
		isOwn := func(lease repostate.RefLease) bool {
			return lease.Ref == refName && lease.Holder == holder
		}
		if slices.ContainsFunc(t.repo.Log.NewCursor().State.RefLeases, isOwn) {
			releaseContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), minLeaseLifetime)
			defer cancel()
			t.reserveRef(releaseContext, refName, holder, 0)
		}
	}
	recordLoss := func(startedAt time.Time) {
		markContested()
		margin.recordLoss(startedAt)
	}
	return &refLease{recordLoss: recordLoss, hasRenewed: func() bool { return margin.firstRenewalAt.Load() != nil }, stop: stop}
}

// skewMargin prolongs a lease that pushes keep ignoring, because it has expired by the clock of their
// instance. Adding it to every lease would delay pushes as long after each crash. It is safe for concurrent use.
type skewMargin struct {
	firstRenewalAt atomic.Pointer[time.Time]
	// lossCount is the number of the lost attempts that began after firstRenewalAt.
	lossCount atomic.Int64
}

func (m *skewMargin) recordLoss(startedAt time.Time) {
	if firstRenewalAt := m.firstRenewalAt.Load(); firstRenewalAt != nil && startedAt.After(*firstRenewalAt) {
		m.lossCount.Add(1)
	}
}

// getMargin ignores the first loss, which a push from before the lease can cause. Two clocks differ by at most twice MaxClockSkew.
func (m *skewMargin) getMargin() time.Duration {
	return objstore.MaxClockSkew * time.Duration(min(max(m.lossCount.Load()-1, 0), 2))
}

func (t *target) reserveRef(ctx context.Context, refName string, holder repostate.MergeRequestID, lifetime time.Duration) {
	reserve := &repostate.ReserveRef{Ref: refName, Holder: holder, LifetimeSeconds: uint16(lifetime / time.Second)}
	write := t.repo.Committer.StartWrite(ctx, commit.Request{Actor: t.actor, CheckAccess: t.checkAccess})
	_, _ = write.CommitOperation(ctx, repostate.Operation{ReserveRef: reserve})
}

// latencyRange holds the extremes of the latencies of renewals. Their difference bounds
// the gap between two renewals in the log. It is safe for concurrent use.
type latencyRange struct {
	mutex                  sync.Mutex
	minLatency, maxLatency time.Duration
}

func (r *latencyRange) addLatency(latency time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.minLatency, r.maxLatency = min(cmp.Or(r.minLatency, latency), latency), max(r.maxLatency, latency)
}

// computeSchedule takes the age of the first renewal, which is a lower bound of the latency until one has ended.
func (r *latencyRange) computeSchedule(firstAge time.Duration) (interval, lifetime time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	maxLatency := min(cmp.Or(r.maxLatency, firstAge), maxLatencyRatio*r.minLatency+maxStallLatency)
	interval = min(max(minRenewalInterval, maxLatency/maxRenewalsPerUpload), maxLeaseLifetime/4)
	lifetime = max(minLeaseLifetime, 2*interval) + maxLatency - r.minLatency
	return interval, min(lifetime, maxLeaseLifetime)
}
