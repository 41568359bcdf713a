package logevent

import (
	"context"
	"slices"

	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// IsRepeatedCancellation reports whether the accepted decision at index in record cancels a rename that was already canceled, and so changed nothing.
func IsRepeatedCancellation(ctx context.Context, log *repolog.Log, record *repostate.Record, index int) (bool, error) {
	if !isCancellation(record.Decisions[index]) {
		return false, nil
	}
	// The repository was frozen after the slot on which the cancellation was validated.
	for earlier, err := range log.ReadRecords(ctx, record.Decisions[index].Operation.ValidatedAt+1, record.Slot-1) {
		if err != nil || slices.ContainsFunc(earlier.Decisions, isCancellation) {
			return err == nil, err
		}
	}
	return slices.ContainsFunc(record.Decisions[:index], isCancellation), nil
}

func isCancellation(decision repostate.Decision) bool {
	return decision.Verdict.IsAccepted() && decision.Operation.Freeze != nil && decision.Operation.Freeze.Target == ""
}
