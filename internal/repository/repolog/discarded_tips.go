package repolog

import (
	"context"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// maxDiscardedTipCount bounds the store requests of ListDiscardedTips.
const maxDiscardedTipCount = 16

// ListDiscardedTips takes the arguments of a CheckMergeNotRolledBack that returned ErrUnorderedChange. It returns the values of ref
// before each rewind that may follow the arrival, or that error if they are too many or the repository was deleted.
func (l *Log) ListDiscardedTips(ctx context.Context, state *repostate.State, ref repostate.Ref) (tips []object.ID, _ error) {
	observation, _ := l.observeFirstState(ctx, state)
	arrival := observation.arrival.includePause()
	cutoff := l.toWallTime(arrival.time).Add(-maxClockDifference)
	if state.DeletedSlot > arrival.knownHead && !state.CreatedAt.ToTime().Before(cutoff) {
		return nil, ErrUnorderedChange
	}
	for lastSlot := min(ref.Slot, state.LastDiscardSlot); len(tips) <= maxDiscardedTipCount; {
		slot, err := l.requests.findRefChange(ctx, ref.Name, true, lastSlot, cutoff)
		if err != nil || slot <= arrival.knownHead {
			return tips, err
		}
		if len(tips) > 0 {
			if mayFollow, err := l.mayFollowArrival(ctx, slot, arrival); err != nil || !mayFollow {
				return tips, err
			}
		}
		record, err := l.ReadRecord(ctx, slot)
		if err != nil {
			return nil, reportGap(err)
		}
		tips, lastSlot = appendOldValues(tips, record, ref.Name), slot-1
	}
	return nil, ErrUnorderedChange
}

func appendOldValues(ids []object.ID, record *repostate.Record, refName string) []object.ID {
	for _, decision := range record.Decisions {
		if !decision.Verdict.IsAccepted() || decision.Operation.Push == nil {
			continue
		}
		for _, update := range decision.Operation.Push.Updates {
			if update.Name == refName && update.MayDiscardObjects() {
				ids = append(ids, update.Old)
			}
		}
	}
	return ids
}
