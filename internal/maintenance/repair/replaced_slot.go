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

// findReplacement returns the first replacement up to head. It returns nil if there is none, or if instances serve the log despite it.
func findReplacement(ctx context.Context, log *repolog.Log, head uint64) (*repostate.Record, error) {
	previous := &repostate.Record{}
	for record, err := range log.ReadRecords(ctx, 1, head) {
		if err != nil {
			return nil, err
		}
		if !record.FollowsState(&repostate.State{Metadata: repostate.Metadata{Slot: previous.Slot, Stamp: previous.Stamp}}) {
			if isContinued, err := log.IsContinuedByEarlierRelease(ctx, record.Slot); err != nil || !isContinued {
				return previous, err
			}
		}
		previous = record
	}
	return nil, nil //nolint:nilnil // A log without a replacement is no error.
}

// rebuildReplacedSlot plans the repair of a log without a gap. It returns damageErr unless the log has a replacement.
func (p *Plan) rebuildReplacedSlot(ctx context.Context, logs *repolog.Client, stored *inventory, preferredIDs []string, damageErr error) error {
	replacement, err := findReplacement(ctx, logs.Open(p.name), stored.head)
	if err != nil {
		return err
	} else if replacement == nil {
		return damageErr
	}
	p.replacedSlot = replacement.Slot
	// It omits the checkpoints, because each holds only one of the two histories.
	remaining := &inventory{head: stored.head, missingSlots: []uint64{replacement.Slot}, replacement: replacement}
	if err := p.rebuildSlots(ctx, logs, remaining, preferredIDs); !errors.Is(err, ErrUnrepairable) {
		return err
	}
	return p.reportHistoryConflict(ctx, logs.Open(p.name), stored.head)
}

// ReplacesSlot reports whether Execute overwrites a stored slot. Such a Plan must pass CheckClosure.
func (p *Plan) ReplacesSlot() bool { return p.replacedSlot != 0 }

// reportHistoryConflict returns the error for a log through head that cannot keep both histories.
func (p *Plan) reportHistoryConflict(ctx context.Context, log *repolog.Log, head uint64) error {
	if head-p.replacedSlot > repolog.MaxDetachedSlotCount { // The later slots were not detached, so the store has overwritten their predecessor.
		return p.newHistoryConflictError(ctx, log, p.replacedSlot, p.replacedSlot, nil)
	}
	if err := p.checkReplacementPacks(ctx, log); err != nil {
		return err
	}
	return p.newHistoryConflictError(ctx, log, p.replacedSlot+1, head, append(slices.Clone(p.checkpointKeys), keys.GetTailKey(p.name)))
}

// checkReplacementPacks returns ErrUnrepairable if the log cannot end with the replacement, because a pack of that state is absent.
func (p *Plan) checkReplacementPacks(ctx context.Context, log *repolog.Log) error {
	state := &repostate.State{}
	for record, err := range log.ReadRecords(ctx, 1, p.replacedSlot) {
		if err != nil {
			return err
		}
		state = state.Apply(record)
	}
	for _, pack := range state.Packs {
		if _, err := p.store.Get(ctx, pack.Key, objstore.Range{Length: 1}); errors.Is(err, objstore.ErrNotFound) {
			return fmt.Errorf("%w of %s: slot %d follows a lost slot, and pack %s is absent; nothing was changed. Restore slot %d from a backup",
				ErrUnrepairable, p.name, p.replacedSlot+1, pack.Key, p.replacedSlot)
		} else if err != nil {
			return err
		}
	}
	return nil
}

// newHistoryConflictError lists deletedKeys, and the keys of firstSlot through lastSlot, for the operator to delete.
func (p *Plan) newHistoryConflictError(ctx context.Context, log *repolog.Log, firstSlot, lastSlot uint64, deletedKeys []string) error {
	var operations strings.Builder
	for record, err := range log.ReadRecords(ctx, firstSlot, lastSlot) {
		if err != nil {
			return err
		}
		for _, event := range logevent.ListEvents(record) {
			operations.WriteString(event.FormatText())
		}
	}
	for slot := lastSlot; slot >= firstSlot; slot-- {
		deletedKeys = append(deletedKeys, keys.GetSlotKey(p.name, slot))
	}
	return fmt.Errorf("%w of %s: slot %d follows a lost slot, and the stored slot %d and the uploads that remain do not explain it; nothing was changed. "+
		"To discard slots %d through %d, delete these keys, and run repair again:\n%s\n\nThen repeat their operations:\n%s",
		ErrUnrepairable, p.name, p.replacedSlot+1, p.replacedSlot, firstSlot, lastSlot, strings.Join(deletedKeys, "\n"), operations.String())
}

// addReplacementCandidates adds the operations of the replacement with their verdicts fixed, unless isDecided has them, and then adds them to isDecided.
func (t *tail) addReplacementCandidates(isDecided map[repostate.UploadID]bool) {
	for _, decision := range t.replacement.Decisions {
		if isDecided[decision.ID] {
			continue
		}
		window := repostate.UploadWindow{ID: decision.ID, Expiry: decision.Expiry}
		c := newCandidate(repostate.Proposal{UploadWindow: window, Operation: decision.Operation}, t.unknownSlots)
		if decision.Verdict.IsAccepted() {
			c.confirmedGroup = []*candidate{c}
		} else {
			c.markExcluded()
		}
		isDecided[decision.ID], t.candidates = true, append(t.candidates, c)
	}
}

// keepsReplacementVerdicts reports whether the log of result accepts every operation that the replacement accepted.
func (t *tail) keepsReplacementVerdicts(result outcome) bool {
	isAccepted := map[repostate.UploadID]bool{}
	for _, record := range slices.AppendSeq(slices.Clone(result.rebuilt), maps.Values(t.records)) {
		for _, decision := range record.Decisions {
			isAccepted[decision.ID] = isAccepted[decision.ID] || decision.Verdict.IsAccepted()
		}
	}
	return !slices.ContainsFunc(t.replacement.Decisions, func(decision repostate.Decision) bool {
		return decision.Verdict.IsAccepted() && !isAccepted[decision.ID]
	})
}

// explainsReplacedSlot reports whether the lost slot has a candidate besides those of the replacement, and result accepts all of them.
func (t *tail) explainsReplacedSlot(result outcome) bool {
	lostCandidates := slices.DeleteFunc(slices.Clone(t.candidates), func(c *candidate) bool {
		return slices.ContainsFunc(t.replacement.Decisions, func(decision repostate.Decision) bool { return decision.ID == c.UploadWindow.ID })
	})
	return len(lostCandidates) > 0 && len(slices.DeleteFunc(lostCandidates, result.isAccepted)) == 0
}
