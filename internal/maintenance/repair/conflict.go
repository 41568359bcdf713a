package repair

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/logevent"
	"github.com/veltrane/packlog/internal/repository/logguard"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// ConflictError is an ErrUnrepairable for a log with two histories of which only one can be kept.
type ConflictError struct {
	// Plan repairs the log without the other history.
	Plan *Plan
	// replacedSlot is the first slot that has two contents.
	replacedSlot   uint64
	discardedSlots []uint64
}

func (*ConflictError) Unwrap() error { return ErrUnrepairable }

func (e *ConflictError) Error() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%v of %s: the store lost slot %d, and it was written again with operations that conflict with the later slots; "+
		"nothing was changed. Pass --discard to discard slots %s. The clients must then repeat these operations:\n",
		ErrUnrepairable, e.Plan.name, e.replacedSlot, formatSlots(e.discardedSlots))
	for _, record := range e.Plan.DiscardedRecords {
		for _, event := range logevent.ListEvents(record) {
			text.WriteString(event.FormatText())
		}
	}
	return text.String()
}

func formatSlots(slots []uint64) string {
	if firstSlot, lastSlot := slots[0], slots[len(slots)-1]; lastSlot-firstSlot < uint64(len(slots)) {
		return fmt.Sprint(firstSlot, " through ", lastSlot)
	}
	return fmt.Sprint(slots)
}

// reportHistoryConflict returns a *ConflictError if the log can be repaired without one of its histories.
func (p *Plan) reportHistoryConflict(ctx context.Context, logs *repolog.Client) error {
	lastReplacedSlot := slices.Max(p.replacedSlots)
	discardedSlots := slices.Clone(p.replacedSlots)
	remaining := p.stored.withoutSlots(discardedSlots)
	// If more slots follow a replacement than can be detached, the store has overwritten their predecessor.
	if p.stored.head-lastReplacedSlot <= logguard.MaxDetachedSlotCount {
		discardedSlots = discardedSlots[:len(discardedSlots)-1]
		remaining = p.stored.withoutSlots(discardedSlots)
		remaining.head = lastReplacedSlot
		remaining.missingSlots = slices.DeleteFunc(remaining.missingSlots, func(slot uint64) bool { return slot > lastReplacedSlot })
		for slot := lastReplacedSlot + 1; slot <= p.stored.head; slot++ {
			discardedSlots = append(discardedSlots, slot)
		}
	}
	// A checkpoint of a discarded slot would contradict the remaining history.
	if remaining.head < p.stored.head || slices.ContainsFunc(discardedSlots, func(slot uint64) bool { return p.stored.checkpoints[slot] != nil }) {
		remaining.checkpoints = nil
	}
	plan, err := p.planRemainingLog(ctx, logs, remaining)
	if err != nil {
		return err
	}
	plan.lastUnprovenSlot = p.stored.head
	if err := p.findDiscardedRecords(ctx, logs, plan, discardedSlots); err != nil {
		return err
	}
	return &ConflictError{Plan: plan, replacedSlot: p.replacedSlots[0], discardedSlots: discardedSlots}
}

// planRemainingLog rebuilds the missing slots of remaining, and empties the slots after its
// head. It returns ErrUnrepairable unless that is possible, and the packs of the result exist.
func (p *Plan) planRemainingLog(ctx context.Context, logs *repolog.Client, remaining *inventory) (*Plan, error) {
	plan := &Plan{store: p.store, name: p.name, stored: remaining, UnreadableSlots: p.UnreadableSlots}
	if err := plan.rebuildSlots(ctx, logs, remaining, nil); errors.Is(err, ErrUnrepairable) {
		return nil, p.newRestoreError("the uploads that remain do not explain the later slots, checkpoints and forks")
	} else if err != nil {
		return nil, err
	}
	if key, err := plan.findAbsentPack(ctx); err != nil {
		return nil, err
	} else if key != "" {
		return nil, p.newRestoreError("pack " + key + " is absent")
	}
	plan.appendEmptyRecords(p.stored.head)
	return plan, nil
}

// findAbsentPack returns the key of a live pack that the store lacks, or "".
func (p *Plan) findAbsentPack(ctx context.Context) (string, error) {
	for _, pack := range p.state.Packs {
		if _, err := p.store.Get(ctx, pack.Key, objstore.Range{Length: 1}); errors.Is(err, objstore.ErrNotFound) {
			return pack.Key, nil
		} else if err != nil {
			return "", err
		}
	}
	return "", nil
}

// findDiscardedRecords sets plan.DiscardedRecords. If plan keeps the last replacement, they
// start with the probable content of the lost slot, as far as the remaining uploads show it.
func (p *Plan) findDiscardedRecords(ctx context.Context, logs *repolog.Client, plan *Plan, discardedSlots []uint64) error {
	kept := plan.Records
	if slot := slices.Max(p.replacedSlots); !slices.Contains(discardedSlots, slot) {
		lost := &Plan{store: p.store, name: p.name, stored: p.stored.withoutSlots(p.replacedSlots)}
		lost.stored.checkpoints = nil
		if err := lost.rebuildSlots(ctx, logs, lost.stored, nil); err != nil && !errors.Is(err, ErrUnrepairable) && !errors.Is(err, repostate.ErrDamaged) {
			return err
		}
		replacement, err := p.stored.log.History.ReadRecord(ctx, slot)
		if err != nil {
			return err
		}
		kept = append(slices.Clone(kept), replacement)
		if index := slices.IndexFunc(lost.Records, func(record *repostate.SlotRecord) bool { return record.Slot == slot }); index >= 0 {
			plan.addDiscardedRecord(lost.Records[index], kept)
		}
	}
	for _, slot := range discardedSlots {
		record, err := p.stored.log.History.ReadRecord(ctx, slot)
		if err != nil {
			return err
		}
		plan.addDiscardedRecord(record, kept)
	}
	return nil
}

// addDiscardedRecord adds the operations that record accepts, and no record of kept does.
func (p *Plan) addDiscardedRecord(record *repostate.SlotRecord, kept []*repostate.SlotRecord) {
	isKept := map[repostate.UploadID]bool{}
	for _, other := range kept {
		for _, decision := range other.Decisions {
			isKept[decision.ID] = isKept[decision.ID] || decision.Verdict.IsAccepted()
		}
	}
	decisions := slices.DeleteFunc(slices.Clone(record.Decisions), func(decision repostate.Decision) bool {
		return !decision.Verdict.IsAccepted() || isKept[decision.ID]
	})
	p.DiscardedRecords = append(p.DiscardedRecords, &repostate.SlotRecord{Slot: record.Slot, Stamp: record.Stamp, Decisions: decisions})
}
