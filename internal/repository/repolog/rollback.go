package repolog

import (
	"context"
	"errors"
	"fmt"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// A store that loses acknowledged writes, or is restored from a backup, rolls the
// log back under a warm Log. Such a Log would serve refs that the bucket lacks and write
// slots after a gap, so it fails for good instead. It checks beside each listing: the
// store's outage makes every view too old for probes. See journal/lost-slots.md.

// IsRolledBack reports whether the store has lost a slot that the Log has applied. The caller then opens a new Log.
func (l *Log) IsRolledBack() bool {
	current, _ := l.watchView()
	return current.rollbackErr != nil
}

// startRollbackCheck runs checkForRollback in the background, once for each slot.
func (l *Log) startRollbackCheck(current view) {
	if current.state.Slot > current.confirmedSlot {
		l.client.startTask(func(ctx context.Context) {
			_, _, _ = l.reads.Do("rollback", func() (any, error) { return nil, l.checkForRollback(ctx, current.state) })
		})
	}
}

// checkForRollback reads the slot of state again, and compares its stamp.
func (l *Log) checkForRollback(ctx context.Context, state *repostate.State) error {
	record, err := l.ReadRecord(ctx, state.Slot)
	if err != nil && !errors.Is(err, objstore.ErrNotFound) {
		return err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if err == nil && record.Stamp == state.Stamp {
		l.view.confirmedSlot = state.Slot
	} else if l.view.rollbackErr == nil {
		l.view.rollbackErr = fmt.Errorf("%w: it has lost slot %d of %s", objstore.ErrUnavailable, state.Slot, l.name)
		l.client.options.Logger.ErrorContext(ctx, "the store has lost an acknowledged slot", "repository", l.name, "slot", state.Slot)
	}
	return l.view.rollbackErr
}
