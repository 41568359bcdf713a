package repair

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/veltrane/packlog/internal/repository/repostate"
)

// applyEvidence confirms and excludes candidates, and narrows their slots. Each conclusion holds for every
// order that the lost slots can have had, provided that the pushes of preferredIDs were acknowledged.
func (t *tail) applyEvidence(ctx context.Context, preferredIDs []string) error {
	t.applyDigests()
	packs, histories := newPackEvidence(t), t.buildRefHistories()
	for _, prefixes := range [][]string{nil, preferredIDs} { // The bucket's evidence overrules a preference.
		t.confirmPreferred(prefixes, histories)
		for previous := []uint64(nil); !slices.Equal(previous, t.describeConclusions()); {
			previous = t.describeConclusions()
			t.applyDigests()
			t.applyLFSFloorProofs()
			packs.drawConclusions()
			for _, history := range histories {
				if err := history.drawConclusions(ctx); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

func (t *tail) describeConclusions() (values []uint64) {
	for _, c := range t.candidates {
		values = append(values, c.firstSlot, c.lastSlot, uint64(len(c.confirmedGroup)))
	}
	return values
}

// SplitPreference returns the parts of REF=PREFIX. Without the first, ref is empty.
func SplitPreference(preference string) (ref, idPrefix string) {
	index := strings.LastIndexByte(preference, '=')
	return preference[:max(index, 0)], preference[index+1:]
}

// matchesPreference reports whether c may be an accepted push that gives the ref of preference, or any ref, its value.
func (c *candidate) matchesPreference(preference string) bool {
	return !c.isExcluded() && setsPreferredValue(c.Operation, preference)
}

func setsPreferredValue(operation *repostate.Operation, preference string) bool {
	ref, idPrefix := SplitPreference(preference)
	return slices.ContainsFunc(listUpdates(operation), func(update repostate.RefUpdate) bool {
		return (ref == "" || ref == update.Name) && strings.HasPrefix(operation.Push.Format.FormatID(update.New), idPrefix)
	})
}

// ErrUnknownPreference reports a preference that is mistyped, or whose push has lost its upload.
var ErrUnknownPreference = errors.New("no push in the log or among the uploads matches")

// checkPreferences returns ErrUnknownPreference unless each of preferences matches a candidate or a push of a stored slot.
func (t *tail) checkPreferences(ctx context.Context, preferences []string) error {
	unmatched := slices.Clone(preferences)
	removeMatches := func(operation *repostate.Operation) {
		unmatched = slices.DeleteFunc(unmatched, func(preference string) bool { return setsPreferredValue(operation, preference) })
	}
	for _, c := range slices.Concat(t.candidates, t.recorded) {
		removeMatches(c.Operation)
	}
	if len(unmatched) == 0 {
		return nil
	}
	err := t.visitRecords(ctx, func(_ uint64, record *repostate.SlotRecord, readErr error) error {
		for index := 0; readErr == nil && index < len(record.Decisions); index++ {
			removeMatches(record.Decisions[index].Operation)
		}
		return readErr
	})
	if err != nil || len(unmatched) == 0 {
		return err
	}
	return fmt.Errorf("%w --prefer %s; nothing was changed. Correct it, or omit it if the upload of that push is lost", ErrUnknownPreference, strings.TrimPrefix(unmatched[0], "="))
}

// confirmPreferred confirms the pushes that match one of preferences, unless two of them conflict. Of those two, it confirms
// one that alone explains a preference, if the other does not: a commit may have been accepted on one ref, and rejected on another.
func (t *tail) confirmPreferred(preferences []string, histories []*refHistory) {
	isPreferred, isRequired := map[*candidate]bool{}, map[*candidate]bool{}
	for _, preference := range preferences {
		matches := slices.DeleteFunc(slices.Concat(t.candidates, t.recorded), func(c *candidate) bool { return !c.matchesPreference(preference) })
		isUnique := !slices.ContainsFunc(matches, func(c *candidate) bool { return c.effect != matches[0].effect })
		for _, c := range matches {
			isPreferred[c], isRequired[c] = true, isRequired[c] || isUnique
		}
	}
	for _, c := range t.candidates {
		if isPreferred[c] {
			group := []*candidate{c}
			for _, history := range histories {
				group = append(group, history.listConflicts(c)...)
			}
			confirmOneOf(slices.DeleteFunc(group, func(other *candidate) bool { return !isPreferred[other] || isRequired[c] && !isRequired[other] }), math.MaxUint64)
		}
	}
}
