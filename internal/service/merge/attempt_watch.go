package merge

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/process/panicguard"
	"github.com/veltrane/packlog/internal/repository/repolog"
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

// watchAttempt returns the context for an attempt on the target's state. It ends when the attempt can no longer win,
// or when the schedule gives precedence to another builder. stop returns errAttemptLost or errAttemptPreempted in those cases.
// Like any canceled push, that of the attempt may have been accepted, so the call must look for its outcome in the log.
func (c *queuedCall) watchAttempt(ctx context.Context) (_ context.Context, stop func() error) {
	ctx, cancel := context.WithCancelCause(ctx)
	basis, schedule, isUnbatched, startedAt := *c.target, c.schedule, c.isUnbatched, time.Now()
	var watching sync.WaitGroup
	watching.Go(func() {
		panicguard.RunPrefetch(func() {
			for ctxtime.Sleep(ctx, max(minWatchInterval, time.Since(startedAt)/watchCountPerDoubling)) {
				state, err := basis.repo.Log.ReadState(ctx, repolog.Fresh)
				if err != nil {
					continue
				}
				if ref, err := basis.repo.Log.Refs.GetRef(ctx, state, basis.refName); err == nil && ref.Slot != basis.ref.Slot || state.EmptyMergeSlot > basis.state.Slot {
					ctxtime.Sleep(ctx, minWatchInterval) // If that push is the attempt's own, its verdict arrives meanwhile.
					cancel(errAttemptLost)
				} else if !isUnbatched && !schedule.isDue(time.Now(), c.countPrecedingLeases(state)) {
					cancel(errAttemptPreempted)
				}
			}
		})
	})
	return ctx, func() error {
		cancel(nil)
		watching.Wait()
		return context.Cause(ctx)
	}
}
