package logreader

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/repository/logruntime"
)

const (
	// maxConcurrentRounds and Activity.getRoundInterval bound the requests of one Reader, however many callers sync.
	maxConcurrentRounds = 8
	// backgroundSyncInterval is the age of a round from which another is likely to find a newer slot.
	backgroundSyncInterval logruntime.RoundTrips = 0.5
)

// syncRound is one search for the head, shared by the callers that arrived before it began.
type syncRound struct {
	// number counts the rounds of the Reader in the order of their start.
	number uint64
	done   chan struct{}
	err    error
}

// roundScheduler lets concurrent callers share the rounds of a Reader. It is safe for concurrent use.
type roundScheduler struct {
	runtime *logruntime.Runtime
	// findHead is the work of one round.
	findHead func(context.Context) error
	// getInterval returns the least time between the starts of two rounds.
	getInterval func(runningRoundCount int) time.Duration
	// permits bounds the rounds in flight.
	permits chan struct{}
	// completedRoundNumber is the highest number of a round that succeeded.
	startedRoundCount, completedRoundNumber atomic.Uint64

	mutex sync.Mutex
	// next is the round that has not sent a request yet, and running the newest one in flight.
	next, running *syncRound
	lastStartAt   time.Time
}

// joinAnyRound returns a round in flight, or else a new one. It suits callers
// that want newer slots but need no proof that they have the newest.
func (s *roundScheduler) joinAnyRound() *syncRound { return s.joinRoundAfter(0) }

// scheduleRound starts a round that sends its first request after this call.
func (s *roundScheduler) scheduleRound() { s.joinRoundAfter(math.MaxUint64) }

// joinRoundAfter returns the round in flight if that follows the first roundCount, and otherwise the next one.
// The reply to an earlier round may predate a push that the caller knows of.
func (s *roundScheduler) joinRoundAfter(roundCount uint64) *syncRound {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.running != nil && s.running.number > roundCount {
		return s.running
	}
	if s.next == nil {
		round, lastStartAt := &syncRound{done: make(chan struct{})}, s.lastStartAt
		s.next = round
		s.runtime.StartTask(func(ctx context.Context) {
			ctxtime.SleepUntil(ctx, lastStartAt.Add(s.getInterval(len(s.permits))))
			s.runRound(ctx, round)
		})
	}
	return s.next
}

// isSyncDue reports whether no round has started within backgroundSyncInterval.
func (s *roundScheduler) isSyncDue() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.runtime.GetAge(s.lastStartAt) > backgroundSyncInterval
}

// startBackgroundSync starts a round if one is due.
func (s *roundScheduler) startBackgroundSync() {
	if s.isSyncDue() {
		s.scheduleRound()
	}
}

// isFirstRoundPending reports whether a round is scheduled or in flight, and none has succeeded.
func (s *roundScheduler) isFirstRoundPending() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.completedRoundNumber.Load() == 0 && (s.running != nil || s.next != nil)
}

func (s *roundScheduler) runRound(ctx context.Context, round *syncRound) {
	s.permits <- struct{}{}
	s.mutex.Lock()
	round.number = s.startedRoundCount.Add(1)
	s.next, s.running, s.lastStartAt = nil, round, time.Now()
	s.mutex.Unlock()
	round.err = s.findHead(ctx)
	s.mutex.Lock()
	if s.running == round {
		s.running = nil
	}
	if round.err == nil {
		s.completedRoundNumber.Store(max(s.completedRoundNumber.Load(), round.number))
	}
	s.mutex.Unlock()
	<-s.permits
	close(round.done)
}
