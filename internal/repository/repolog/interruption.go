package repolog

import (
	"cmp"
	"context"
	"errors"

	"github.com/veltrane/packlog/internal/objstore"
)

// An interruption is a failed attempt of a store request of any log of the Client. The store may have
// restarted then, however briefly. See journal/bug-lost-slot-then-retried-write.md.

// countInterruptions returns a store whose failed attempts raise interruptionCount. A store that throttles is running.
func (c *Client) countInterruptions(store objstore.Store) objstore.Store {
	handleFailure := func(err error) {
		if errors.Is(err, objstore.ErrTransient) && !errors.Is(err, objstore.ErrThrottled) {
			c.interruptionCount.Add(1)
		}
	}
	return objstore.Intercept(store, func(ctx context.Context, _ objstore.Request, send objstore.Sender) (objstore.Response, error) {
		if ctx.Value(expectedDamageKey{}) == nil {
			return send(objstore.WithFailureHook(ctx, handleFailure))
		}
		return send(objstore.WithFailureHook(ctx, func(err error) {
			if !MayReportDamage(err) {
				handleFailure(err)
			}
		}))
	})
}

// suspectAfterInterruption makes the last applied slot suspect, once for each value of interruptionCount.
func (r *Reader) suspectAfterInterruption() {
	count, g := r.client.interruptionCount.Load(), r.guard
	if count == g.interruptionCount.Load() {
		return
	}
	r.recordPossibleRestart()
	state := r.getState()
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if count > g.interruptionCount.Load() {
		g.appendSuspectLocked(state, count)
		g.interruptionCount.Store(count)
	}
}

// writeOnConfirmedSlots calls write, which stores an object that follows from the applied slots, and returns its
// error. Before each attempt it confirms the suspect slots: the object would turn their loss into a gap, or hide it.
// An error of checkRetry, which may be nil, ends the attempts after an interruption.
func (r *Reader) writeOnConfirmedSlots(ctx context.Context, write, checkRetry func(context.Context) error) error {
	if err := r.confirmSuspectSlots(ctx); err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(ctx) // The parts of a multipart upload are retried concurrently.
	defer cancel(nil)
	err := write(objstore.WithRetryCondition(ctx, func(failure error) bool {
		err := r.confirmSuspectSlots(ctx)
		if err == nil && checkRetry != nil && !errors.Is(failure, objstore.ErrThrottled) {
			err = checkRetry(ctx)
		}
		if err != nil {
			cancel(err)
		}
		return ctx.Err() == nil
	}))
	if err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	return nil
}

// checkNoLaterSlot returns objstore.ErrExists if the log continues after slot. A write of slot could then only fill a gap.
func (r *Reader) checkNoLaterSlot(ctx context.Context, slot uint64) error {
	listing, err := r.listLog(ctx)
	if err == nil && listing.head > slot {
		return objstore.ErrExists
	}
	return err
}
