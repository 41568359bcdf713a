package repair

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/logevent"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// A replacement is a stored slot whose successor was written on a lost slot with the same number. The operations
// of both may be acknowledged, so the rebuilt slot holds both. See journal/bug-repair-ignores-replaced-slot.md.

// rebuildReplacedSlots plans the repair of a log that has replacements, and perhaps gaps.
func (p *Plan) rebuildReplacedSlots(ctx context.Context, logs *repolog.Client, replacements map[uint64]*repostate.Record, preferredIDs []string) error {
	p.replacedSlots = slices.Sorted(maps.Keys(replacements))
	if p.stored.isMissing(p.stored.head) {
		return p.newRestoreError("the newest slot is missing")
	}
	remaining := p.stored.withoutSlots(p.replacedSlots)
	remaining.replacements, remaining.checkpoints = replacements, nil // Each checkpoint holds only one of the histories.
	if err := p.rebuildSlots(ctx, logs, remaining, preferredIDs); !errors.Is(err, ErrUnrepairable) {
		return err
	}
	return p.reportHistoryConflict(ctx, logs)
}

// ReplacesSlot reports whether Execute overwrites a stored slot. Such a Plan must pass CheckClosure.
func (p *Plan) ReplacesSlot() bool { return len(p.replacedSlots) > 0 }

// reportHistoryConflict returns the error for a log that cannot keep both histories. It names slots to discard only if the rest can be repaired.
func (p *Plan) reportHistoryConflict(ctx context.Context, logs *repolog.Client) error {
	lastReplacedSlot := slices.Max(p.replacedSlots)
	// If more slots follow a replacement than can be detached, the store has overwritten their predecessor.
	discardedSlots, deletedKeys := slices.Clone(p.replacedSlots), []string(nil)
	remaining := p.stored.withoutSlots(discardedSlots)
	if p.stored.head-lastReplacedSlot <= repolog.MaxDetachedSlotCount {
		discardedSlots = discardedSlots[:len(discardedSlots)-1]
		remaining = p.stored.withoutSlots(discardedSlots)
		remaining.head = lastReplacedSlot
		for slot := lastReplacedSlot + 1; slot <= p.stored.head; slot++ {
			discardedSlots = append(discardedSlots, slot)
		}
	}
	// A checkpoint of a discarded slot would contradict the remaining history.
	if remaining.head < p.stored.head || slices.ContainsFunc(discardedSlots, func(slot uint64) bool { return p.stored.checkpoints[slot] != nil }) {
		remaining.checkpoints, deletedKeys = nil, append(slices.Clone(p.checkpointKeys), keys.GetTailKey(p.name))
	}
	if err := p.checkRemainingLog(ctx, logs, remaining); err != nil {
		return err
	}
	var lostOperations string
	if remaining.head < p.stored.head {
		var err error
		if lostOperations, err = p.describeLostOperations(ctx, logs, lastReplacedSlot); err != nil {
			return err
		}
	}
	return p.newHistoryConflictError(ctx, logs.Open(p.name), discardedSlots, deletedKeys, lostOperations)
}

// describeLostOperations returns the operations that the lost content of slot probably held, if the remaining uploads show them.
func (p *Plan) describeLostOperations(ctx context.Context, logs *repolog.Client, slot uint64) (string, error) {
	lost := &Plan{store: p.store, name: p.name, stored: p.stored.withoutSlots(p.replacedSlots)}
	lost.stored.checkpoints = nil
	if err := lost.rebuildSlots(ctx, logs, lost.stored, nil); err != nil && !errors.Is(err, ErrUnrepairable) && !errors.Is(err, repostate.ErrDamaged) {
		return "", err
	}
	replacement, err := logs.Open(p.name).ReadRecord(ctx, slot)
	if err != nil {
		return "", err
	}
	var text strings.Builder
	fmt.Fprintf(&text, "The operations of the lost slot %d stay lost. Ask the clients to repeat them first; any that the uploads show are listed here.\n", slot)
	for _, record := range lost.Records {
		for index, event := range logevent.ListEvents(record) {
			isStored := slices.ContainsFunc(replacement.Decisions, func(decision repostate.Decision) bool {
				return decision.ID == record.Decisions[index].ID && decision.Verdict.IsAccepted()
			})
			if record.Slot == slot && !isStored {
				text.WriteString(event.FormatText())
			}
		}
	}
	return text.String(), nil
}

