package repolog

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

const (
	// maxFailureCount is the number of failed steps without a new slot after
	// which waiting operations fail. A count, unlike a deadline, survives a pause of the process.
	maxFailureCount            = 3
	failureDelay    roundTrips = 4
)

// startCommitterLocked ensures that one goroutine works for the stored announcements.
func (l *Log) startCommitterLocked() {
	if !l.isCommitting {
		l.isCommitting = true
		l.client.startTask(l.runCommitter)
	}
}

// runCommitter runs the strategy's steps until no announcement waits.
func (l *Log) runCommitter(ctx context.Context) {
	runStep := l.client.options.Strategy.newStep(l)
	failureCount, failedSlot := 0, uint64(0)
	for l.continueCommitting() {
		err := errors.Join(runStep(ctx), ctx.Err())
		if err == nil {
			continue
		}
		if slot := l.GetCachedState().Slot; slot != failedSlot {
			failureCount, failedSlot = 0, slot
		}
		if failureCount++; failureCount >= maxFailureCount {
			l.failAnnouncements(err)
			failureCount = 0
		} else {
			ctxtime.Sleep(ctx, l.client.drawDuration(l.client.toDuration(failureDelay)))
		}
	}
}

func (l *Log) continueCommitting() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isCommitting = len(l.listStoredLocked()) > 0
	return l.isCommitting
}

func (l *Log) failAnnouncements(cause error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, announced := range l.listStoredLocked() {
		l.resolveLocked(announced, Result{}, fmt.Errorf("%w: %w", ErrOutcomeUnknown, cause))
	}
}

// proposeSlot is the commit step of every strategy. It decides proposals on
// the cached state and tries to create the next slot with the verdicts.
//
// Only a success proves what the slot holds. After any other reply the slot
// may be another writer's, this attempt's, or still empty, so the caller reads
// the log, and verdicts come only from there. A crash at any point leaves the
// slot whole or absent.
func (l *Log) proposeSlot(ctx context.Context, proposals []repostate.Proposal, isCombining bool, interval time.Duration) (won bool, err error) {
	current, _ := l.watchView()
	sentAt := time.Now()
	stamp := repostate.Stamp{Time: repostate.NewTimestamp(l.client.options.ReadWallClock()), WriterID: l.writerID, Combining: isCombining}
	record := current.state.Decide(proposals, stamp)
	record.IntervalMilliseconds = uint16(min(interval.Milliseconds(), math.MaxUint16))
	isHeartbeat := isCombining && len(proposals) == 0
	if len(record.Decisions) == 0 && !isHeartbeat || record.Slot <= current.head || current.rollbackErr != nil {
		return false, current.rollbackErr
	}
	l.proposedSlot.Store(record.Slot)
	err = l.client.store.Create(ctx, keys.GetSlotKey(l.name, record.Slot), record.Encode())
	switch {
	case err == nil:
		l.observeHead(record.Slot, sentAt)
		l.publishRecord(record)
		return true, nil
	case errors.Is(err, objstore.ErrExists):
		l.observeHead(record.Slot, time.Time{})
		return false, nil
	default:
		_, syncErr := l.Sync(ctx)
		return false, errors.Join(fmt.Errorf("create slot %d of %s: %w", record.Slot, l.name, err), syncErr)
	}
}
