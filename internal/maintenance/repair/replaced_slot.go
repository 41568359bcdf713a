package repair

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// A replacement is a stored slot whose successor was written on a lost slot with the same number. The operations
// of both may be acknowledged, so the rebuilt slot holds both. See journal/bugs/repair-ignores-replaced-slot.md.

// rebuildReplacedSlots plans the repair of a log that has replacements, and perhaps gaps.
func (p *Plan) rebuildReplacedSlots(ctx context.Context, logs *repolog.Client, replacements map[uint64]*repostate.SlotRecord, preferredIDs []string) error {
	p.replacedSlots = slices.Sorted(maps.Keys(replacements))
	if p.stored.isMissing(p.stored.head) {
		return p.newRestoreError("the newest slot is missing")
	}
	tail, err := p.loadReplacedTail(ctx, logs, replacements)
	if err != nil {
		return err
	}
	if hidden, err := p.findHiddenReplacements(ctx, logs, tail); err != nil {
		return err
	} else if len(hidden) > 0 {
		return p.rebuildReplacedSlots(ctx, logs, hidden, preferredIDs)
	}
	if err := p.rebuildTail(ctx, tail, preferredIDs); !errors.Is(err, ErrUnrepairable) {
		return err
	}
	return p.reportHistoryConflict(ctx, logs)
}

// withReplacements returns the inventory in which replacements count as missing.
func (i *inventory) withReplacements(replacements map[uint64]*repostate.SlotRecord) *inventory {
	remaining := i.withoutSlots(slices.Collect(maps.Keys(replacements)))
	remaining.replacements, remaining.checkpoints = replacements, nil // Each checkpoint holds only one of the histories.
	return remaining
}

// mustKeep reports whether the repaired log must accept the operation of a replacement. Both histories may have merged, promoted, indexed or sealed the same packs.
func mustKeep(decision repostate.Decision) bool {
	operation := decision.Operation
	return decision.Verdict.IsAccepted() && operation.Replace == nil && operation.Promote == nil && operation.ReplaceRuns == nil && operation.AdvanceRegrouping == nil &&
		operation.Seal == nil && operation.Unseal == nil && operation.SealRetained == nil
}

// ReplacesSlot reports whether Records supersede a readable slot. Such a Plan must pass CheckClosure.
func (p *Plan) ReplacesSlot() bool { return len(p.replacedSlots) > 0 }

func (p *Plan) newRestoreError(reason string) error {
	return fmt.Errorf("%w of %s: slot %d follows a lost slot, and %s; nothing was changed. Restore slots %v from a backup",
		ErrUnrepairable, p.name, p.replacedSlots[0]+1, reason, p.stored.withoutSlots(p.replacedSlots).missingSlots)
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
			if c.isFromReplacement = true; mustKeep(decision) {
				c.confirmedGroup = []*candidate{c}
			} else if !decision.Verdict.IsAccepted() {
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
			return mustKeep(decision) && !isAccepted[decision.ID]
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
