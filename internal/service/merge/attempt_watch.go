package merge

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/process/panicguard"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

const (
	// minWatchInterval separates the reads of the log during an attempt. The interval grows to 1/watchCountPerDoubling of the attempt's age.
	minWatchInterval      = 500 * time.Millisecond
	watchCountPerDoubling = 16
)

var (
	errAttemptLost      = errors.New("the log has accepted a push that makes the attempt stale")
	errAttemptPreempted = errors.New("the lease of another builder precedes that of the call")
)

// attemptWatch cancels an attempt that can no longer win, or to which the schedule prefers another builder.
type attemptWatch struct {
	cancel   context.CancelCauseFunc
	getCause func() error
	watching sync.WaitGroup
	// isAccepted prevents the cancellation. The author of an accepted push still confirms its pack, and stores it again if the store has lost it.
	isAccepted atomic.Bool
}

// watchAttempt returns the context for an attempt on the target's state.
// Like any canceled push, that of the attempt may still be accepted, so the call must look for its outcome in the log.
func (c *queuedCall) watchAttempt(ctx context.Context) (context.Context, *attemptWatch) {
	ctx, cancel := context.WithCancelCause(ctx)
	watch := &attemptWatch{cancel: cancel, getCause: func() error { return context.Cause(ctx) }}
	basis, schedule, isPreemptible, startedAt := *c.target, c.schedule, !c.isUnbatched, time.Now()
	watch.watching.Go(func() {
		panicguard.RunPrefetch(func() {
			for ctxtime.Sleep(ctx, max(minWatchInterval, time.Since(startedAt)/watchCountPerDoubling)) && !watch.isAccepted.Load() {
				state, err := basis.repo.Log.ReadState(ctx, repolog.Fresh)
				switch {
				case err != nil:
				case basis.isOutdatedIn(ctx, state):
					ctxtime.Sleep(ctx, minWatchInterval) // If that push is the attempt's own, its verdict arrives meanwhile.
					watch.cancelUnlessAccepted(errAttemptLost)
				case isPreemptible && !schedule.isDue(time.Now(), c.countPrecedingLeases(state)):
					watch.cancelUnlessAccepted(errAttemptPreempted)
				case c.holdsLease(state): // Every other lease follows it, also once it has expired.
					isPreemptible = false
				}
			}
		})
	})
	return ctx, watch
}

func (w *attemptWatch) markAccepted() { w.isAccepted.Store(true) }

func (w *attemptWatch) cancelUnlessAccepted(cause error) {
	if !w.isAccepted.Load() {
		w.cancel(cause)
	}
}

// stop returns errAttemptLost or errAttemptPreempted if the watch has canceled the attempt.
func (w *attemptWatch) stop() error {
	w.cancel(nil)
	w.watching.Wait()
	return w.getCause()
}

// isOutdatedIn reports whether state rejects a batch that was built on the state of t. It is false if the ref is unreadable.
func (t *target) isOutdatedIn(ctx context.Context, state *repostate.State) bool {
	ref, err := t.repo.Log.Refs.GetRef(ctx, state, t.refName)
	return err == nil && ref.Slot != t.ref.Slot || state.EmptyMergeSlot > t.state.Slot
}
