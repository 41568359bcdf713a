package repository

import (
	"context"
	"errors"
	"slices"

	"github.com/veltrane/packlog/internal/repository/repostate"
)

// logGap describes the lost and damaged slots of a log, and the readable ones that follow the first of them.
type logGap struct {
	firstSlot, lastSlot uint64
	// repositoryExists means that the name has a repository before firstSlot.
	repositoryExists bool
	// acceptedCount counts the accepted operations of the readable slots.
	acceptedCount uint64
	// next is the first of those operations that may create or delete a repository, and nextRecord its slot.
	next       *repostate.Operation
	nextRecord *repostate.SlotRecord
	// freezeSlot is the last slot with a Freeze before next.
	freezeSlot uint64
	// hasReset means that State.Sequence may not count the operations of these slots.
	hasReset bool
}

// scanAcrossGap continues scan, which a lost or damaged slot has stopped, through the slot of state. It returns damageErr, and leaves
// scan unchanged, unless the other slots prove that the unreadable ones created, deleted and renamed nothing. The result is then exact.
func (h *NameHistory) scanAcrossGap(ctx context.Context, state *repostate.State, scan *incarnationScan, damageErr error) error {
	gap := logGap{firstSlot: scan.slot + 1, lastSlot: scan.slot + 1, repositoryExists: scan.hasRepository()}
	unreadableSlots, err := h.visitReadableRecords(ctx, gap.firstSlot, state.Slot, func(record *repostate.SlotRecord) bool {
		gap.addRecord(record)
		return gap.next == nil || gap.keepsIncarnation(state, 0) // Later slots cannot refute a failure.
	})
	if err != nil {
		return err
	} else if len(unreadableSlots) == 0 || gap.hasReset || state.Sequence < scan.sequence+gap.acceptedCount {
		return damageErr
	}
	gap.lastSlot = unreadableSlots[len(unreadableSlots)-1]
	lostCount := state.Sequence - scan.sequence - gap.acceptedCount
	if !gap.keepsIncarnation(state, lostCount) {
		return damageErr
	}
	continued := *scan
	continued.incarnations, continued.sequence = slices.Clone(scan.incarnations), scan.sequence+lostCount
	repeatedSlots, err := h.visitReadableRecords(ctx, gap.firstSlot, state.Slot, func(record *repostate.SlotRecord) bool {
		continued.addRecord(h.name, record)
		return true
	})
	if err != nil {
		return err
	} else if !slices.Equal(repeatedSlots, unreadableSlots) || continued.sequence != state.Sequence {
		return damageErr
	}
	*scan = continued
	return nil
}

// visitReadableRecords visits the slots from firstSlot through lastSlot in order until visit returns false, and returns the lost and damaged ones.
func (h *NameHistory) visitReadableRecords(ctx context.Context, firstSlot, lastSlot uint64, visit func(*repostate.SlotRecord) bool) (unreadableSlots []uint64, _ error) {
	for slot := firstSlot; slot <= lastSlot; {
		for record, err := range h.log.History.ReadRecords(ctx, slot, lastSlot) {
			if slot++; errors.Is(err, repostate.ErrDamaged) {
				unreadableSlots = append(unreadableSlots, slot-1)
				break
			} else if err != nil {
				return nil, err
			}
			if !visit(record) {
				return unreadableSlots, nil
			}
		}
	}
	return unreadableSlots, nil
}

func (g *logGap) addRecord(record *repostate.SlotRecord) {
	g.hasReset = g.hasReset || record.IsLost || record.GetReset() != nil
	for _, decision := range record.Decisions {
		if !decision.Verdict.IsAccepted() {
			continue
		}
		g.acceptedCount++
		switch operation := decision.Operation; {
		case g.next != nil:
		case operation.Delete != nil, operation.Create != nil, operation.Push != nil && !g.repositoryExists:
			g.next, g.nextRecord = operation, record
		case operation.Freeze != nil:
			g.freezeSlot = record.Slot
		}
	}
}

// keepsIncarnation reports whether the unreadable slots, which have accepted lostCount operations, are known to hold no creation, deletion or last Freeze.
func (g *logGap) keepsIncarnation(state *repostate.State, lostCount uint64) bool {
	switch {
	case g.next == nil || g.nextRecord.Slot < g.lastSlot || g.nextRecord.EarlierVersion == 1:
		return false
	case g.repositoryExists: // The log rejects a deletion if it has accepted a creation or deletion after the observed slot.
		return g.next.Delete != nil && g.next.GetObservedSlot() < g.firstSlot && (g.next.Delete.RedirectTo == "" || g.freezeSlot > g.lastSlot)
	default: // The name is free before and after the gap, and a repository in between would take two operations.
		return lostCount < 2 && (g.next.Create != nil || g.next.Push != nil && g.nextRecord.Slot == state.CreatedSlot)
	}
}
