package repolog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// A store that loses acknowledged writes, or is restored from a backup, rolls the log back under
// a warm Reader, which would then serve refs that the bucket lacks. Such a store was unreachable
// for longer than maxProbeAge. So the last slot that was applied before each gap of that
// length is suspect until it has been read again. See journal/lost-slots.md.

// rollbackGuard tracks the suspect slots of a Reader, and fails all its requests once one is lost.
type rollbackGuard struct {
	mutex sync.Mutex
	// suspects is ordered oldest first. Only a confirmation removes an entry.
	suspects []appliedSlot
	// lastSuspectSlot keeps a slot from being checked twice.
	lastSuspectSlot uint64
	err             error
}

// appliedSlot identifies the content of a slot.
type appliedSlot struct {
	slot  uint64
	stamp repostate.Stamp
}

func getAppliedSlot(state *repostate.State) appliedSlot {
	return appliedSlot{slot: state.Slot, stamp: state.Stamp}
}

// wrapStore returns a store that sends no request and passes no reply after a rollback was detected.
func (g *rollbackGuard) wrapStore(store objstore.Store) objstore.Store {
	return objstore.Intercept(store, func(ctx context.Context, _ objstore.Request, send objstore.Sender) (objstore.Response, error) {
		if err := g.getError(); err != nil {
			return objstore.Response{}, err
		}
		response, err := send(ctx)
		return response, cmp.Or(g.getError(), err)
	})
}

func (g *rollbackGuard) getError() error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.err
}

func (g *rollbackGuard) setError(err error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.err = err
}

func (g *rollbackGuard) addSuspect(state *repostate.State) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if state.Slot > g.lastSuspectSlot {
		g.suspects, g.lastSuspectSlot = append(g.suspects, getAppliedSlot(state)), state.Slot
	}
}

func (g *rollbackGuard) removeSuspect(confirmed appliedSlot) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.suspects = slices.DeleteFunc(g.suspects, func(suspect appliedSlot) bool { return suspect == confirmed })
}

func (g *rollbackGuard) listSuspects() []appliedSlot {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return slices.Clone(g.suspects)
}

// IsRolledBack reports whether the store has lost a slot that the Reader has applied. The caller then opens a new Log.
func (r *Reader) IsRolledBack() bool { return r.guard.getError() != nil }

// suspectAfterSlowRequest covers a request that was sent on state and may have been retried across an outage.
func (r *Reader) suspectAfterSlowRequest(state *repostate.State, sentAt time.Time) {
	if r.client.getAge(sentAt) > maxProbeAge {
		r.guard.addSuspect(state)
	}
}

// startRollbackCheck confirms the slot of an old position in the background, and returns a function that waits
// for the outcome, unless its listing already shows that slot's content.
func (r *Reader) startRollbackCheck(known position) (awaitConfirmation func(logListing) error) {
	r.suspectAfterSlowRequest(known.state, known.freshAt)
	result := make(chan error, 1)
	r.client.startTask(func(ctx context.Context) { result <- r.confirmSuspectSlots(ctx) })
	awaitResult, applied := sync.OnceValue(func() error { return <-result }), getAppliedSlot(known.state)
	return func(listing logListing) error {
		frame := r.frames.getFrame(applied.slot)
		if !repostate.HasStamp(frame, applied.slot, applied.stamp) || !listing.newestSlot.HasContent(frame) {
			return awaitResult()
		}
		r.guard.removeSuspect(applied)
		return r.guard.getError()
	}
}

// confirmSuspectSlots returns nil only if the store still has every suspect slot.
func (r *Reader) confirmSuspectSlots(ctx context.Context) error {
	for _, suspect := range r.guard.listSuspects() {
		_, err, _ := r.reads.Do(fmt.Sprint("confirm ", suspect.slot), func() (any, error) { return nil, r.confirmSlot(r.client.ctx, suspect) })
		if err != nil {
			return err
		}
	}
	return ctx.Err()
}

// confirmSlot reads an applied slot again, and compares its stamp.
func (r *Reader) confirmSlot(ctx context.Context, applied appliedSlot) error {
	isStored, err := r.hasStoredStamp(ctx, applied)
	if err != nil && !errors.Is(err, objstore.ErrNotFound) {
		return err
	}
	if isStored {
		r.guard.removeSuspect(applied)
		return nil
	}
	r.client.options.Logger.ErrorContext(ctx, "the store has lost an acknowledged slot", "repository", r.name, "slot", applied.slot)
	err = fmt.Errorf("%w: it has lost slot %d of %s", objstore.ErrUnavailable, applied.slot, r.name)
	r.guard.setError(err)
	r.expirePosition()
	return err
}

// hasStoredStamp reads only the start of a slot that matches, because that of a fork holds all its refs.
func (r *Reader) hasStoredStamp(ctx context.Context, applied appliedSlot) (bool, error) {
	prefix, err := r.store.Get(ctx, keys.GetSlotKey(r.name, applied.slot), objstore.Range{Length: repostate.RecordPrefixSize})
	if err != nil || repostate.HasStamp(prefix, applied.slot, applied.stamp) {
		return err == nil, err
	}
	record, err := r.ReadRecord(ctx, applied.slot)
	return err == nil && record.Stamp == applied.stamp, err
}

// expirePosition makes the next caller that needs a recent state send a request.
func (r *Reader) expirePosition() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.position.freshAt, r.position.writtenAt = time.Time{}, time.Time{}
}
