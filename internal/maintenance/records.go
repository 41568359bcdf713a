package maintenance

import (
	"context"
	"time"

	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// oldRecordRunLength consecutive old records end a backward scan. A shorter
// run may come from a writer whose clock is behind, and counts as recent.
const oldRecordRunLength = 8

// visitRecentOperations visits the accepted operations in slots first through
// last that are younger than period, newest slot first.
func (c *collection) visitRecentOperations(
	ctx context.Context, first, last uint64, period time.Duration, visit func(slot uint64, operation *repostate.Operation),
) error {
	if period == 0 {
		return nil
	}
	var pending []*repostate.Record
	for record, err := range c.repository.Log.ReadRecordsBackward(ctx, first, last) {
		if err != nil {
			return err
		}
		if pending = append(pending, record); hasElapsed(period, record.Time.ToTime(), c.readTime()) {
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

// visitRecentRetirements visits the keys.GetIdentity of each pack that stopped being live or pinned in
// slots first through last, within the grace period. It can ignore Delete: a
// pin covers a deleted repository's packs for at least that long.
func (c *collection) visitRecentRetirements(ctx context.Context, first, last uint64, visit func(identity string)) error {
	hasUnpin := false
	err := c.visitRecentOperations(ctx, first, last, c.policy.Grace, func(_ uint64, operation *repostate.Operation) {
		var inputs []string
		switch {
		case operation.Replace != nil:
			inputs = operation.Replace.Inputs
		case operation.Retire != nil:
			inputs = operation.Retire.Inputs
		case operation.Unpin != nil:
			hasUnpin = true
		}
		for _, key := range inputs {
			visit(keys.GetIdentity(key))
		}
	})
	if err != nil || !hasUnpin {
		return err
	}
	return c.visitUnpinnedPacks(ctx, visit)
}
