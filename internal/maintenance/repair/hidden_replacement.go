package repair

import (
	"context"
	"maps"
	"slices"

	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// maxHiddenReplacementCount bounds the slots before a gap that are tried as replacements. Each try reads the log.
const maxHiddenReplacementCount = 4

// findHiddenReplacements looks for replacements that are followed by a gap of t, so that no hash exposes them. The uploads then do not match the
// digests around the gap, but do match those around the gap and the replacements. It returns them together with t.replacements, or else nil.
func (p *Plan) findHiddenReplacements(ctx context.Context, logs *repolog.Client, t *tail) (_ map[uint64]*repostate.SlotRecord, err error) {
	if replacements, err := t.findReplacementsBeforeCopies(ctx); err != nil || len(replacements) > 0 {
		return replacements, err
	}
	for _, g := range t.gaps {
		if t.matchesDigest(g) || len(t.listCandidatesOf(g)) > maxUnknownCount {
			continue
		}
		replacements := maps.Collect(maps.All(t.replacements))
		for slot := g.firstSlot - 1; slot > 0 && g.firstSlot-slot <= maxHiddenReplacementCount && !t.isMissing(slot); slot-- {
			if replacements[slot], err = t.log.History.ReadRecord(ctx, slot); err != nil {
				return nil, err
			}
			extended, err := p.loadReplacedTail(ctx, logs, replacements)
			if err != nil {
				return nil, err
			}
			if slices.ContainsFunc(extended.gaps, func(wider gap) bool { return wider.containsSlot(slot) && extended.matchesDigest(wider) }) {
				return replacements, nil
			}
		}
	}
	return nil, nil //nolint:nilnil // A nil map is empty.
}

// findReplacementsBeforeCopies returns the stored slots on which the copy of their missing successor was not written.
func (t *tail) findReplacementsBeforeCopies(ctx context.Context) (map[uint64]*repostate.SlotRecord, error) {
	replacements := map[uint64]*repostate.SlotRecord{}
	for _, slot := range t.missingSlots {
		if t.records[slot] == nil || slot == 1 || t.isMissing(slot-1) || t.lastReset.InterruptsChainAt(slot) {
			continue
		}
		if predecessor, err := t.log.History.ReadRecord(ctx, slot-1); err != nil {
			return nil, err
		} else if !t.records[slot].FollowsRecord(predecessor) {
			replacements[slot-1] = predecessor
		}
	}
	return replacements, nil
}

func (p *Plan) loadReplacedTail(ctx context.Context, logs *repolog.Client, replacements map[uint64]*repostate.SlotRecord) (*tail, error) {
	t, err := loadTail(ctx, p.store, logs, p.name, p.stored.withReplacements(replacements), nil)
	if err != nil {
		return nil, p.explainReadError(ctx, err)
	}
	return t, nil
}

func (t *tail) matchesDigest(g gap) bool {
	_, isFound := findSubset(t.listCandidatesOf(g), g.digest)
	return isFound
}