// checkRemainingLog returns ErrUnrepairable unless the missing slots of remaining can be rebuilt, and the packs of the result exist.
func (p *Plan) checkRemainingLog(ctx context.Context, logs *repolog.Client, remaining *inventory) error {
	next := &Plan{store: p.store, name: p.name, stored: remaining}
	if err := next.rebuildSlots(ctx, logs, remaining, nil); errors.Is(err, ErrUnrepairable) {
		return p.newRestoreError("the uploads that remain do not explain the later slots, checkpoints and forks")
	} else if err != nil {
		return err
	}
	for _, pack := range next.state.Packs {
		if _, err := p.store.Get(ctx, pack.Key, objstore.Range{Length: 1}); errors.Is(err, objstore.ErrNotFound) {
			return p.newRestoreError("pack " + pack.Key + " is absent")
		} else if err != nil {
			return err
		}
	}
	return nil
}

func (p *Plan) newRestoreError(reason string) error {
	return fmt.Errorf("%w of %s: slot %d follows a lost slot, and %s; nothing was changed. Restore slots %v from a backup",
		ErrUnrepairable, p.name, p.replacedSlots[0]+1, reason, p.stored.withoutSlots(p.replacedSlots).missingSlots)
}

// newHistoryConflictError lists deletedKeys, and the keys of discardedSlots, for the operator to delete.
func (p *Plan) newHistoryConflictError(ctx context.Context, log *repolog.Log, discardedSlots []uint64, deletedKeys []string, lostOperations string) error {
	var operations strings.Builder
	for _, slot := range discardedSlots {
		record, err := log.ReadRecord(ctx, slot)
		if err != nil {
			return err
		}
		for _, event := range logevent.ListEvents(record) {
			operations.WriteString(event.FormatText())
		}
	}
	for _, slot := range slices.Backward(discardedSlots) {
		deletedKeys = append(deletedKeys, keys.GetSlotKey(p.name, slot))
	}
	return fmt.Errorf("%w of %s: slot %d follows a lost slot, and the stored slot %d and the uploads that remain do not explain it; nothing was changed. "+
		"To discard slots %s, stop the instances, delete these keys, and run repair again:\n%s\n\n%sThen repeat the operations of the discarded slots:\n%s",
		ErrUnrepairable, p.name, p.replacedSlots[0]+1, p.replacedSlots[0], formatSlots(discardedSlots), strings.Join(deletedKeys, "\n"), lostOperations, operations.String())
}

func formatSlots(slots []uint64) string {
	if firstSlot, lastSlot := slots[0], slots[len(slots)-1]; lastSlot-firstSlot < uint64(len(slots)) {
		return fmt.Sprint(firstSlot, " through ", lastSlot)
	}
	return fmt.Sprint(slots)
}

// addReplacementCandidates adds the operations of the replacements with their verdicts fixed, unless isDecided has them, and then adds them to isDecided.
func (t *tail) addReplacementCandidates(isDecided map[repostate.UploadID]bool) {
	for _, slot := range slices.Sorted(maps.Keys(t.replacements)) {
		for _, decision := range t.replacements[slot].Decisions {
			if isDecided[decision.ID] {
				continue
			}
			window := repostate.UploadWindow{ID: decision.ID, Expiry: decision.Expiry}
			c := newCandidate(repostate.Proposal{UploadWindow: window, Operation: decision.Operation}, []uint64{slot})
			if c.isFromReplacement = true; decision.Verdict.IsAccepted() {
				c.confirmedGroup = []*candidate{c}
			} else {
				c.markExcluded()
			}
			isDecided[decision.ID], t.candidates = true, append(t.candidates, c)
		}
	}
}

// keepsReplacementVerdicts reports whether the log of result accepts every operation that a replacement accepted.
func (t *tail) keepsReplacementVerdicts(result outcome) bool {
	isAccepted := map[repostate.UploadID]bool{}
	for _, record := range slices.AppendSeq(slices.Clone(result.rebuilt), maps.Values(t.records)) {
		for _, decision := range record.Decisions {
			isAccepted[decision.ID] = isAccepted[decision.ID] || decision.Verdict.IsAccepted()
		}
	}
	for _, replacement := range t.replacements {
		if slices.ContainsFunc(replacement.Decisions, func(decision repostate.Decision) bool {
			return decision.Verdict.IsAccepted() && !isAccepted[decision.ID]
		}) {
			return false
		}
	}
	return true
}

// explainsReplacedSlot reports whether the lost slot has a candidate besides those that its replacement accepted, and result accepts all of them.
func (t *tail) explainsReplacedSlot(slot uint64, result outcome) bool {
	lostCandidates := slices.DeleteFunc(slices.Clone(t.candidates), func(c *candidate) bool {
		return c.isFromReplacement && !c.isExcluded() || !slices.Contains(c.slots, slot)
	})
	return len(lostCandidates) > 0 && len(slices.DeleteFunc(lostCandidates, result.isAccepted)) == 0
}
