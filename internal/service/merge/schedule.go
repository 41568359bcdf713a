package merge

import (
	"math"
	"math/bits"
	"time"

	"github.com/veltrane/packlog/internal/repository/repostate"
)

const (
	// takeoverDelay is the wait for the batch of an older request, or for its lease. It exceeds leaseDelay,
	// so the lease of a running builder precedes that of a takeover at any latency of the store.
	takeoverDelay = leaseDelay + 400*time.Millisecond
	// rankDelay is added for each doubling of the older requests, so that few calls compete for the lease.
	rankDelay = time.Second
	// maxRank is the largest number of older requests that a call counts. The calls with that rank add up to maxJitter.
	maxRank   = 8
	maxJitter = 3 * time.Second
	// backoffFactor multiplies the wait for each preceding lease, whose holder may be stalled or only slow.
	// The number of concurrent attempts therefore grows with the logarithm of their duration.
	backoffFactor      = 2.5
	maxBackoffExponent = 8
)

// buildSchedule decides when a queued call builds a batch. It does no I/O. See journal/merge-builders.md.
type buildSchedule struct {
	// rank is the number of older pending requests. A call with rank 0 builds before it has a lease, and any other after.
	rank int
	// startedAt is the time of the call's last ranking, of the first preceding lease, or of the end of the last one.
	startedAt time.Time
	// delay applies while no lease precedes the call's, and baseDelay is the base of the backoff otherwise.
	delay, baseDelay time.Duration
	leaseCount       int
	// holdsLease makes the call due at once if no lease precedes its own, because every other call then waits for it.
	holdsLease bool
}

// newBuildSchedule returns the schedule of the request with id. extraDelay postpones the first attempt, and then the lease for it.
func newBuildSchedule(now time.Time, id repostate.MergeRequestID, rank int, extraDelay time.Duration) buildSchedule {
	delay := extraDelay
	if rank > 0 {
		delay += extraDelay + takeoverDelay + rankDelay*time.Duration(bits.Len(uint(rank))-1)
	}
	if rank >= maxRank {
		delay += maxJitter * time.Duration(id[7]) / math.MaxUint8
	}
	return buildSchedule{rank: rank, startedAt: now, delay: delay, baseDelay: max(delay, takeoverDelay)}
}

// setLeases records the number of leases that precede the call's, and whether the log has that of the call. If the last one has ended without
// a batch, the old calls are probably about to time out, so the one with the lowest callAge takes over first. The end of any other lease postpones nothing.
func (s *buildSchedule) setLeases(now time.Time, leaseCount int, holdsLease bool, callAge time.Duration) {
	if s.leaseCount > 0 && leaseCount == 0 {
		s.startedAt, s.delay = now, min(s.delay, callAge)
	} else if s.leaseCount == 0 && leaseCount > 0 {
		s.startedAt = now
	}
	s.leaseCount, s.holdsLease = leaseCount, holdsLease
}

// isDue reports whether the call may build while leaseCount leases precede its own.
func (s buildSchedule) isDue(now time.Time, leaseCount int) bool {
	if leaseCount == 0 {
		return s.holdsLease || now.Sub(s.startedAt) >= s.delay
	}
	return now.Sub(s.startedAt) >= time.Duration(float64(s.baseDelay)*math.Pow(backoffFactor, float64(min(leaseCount, maxBackoffExponent))))
}
