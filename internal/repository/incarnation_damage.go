package repository

import (
	"cmp"
	"context"
	"slices"

	"github.com/veltrane/packlog/internal/repository/repostate"
)

// scanAcrossDamage is LoadIncarnations for a deleted or renamed repository with lost or damaged slots after its creation.
// It returns damageErr if one of those has ended the repository. It caches nothing, since it cannot count their operations.
func (h *NameHistory) scanAcrossDamage(ctx context.Context, state *repostate.State, damageErr error) (Incarnations, error) {
	incarnations, err := h.scanIncarnations(ctx, state, state.CreatedSlot)
	if err != nil || len(incarnations) == 0 {
		return nil, cmp.Or(err, damageErr)
	}
	scan := incarnationScan{slot: state.CreatedSlot, incarnations: slices.Clone(incarnations)}
	reopened := &scan.incarnations[len(incarnations)-1] // The cached scan may have passed its end.
	reopened.DeletedSlot, reopened.DeletedSequence, reopened.Rename = 0, 0, Rename{}
	hasUnknownRename := false
	_, err = h.visitReadableRecords(ctx, scan.slot+1, state.DeletedSlot, func(record *repostate.SlotRecord) bool {
		scan.addRecord(h.name, record)
		hasUnknownRename = endsWithUnknownRename(record, scan.lastRename)
		return !hasUnknownRename
	})
	if err != nil {
		return nil, err
	}
	if hasUnknownRename || len(scan.incarnations) != len(incarnations) {
		return nil, damageErr
	}
	last := &scan.incarnations[len(incarnations)-1]
	if last.DeletedSlot == 0 || last.Rename.Target == "" && (last.DeletedSlot != state.DeletedSlot || scan.lastRename.Target != "") {
		return nil, damageErr
	}
	last.DeletedSequence = state.Sequence + 1 // No pin has that ID.
	for _, pin := range state.Pins {
		if pin.Holder == "" && pin.Slot == last.DeletedSlot {
			last.DeletedSequence = pin.ID
		}
	}
	return scan.incarnations, nil
}

// endsWithUnknownRename reports whether record has a redirect whose freeze is not lastRename.
func endsWithUnknownRename(record *repostate.SlotRecord, lastRename Rename) bool {
	return slices.ContainsFunc(record.Decisions, func(decision repostate.Decision) bool {
		deletion := decision.Operation.Delete
		return decision.Verdict.IsAccepted() && deletion != nil && deletion.RedirectTo != "" && deletion.RedirectTo != lastRename.Target
	})
}
