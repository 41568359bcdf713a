package repolog

import (
	"cmp"
	"context"
	"time"

	"github.com/veltrane/packlog/internal/process/pause"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// IsCreatedDuringPause reports whether state.CreatedSlot follows the start of a pause during which the request of ctx may have waited.
func (l *Log) IsCreatedDuringPause(ctx context.Context, state *repostate.State) (bool, error) {
	pausedAt := pause.GetRecentStart(ctx)
	if pausedAt.IsZero() || state.CreatedAt.ToTime().Before(l.toWallTime(pausedAt).Add(-maxClockDifference)) {
		return false, nil
	}
	return l.isSlotAfterInstant(ctx, state.CreatedSlot, pausedAt)
}

// CheckNameNotReusedDuringPause returns ErrUnorderedChange if the name was both taken and freed, in either order, during a pause in which the
// request of ctx may have waited. Those slots may hold its repetition and the rollback. See journal/bug-paused-lifecycle-call-applies-late.md.
func (l *Log) CheckNameNotReusedDuringPause(ctx context.Context, state *repostate.State) error {
	pausedAt := pause.GetRecentStart(ctx)
	if isLater, err := l.IsCreatedDuringPause(pause.WithStart(ctx, pausedAt), state); err != nil || !isLater {
		return err
	}
	if isLater, err := l.isSlotAfterInstant(ctx, state.DeletedSlot, pausedAt); err != nil || !isLater {
		return err
	}
	if isLater, err := l.isSlotAfterInstant(ctx, max(state.CreatedSlot, state.DeletedSlot), pausedAt.Add(pause.MaxStartError)); err != nil || isLater {
		return cmp.Or(err, ErrUnorderedChange)
	}
	return nil
}

// isSlotAfterInstant reports whether the clock of its writer or of the store places slot after instant. It reports false for slot 0.
func (l *Log) isSlotAfterInstant(ctx context.Context, slot uint64, instant time.Time) (bool, error) {
	if slot == 0 {
		return false, nil
	}
	return l.isSlotAfter(ctx, slot, l.toWallTime(instant), l.client.options.StoreClock.GetMaxStoreTime(instant))
}
