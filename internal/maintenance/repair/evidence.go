package repair

import (
	"context"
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

// confirmPreferred confirms the pushes with a new value that starts with one of prefixes, unless two of them conflict.
func (t *tail) confirmPreferred(prefixes []string, histories []*refHistory) {
	isPreferred := func(c *candidate) bool {
		return !c.isExcluded() && slices.ContainsFunc(listUpdates(c.Operation), func(update repostate.RefUpdate) bool {
			return slices.ContainsFunc(prefixes, func(prefix string) bool {
				return strings.HasPrefix(c.Operation.Push.Format.FormatID(update.New), prefix)
			})
		})
	}
	for _, c := range t.candidates {
		if isPreferred(c) {
			group := []*candidate{c}
			for _, history := range histories {
				group = append(group, history.listConflicts(c)...)
			}
			confirmOneOf(slices.DeleteFunc(group, func(other *candidate) bool { return !isPreferred(other) }), math.MaxUint64)
		}
	}
}
