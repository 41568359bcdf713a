package api

import (
	"slices"

	"github.com/veltrane/packlog/internal/repository/logevent"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// skipPurgedHistory moves after to the deletion of a repository that cannot be restored, if the credential was issued
// after that deletion: it may belong to the name's next owner. See journal/bugs/later-token-reads-purged-history.md.
func (c *call) skipPurgedHistory(after logevent.Position, state *repostate.State) (logevent.Position, error) {
	isRestorable := slices.ContainsFunc(state.Pins, func(pin repostate.Pin) bool { return pin.Holder == "" && pin.Slot >= state.FirstSlot })
	if state.Status != repostate.Deleted || isRestorable || after.Slot > state.DeletedSlot {
		return after, nil
	}
	record, err := c.repo.Log.History.ReadRecord(c.ctx, state.DeletedSlot)
	if err != nil || !c.grant.IssuedAt.After(record.Time.ToTime()) {
		return after, err
	}
	index := slices.IndexFunc(record.Decisions, func(decision repostate.Decision) bool {
		return decision.Verdict.IsAccepted() && decision.Operation.Delete != nil
	})
	switch {
	case index > 0 && (after.Slot < record.Slot || after.Index < index-1):
		return logevent.Position{Slot: record.Slot, Index: index - 1}, nil
	case after.Slot < record.Slot:
		return logevent.GetEndOfSlot(record.Slot - 1), nil
	}
	return after, nil
}
