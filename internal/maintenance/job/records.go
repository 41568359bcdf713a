package job

import (
	"context"
	"time"

	"github.com/veltrane/packlog/internal/repository/repostate"
)

// oldRecordRunLength consecutive old records end a backward scan. A shorter
// run may come from a writer whose clock is behind, and counts as recent.
const oldRecordRunLength = 8

// VisitRecentOperations visits the accepted operations in slots first through
// last that are younger than period, newest slot first.
func (r *Run) VisitRecentOperations(
	ctx context.Context, first, last uint64, period time.Duration, visit func(slot uint64, operation *repostate.Operation),
) error {
	if period == 0 {
		return nil
	}
	var pending []*repostate.SlotRecord
	for record, err := range r.Repository.Log.History.ReadRecordsBackward(ctx, first, last) {
		if err != nil {
			return err
		}
		if pending = append(pending, record); HasElapsed(period, record.Time.ToTime(), r.Clock.ReadTime()) {
			if len(pending) == oldRecordRunLength {
				break
			}
			continue
		}
		for _, recent := range pending {
			for _, decision := range recent.Decisions {
				if decision.Verdict.IsAccepted() {
					visit(recent.Slot, decision.Operation)
				}
			}
		}
		pending = pending[:0]
	}
	return nil
}
