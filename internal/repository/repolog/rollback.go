package repolog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// A store that loses acknowledged writes, or is restored from a backup, rolls the log back under
// a warm Reader, which would then serve refs that the bucket lacks. Such a store has failed a request,
// or got none for longer than maxProbeAge. So the last slot that was applied before each interruption
// or gap of that length is suspect until it has been read again. See journal/lost-slots.md.

// rollbackGuard tracks the suspect slots of a Reader, and fails all its requests once one is lost.
type rollbackGuard struct {
	// interruptionCount is the Client's count when it last made a slot suspect, and
	// confirmedCount its count at the start of the last complete confirmation.
	interruptionCount, confirmedCount atomic.Uint64

	mutex sync.Mutex
	// suspects is ordered oldest first. Only a confirmation removes an entry.
	suspects []suspectSlot
	// lastSuspectSlot keeps a slot from being checked after every gap.
	lastSuspectSlot uint64
	err             error
}

// appliedSlot identifies the content of a slot.
type appliedSlot struct {
	slot  uint64
	stamp repostate.Stamp
}

// suspectSlot needs a read that is sent after interruptionCount interruptions.
type suspectSlot struct {
	appliedSlot
	interruptionCount uint64
}

func getAppliedSlot(state *repostate.State) appliedSlot {
	return appliedSlot{slot: state.Slot, stamp: state.Stamp}
}

// guardStore returns a store that sends no request and passes no reply after a rollback was detected.
func (r *Reader) guardStore(store objstore.Store) objstore.Store {
	return objstore.Intercept(store, func(ctx context.Context, _ objstore.Request, send objstore.Sender) (objstore.Response, error) {
		if err := r.guard.getError(); err != nil {
			return objstore.Response{}, err
		}
		response, err := send(ctx)
		r.suspectAfterInterruption() // The reply may be a slot of another history.
		return response, cmp.Or(r.guard.getError(), err)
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
		g.appendSuspectLocked(state, 0)
	}
}

func (g *rollbackGuard) appendSuspectLocked(state *repostate.State, interruptionCount uint64) {
	if state.Slot == 0 {
		return
	}
	added := suspectSlot{getAppliedSlot(state), interruptionCount}
	g.suspects = append(slices.DeleteFunc(g.suspects, added.supersedes), added)
	g.lastSuspectSlot = max(g.lastSuspectSlot, state.Slot)
}

// supersedes reports whether a confirmation of s also confirms other.
func (s suspectSlot) supersedes(other suspectSlot) bool {
	return s.appliedSlot == other.appliedSlot && s.interruptionCount >= other.interruptionCount
}

func (g *rollbackGuard) removeSuspect(confirmed suspectSlot) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.suspects = slices.DeleteFunc(g.suspects, confirmed.supersedes)
}

func (g *rollbackGuard) listSuspects() []suspectSlot {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return slices.Clone(g.suspects)
}

// IsRolledBack reports whether the store has lost a slot that the Reader has applied, or a Reset has replaced its state. The caller then opens a new Log.
func (r *Reader) IsRolledBack() bool { return r.guard.getError() != nil || r.isOutdated.Load() }

// suspectAfterSlowRequest covers a request that was sent on state and may have been retried across an outage.
func (r *Reader) suspectAfterSlowRequest(state *repostate.State, sentAt time.Time) {
	if r.client.getAge(sentAt) > maxProbeAge {
		r.recordPossibleRestart()
		r.guard.addSuspect(state)
	}
}

// startRollbackCheck confirms the slot of an old position in the background, unless the caller expectsProof by its own
// requests. The returned function takes whether those have proven the slot, and otherwise waits for that confirmation.
func (r *Reader) startRollbackCheck(known position, expectsProof bool) (awaitConfirmation func(isProven bool) error) {
	r.suspectAfterSlowRequest(known.state, known.freshAt)
	interruptionCount := r.client.interruptionCount.Load()
	awaitResult := startOptionalTask(r.client, !expectsProof, r.confirmSuspectSlots)
	return func(isProven bool) error {
		if !isProven {
			return awaitResult()
		}
		r.guard.removeSuspect(suspectSlot{getAppliedSlot(known.state), interruptionCount})
		return r.guard.getError()
	}
}

// confirmSuspectSlots returns nil only if the store still has every suspect slot.
func (r *Reader) confirmSuspectSlots(ctx context.Context) error {
	interruptionCount := r.client.interruptionCount.Load()
	r.suspectAfterInterruption()
	suspects := r.guard.listSuspects()
	for _, suspect := range suspects {
		if err := r.confirmSuspect(ctx, suspect); err != nil {
			return err
		}
	}
	if interruptionCount > r.guard.confirmedCount.Load() {
		// A reply from before the interruption may have been applied after it.
		newest := suspectSlot{getAppliedSlot(r.getState()), interruptionCount}
		if newest.slot > 0 && !slices.Contains(suspects, newest) {
			if err := r.confirmSuspect(ctx, newest); err != nil {
				return err
			}
		}
		r.guard.confirmedCount.Store(interruptionCount)
	}
	return r.guard.getError()
}

// confirmSuspect is confirmSlot, but concurrent callers share its request.
func (r *Reader) confirmSuspect(ctx context.Context, suspect suspectSlot) error {
	result := make(chan error, 1)
	r.client.startTask(func(clientContext context.Context) {
		_, err, _ := r.reads.Do(fmt.Sprint("confirm ", suspect.slot, suspect.interruptionCount), func() (any, error) {
			return nil, r.confirmEvidence(clientContext, &slotEvidence{appliedSlot: suspect.appliedSlot, isFromCheckpoint: suspect.slot == r.appliedCheckpointSlot.Load()})
		})
		if err == nil {
			r.guard.removeSuspect(suspect)
		}
		result <- err
	})
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// confirmSlot reads an applied slot again, and compares its stamp.
func (r *Reader) confirmSlot(ctx context.Context, applied appliedSlot) error {
	isStored, err := r.hasStoredStamp(ctx, applied)
	if errors.Is(err, objstore.ErrNotFound) {
		isStored, err = r.refillGap(ctx, applied.slot)
	}
	if errors.Is(err, repostate.ErrDamaged) {
		return fmt.Errorf("%w (run 'packlog verify'; see docs/maintenance.md)", err)
	}
	if err != nil || isStored {
		return err
	}
	return r.reportLostSlot(ctx, applied.slot)
}

// reportLostSlot fails the Reader, and returns its error.
func (r *Reader) reportLostSlot(ctx context.Context, slot uint64) error {
	r.client.options.Logger.ErrorContext(ctx, "the store has lost an acknowledged slot", "repository", r.name, "slot", slot)
	err := fmt.Errorf("%w: it has lost slot %d of %s", objstore.ErrUnavailable, slot, r.name)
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
	r.position.freshAt, r.position.listedAt, r.position.writtenAt = time.Time{}, time.Time{}, time.Time{}
}
