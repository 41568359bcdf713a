package commit

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// findRejectionUnderFormerName looks id up in the receipts of the former names of scan, which outlast a rename.
// They cover the rejections that follow a freeze, and those that precede the scanned slots.
func (w *Write) findRejectionUnderFormerName(ctx context.Context, scan *formerRequests, id repostate.RequestID, cutoff time.Time) (*slotAddress, error) {
	isVisited := make(map[slotAddress]bool)
	for freeze := scan.origin; freeze.name != "" && !isVisited[freeze] && w.request.CopyHints.ReadFormerState != nil; {
		isVisited[freeze] = true
		state, err := w.request.CopyHints.ReadFormerState(ctx, freeze.name)
		if errors.Is(err, repostate.ErrDamaged) { // That name replays no rejection either.
			break
		} else if err != nil {
			return nil, err
		}
		isReused := state.CreatedSlot > freeze.slot
		for _, receipt := range slices.Backward(state.Receipts.Rejections) {
			if receipt.RequestID != id || isReused && receipt.Slot >= state.CreatedSlot {
				continue
			}
			if isInherited, err := isInheritedRejection(ctx, w.committer.openLog(freeze.name), receipt, freeze.slot); err != nil {
				return nil, err
			} else if isInherited {
				return &slotAddress{freeze.name, receipt.Slot}, nil
			}
		}
		if freeze, err = w.findPreviousFreeze(ctx, scan, freeze, state, cutoff); err != nil {
			return nil, err
		}
	}
	return nil, nil
}

// isInheritedRejection reports whether receipt holds under the later names of the repository that was frozen in frozenSlot.
// A redirect does not, nor does a rejection after the deletion of the redirect.
func isInheritedRejection(ctx context.Context, log *repolog.Log, receipt repostate.Receipt, frozenSlot uint64) (bool, error) {
	record, err := log.History.ReadRecord(ctx, receipt.Slot)
	if err != nil {
		return false, err
	}
	if index := findFinalDecision(record, receipt.RequestID); index >= 0 && record.Decisions[index].GetFinalVerdict().IsRedirect() {
		return false, nil
	}
	if receipt.Slot <= frozenSlot+1 {
		return true, nil
	}
	for record, err := range log.History.ReadRecords(ctx, frozenSlot+1, receipt.Slot-1) {
		if err != nil || slices.ContainsFunc(record.Decisions, isDeletionWithoutRedirect) {
			return false, err
		}
	}
	return true, nil
}

func isDeletionWithoutRedirect(decision repostate.Decision) bool {
	return decision.Verdict.IsAccepted() && decision.Operation.Delete != nil && decision.Operation.Delete.RedirectTo == ""
}

// findPreviousFreeze takes a state of the name of freeze. It returns the freeze of the rename to that name after cutoff, or the zero value.
func (w *Write) findPreviousFreeze(ctx context.Context, scan *formerRequests, freeze slotAddress, state *repostate.State, cutoff time.Time) (previous slotAddress, _ error) {
	cached, _ := scan.previousFreezes.Load(freeze)
	if previous, found := cached.(slotAddress); found || state.CreatedSlot > freeze.slot || w.log.StoreClock.IsBefore(state.CreatedAt.ToTime(), cutoff) {
		return previous, nil
	}
	record, err := w.committer.openLog(freeze.name).History.ReadRecord(ctx, state.CreatedSlot)
	if err != nil {
		return previous, err
	}
	for _, decision := range record.Decisions {
		if create := decision.Operation.Create; create != nil && decision.Verdict.IsAccepted() {
			previous = slotAddress{create.Settings.RenamedFrom, create.Settings.OriginSlot}
		}
	}
	scan.previousFreezes.Store(freeze, previous)
	return previous, nil
}
