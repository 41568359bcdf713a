package repair

import (
	"cmp"
	"maps"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// refHistories holds a refHistory by name for each ref that a candidate updates.
type refHistories map[string]*refHistory

// buildRefHistories collects what the tail shows about those refs.
func (t *tail) buildRefHistories() []*refHistory {
	histories, maxRefCount := refHistories{}, t.start.Refs.Len()
	for _, c := range t.candidates {
		for _, update := range listUpdates(c.Operation) {
			ref, _ := t.start.MustViewRefs().Get(update.Name)
			initial := refChange{candidate: newAcceptedCandidate(&repostate.Operation{}, ref.Slot), newID: ref.ID, acceptsAnyValue: true}
			histories[update.Name] = &refHistory{name: update.Name, changes: []refChange{initial}}
		}
	}
	for _, c := range slices.Concat(t.candidates, t.recorded) {
		histories.addChanges(c, len(histories) > 0 && c.firstSlot > slices.Max(t.unknownSlots))
		maxRefCount += countCreatedRefs(c.Operation)
	}
	for slot, checkpoint := range t.checkpoints {
		for name, history := range histories {
			ref, _ := checkpoint.state.MustViewRefs().Get(name)
			history.addReading(t.start, slot, ref.ID)
		}
	}
	for _, c := range t.recorded {
		histories.addReadings(t.start, c.Operation, min(c.firstSlot-1, max(c.Operation.ValidatedAt, c.Operation.GetObservedSlot())))
	}
	// An instance uploads a push only if its old values match the state on which it was validated.
	if maxRefCount <= repolog.MaxLoadedRefCount {
		for _, operation := range t.listOperations() {
			histories.addReadings(t.start, operation, operation.ValidatedAt)
		}
	}
	for _, history := range histories {
		slices.SortStableFunc(history.changes, func(left, right refChange) int { return cmp.Compare(left.firstSlot, right.firstSlot) })
		slices.SortFunc(history.readings, func(left, right refReading) int { return cmp.Compare(left.slot, right.slot) })
		history.readings = slices.Compact(history.readings)
	}
	return slices.SortedFunc(maps.Values(histories), func(left, right *refHistory) int { return cmp.Compare(left.name, right.name) })
}

func countCreatedRefs(operation *repostate.Operation) (count int) {
	if operation.Create != nil {
		return len(operation.Create.ListRefs())
	}
	for _, update := range listUpdates(operation) {
		if update.Old.IsZero() {
			count++
		}
	}
	return count
}

func (histories refHistories) addChanges(c *candidate, isAfterUnknownSlots bool) {
	addChange := func(name string, change refChange) {
		if history := histories[name]; history != nil && !history.isClosed {
			change.candidate = c
			history.changes, history.isClosed = append(history.changes, change), isAfterUnknownSlots
		}
	}
	for _, update := range listUpdates(c.Operation) {
		if update.Old != update.New {
			addChange(update.Name, refChange{oldID: update.Old, newID: update.New, hasPrecondition: !c.Operation.IsVersion1})
		}
	}
	if c.Operation.Create != nil {
		for _, ref := range c.Operation.Create.ListRefs() {
			addChange(ref.Name, refChange{newID: ref.ID})
		}
	}
	if c.Operation.Delete != nil {
		for name := range histories {
			addChange(name, refChange{acceptsAnyValue: true})
		}
	}
}

// addReadings notes that the refs of operation had their old values after slot.
func (histories refHistories) addReadings(start *repostate.State, operation *repostate.Operation, slot uint64) {
	for _, update := range listUpdates(operation) {
		if history := histories[update.Name]; history != nil {
			history.addReading(start, slot, update.Old)
		}
	}
}

// addReading ignores a slot that the history's changes do not cover.
func (h *refHistory) addReading(start *repostate.State, slot uint64, id object.ID) {
	if slot > start.Slot && (!h.isClosed || slot < h.changes[len(h.changes)-1].firstSlot) {
		h.readings = append(h.readings, refReading{slot: slot, id: id})
	}
}
