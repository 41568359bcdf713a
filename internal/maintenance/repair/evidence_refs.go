package repair

import (
	"context"
	"math"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
)

// refHistory reasons from the values of one ref. It ignores the rules that involve other refs
// or settings, so it admits every order that the lost slots can have had.
type refHistory struct {
	name string
	// changes starts with one that gives the ref its value before the first missing slot.
	changes []refChange
	// readings holds the value that the ref had after a slot.
	readings []refReading
	// isClosed means that changes ends after the last unknown slot, so that later operations prove nothing.
	isClosed bool
	// reachableValues caches the values to which changes lead from a value.
	reachableValues map[object.ID]map[object.ID]bool
}

// refChange is the effect of an operation on one ref.
type refChange struct {
	*candidate
	oldID, newID object.ID
	// hasPrecondition is false if the operation does not require that the ref is unchanged since its observed slot.
	hasPrecondition bool
	// acceptsAnyValue means that oldID does not apply.
	acceptsAnyValue bool
}

type refReading struct {
	slot uint64
	id   object.ID
}

func (h *refHistory) drawConclusions(ctx context.Context) error {
	h.changes = slices.DeleteFunc(h.changes, refChange.isExcluded)
	h.reachableValues = map[object.ID]map[object.ID]bool{}
	if slices.ContainsFunc(h.readings, func(reading refReading) bool { return len(h.listSources(reading)) == 0 }) {
		return nil // A change is lost with its upload, so the known ones prove nothing.
	}
	for _, reading := range h.readings {
		h.confirmSource(reading)
	}
	for _, change := range h.changes {
		if err := ctx.Err(); err != nil {
			return err
		}
		if !change.isRecorded() {
			h.restrictChange(change)
		}
	}
	return nil
}

// listSources returns the changes that can have been the last one before reading.
func (h *refHistory) listSources(reading refReading) (sources []refChange) {
	for _, source := range h.changes {
		if source.newID == reading.id && source.firstSlot <= reading.slot && !source.isExcluded() &&
			!slices.ContainsFunc(h.changes, func(later refChange) bool {
				return h.isProvenOf(later, source, func(later refChange) bool { return later.lastSlot <= reading.slot && !h.canPrecede(later, source) })
			}) {
			sources = append(sources, source)
		}
	}
	return sources
}

func (h *refHistory) confirmSource(reading refReading) {
	var group []*candidate
	sources := h.listSources(reading)
	for index, source := range sources {
		if slices.ContainsFunc(sources[:index], func(other refChange) bool { return !h.areExclusive(source, other) }) {
			return
		}
		group = append(group, source.candidate)
	}
	confirmOneOf(group, reading.slot)
}

// restrictChange keeps change on the side of each reading where its values fit. It excludes
// change if it fits on neither side of a reading or of an accepted change.
func (h *refHistory) restrictChange(change refChange) {
	for _, reading := range h.readings {
		if !h.canReach(change.newID, reading.id) {
			change.restrictSlots(reading.slot+1, math.MaxUint64)
		}
		if !change.acceptsAnyValue && !h.canReach(reading.id, change.oldID) {
			change.restrictSlots(0, reading.slot)
		}
	}
	if slices.ContainsFunc(h.changes, func(other refChange) bool {
		return h.isProvenOf(other, change, func(other refChange) bool { return h.areExclusive(change, other) })
	}) {
		change.markExcluded()
	}
}

// isProvenOf reports whether a slot accepted change, or a copy other than excepted, that satisfies condition.
func (*refHistory) isProvenOf(change, excepted refChange, condition func(refChange) bool) bool {
	return change.isConfirmed() && !slices.ContainsFunc(change.confirmedGroup, func(member *candidate) bool {
		memberChange := change
		memberChange.candidate = member
		return member == excepted.candidate || !member.isExcluded() && !condition(memberChange)
	})
}

// listConflicts returns the operations that cannot have been accepted together with c.
func (h *refHistory) listConflicts(c *candidate) (conflicts []*candidate) {
	if index := slices.IndexFunc(h.changes, func(change refChange) bool { return change.candidate == c }); index >= 0 {
		for _, other := range h.changes {
			if other.candidate != c && h.areExclusive(h.changes[index], other) {
				conflicts = append(conflicts, other.candidate)
			}
		}
	}
	return conflicts
}

func (h *refHistory) areExclusive(left, right refChange) bool {
	return !h.canPrecede(left, right) && !h.canPrecede(right, left)
}

// canPrecede reports whether both changes can have been accepted, earlier before later.
func (h *refHistory) canPrecede(earlier, later refChange) bool {
	lastSlot := later.lastSlot
	if later.hasPrecondition {
		lastSlot = min(lastSlot, later.Operation.GetObservedSlot())
	}
	return earlier.firstSlot <= lastSlot && (later.acceptsAnyValue || h.canReach(earlier.newID, later.oldID))
}

func (h *refHistory) canReach(fromID, toID object.ID) bool {
	isReachable := h.reachableValues[fromID]
	if isReachable == nil {
		isReachable = map[object.ID]bool{fromID: true}
		for previousCount := 0; len(isReachable) != previousCount; {
			previousCount = len(isReachable)
			for _, change := range h.changes[1:] {
				if change.acceptsAnyValue || isReachable[change.oldID] {
					isReachable[change.newID] = true
				}
			}
		}
		h.reachableValues[fromID] = isReachable
	}
	return isReachable[toID]
}
